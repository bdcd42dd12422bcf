package client

import (
	"fmt"
	"net"
	"strconv"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

// topology is a reply to CLUSTER SLOTS.
type topology struct {
	ranges []slotRange
	// owns has every address that was named, and says whether it owns a slot.
	owns map[string]bool
}

type slotRange struct {
	first, last int64
	addr        string
}

// parseTopology reads [[first, last, [host, port, ...] ...] ...].
func parseTopology(reply resp.Value, source string) (topology, error) {
	t := topology{owns: make(map[string]bool)}
	for _, entry := range reply.Elems {
		if !t.add(entry.Elems, source) {
			return topology{}, fmt.Errorf("%s gave a bad range of slots: %.100s", source, entry)
		}
	}
	return t, nil
}

func (t *topology) add(fields []resp.Value, source string) bool {
	if len(fields) < 3 || fields[0].Int < 0 || fields[1].Int >= keyslot.Count {
		return false
	}
	for i, member := range fields[2:] {
		if len(member.Elems) < 2 {
			return false
		}
		host := string(member.Elems[0].Bytes)
		if host == "" { // Redis's way to say "the host that you asked"
			host, _, _ = net.SplitHostPort(source)
		}
		addr := net.JoinHostPort(host, strconv.FormatInt(member.Elems[1].Int, 10))
		t.owns[addr] = t.owns[addr] || i == 0
		if i == 0 {
			t.ranges = append(t.ranges, slotRange{fields[0].Int, fields[1].Int, addr})
		}
	}
	return true
}
