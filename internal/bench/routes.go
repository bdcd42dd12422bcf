//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/regrid/regrid/internal/bench/drive"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

const (
	// routePeriod is the time between topology requests, for the whole generator.
	// A stale route costs only a hop, since any node serves any key.
	routePeriod  = 500 * time.Millisecond
	routeTimeout = 2 * time.Second
)

// span is a run of slots with one owner.
type span struct {
	first, last int
	owner       string
}

func fetchSpans(ctx context.Context, target remote.Target, addr string, limit time.Duration) ([]span, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	reply, err := target.Do(ctx, addr, "CLUSTER", "SLOTS")
	if err != nil {
		return nil, err
	}
	spans := make([]span, len(reply.Elems))
	for i, entry := range reply.Elems {
		var ok bool
		if spans[i], ok = parseSpan(entry.Elems); !ok {
			return nil, fmt.Errorf("%s: CLUSTER SLOTS has a malformed entry", addr)
		}
	}
	return spans, nil
}

func parseSpan(e []resp.Value) (span, bool) {
	if len(e) < 3 || len(e[2].Elems) < 2 || e[0].Int < 0 || e[1].Int >= keyslot.Count {
		return span{}, false
	}
	host, port := e[2].Elems[0].Bytes, e[2].Elems[1].Int
	return span{int(e[0].Int), int(e[1].Int), net.JoinHostPort(string(host), strconv.FormatInt(port, 10))}, true
}

// discover returns the owners of slots, by the first node that can tell.
func discover(ctx context.Context, target remote.Target) (owners []string, spans []span, err error) {
	for _, addr := range target.Addrs {
		found, failure := fetchSpans(ctx, target, addr, routeTimeout)
		if failure == nil && len(found) == 0 {
			failure = fmt.Errorf("%s belongs to no cluster yet: run regrid init", addr)
		}
		if failure != nil {
			err = errors.Join(err, failure)
			continue
		}
		for _, s := range found {
			owners = append(owners, s.owner)
		}
		slices.Sort(owners)
		return slices.Compact(owners), found, nil
	}
	return nil, nil, err
}

// slotsOwnedBy marks the slots of some hosts or addresses. It returns nil for none.
func slotsOwnedBy(names []string, spans []span) ([]bool, error) {
	if len(names) == 0 {
		return nil, nil
	}
	marks := make([]bool, keyslot.Count)
	for _, s := range spans {
		host, _, _ := net.SplitHostPort(s.owner) // parseSpan joined them.
		if slices.Contains(names, host) || slices.Contains(names, s.owner) {
			for slot := s.first; slot <= s.last; slot++ {
				marks[slot] = true
			}
		}
	}
	if !slices.Contains(marks, true) {
		return nil, errors.New("--apart names no owner: spell hosts as CLUSTER SLOTS does")
	}
	return marks, nil
}

// publish gives the workers the owners. One that joined after the run began has
// no connections, so its slots go to any node.
func publish(routes *drive.Routes, addrs []string, spans []span) {
	index := make(map[string]uint32, len(addrs))
	for i, addr := range addrs {
		index[addr] = uint32(i + 1)
	}
	for _, s := range spans {
		owner := index[s.owner]
		for slot := s.first; slot <= s.last; slot++ {
			// Writing only changes keeps the table in the workers' caches.
			if routes[slot].Load() != owner {
				routes[slot].Store(owner)
			}
		}
	}
}

// followRoutes asks one node for as long as it answers, and then the next.
func followRoutes(ctx context.Context, target remote.Target, routes *drive.Routes) {
	for turn := 0; sleep(ctx, routePeriod); {
		spans, err := fetchSpans(ctx, target, target.Addrs[turn%len(target.Addrs)], routePeriod)
		if err != nil || len(spans) == 0 {
			turn++
		}
		publish(routes, target.Addrs, spans)
	}
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
