package source

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/gomodule/redigo/redis"

	"github.com/regrid/regrid/internal/keyslot"
)

// Each primary is scanned by itself, so a key that moves between two can be missed by both. A copy therefore
// counts only if each has had the same slots throughout.

var errResharding = errors.New("its slots are moving or have moved, so keys could be missed; copy again once that has ended")

// primaries returns those of a node's cluster, or the node itself if it is in none.
func primaries(first *node, connect func(host, port string) *node) ([]*node, error) {
	if err := first.identify(); err != nil || first.info["cluster_enabled"] == "0" {
		return []*node{first}, err
	}
	ranges, err := redis.Values(first.do("CLUSTER", "SLOTS"))
	if err != nil {
		return nil, first.failed(fmt.Errorf("it may be one shard of a cluster, and does not name the others: %w", err))
	}
	nodes, covered := map[string]*node{}, 0
	for _, r := range ranges {
		var primary any
		var host string
		var port int
		if err = unpack(r, nil, nil, nil, &primary); err == nil {
			err = unpack(primary, nil, &host, &port)
		}
		if err != nil {
			return nil, first.failed(err)
		}
		n := connect(host, strconv.Itoa(port))
		nodes[n.addr] = n
	}
	for _, n := range nodes {
		if err := n.identify(); err != nil {
			return nil, err
		}
		if n.slots, err = n.ownSlots(); err != nil {
			return nil, err
		}
		covered += countSlots(n.slots)
	}
	if covered != keyslot.Count {
		return nil, first.failed(fmt.Errorf("its cluster's primaries have %d slots, not %d", covered, keyslot.Count))
	}
	return slices.Collect(maps.Values(nodes)), nil
}

func isUnknown(err error) bool { return strings.HasPrefix(err.Error(), "ERR unknown command") }

// ownSlots returns a node's epoch, which rises as it takes slots over, and then its slots, as CLUSTER NODES has them.
func (n *node) ownSlots() (string, error) {
	const atFlags, atEpoch, atSlots = 2, 6, 8
	table, err := redis.String(n.do("CLUSTER", "NODES"))
	for row := range strings.Lines(table) {
		if fields := strings.Fields(row); len(fields) >= atSlots && strings.Contains(fields[atFlags], "myself") {
			slots := strings.Join(fields[atSlots:], " ")
			if strings.Contains(slots, "[") {
				err = errResharding
			}
			return fields[atEpoch] + ": " + slots, n.failed(err)
		}
	}
	return "", n.failed(err)
}

func countSlots(own string) (count int) {
	_, ranges, _ := strings.Cut(own, ":")
	for one := range strings.FieldsSeq(ranges) {
		var first, last int
		_, _ = fmt.Sscanf(one, "%d-%d", &first, &last) // A single slot has no last.
		count += max(last-first, 0) + 1
	}
	return count
}

// CheckUnmoved fails if a cluster's slots are not where they were when it was opened.
func (r *Redis) CheckUnmoved() error {
	for _, n := range r.nodes {
		if n.slots == "" {
			continue
		}
		if slots, err := n.ownSlots(); err != nil {
			return err
		} else if slots != n.slots {
			return n.failed(errResharding)
		}
	}
	return nil
}
