// Package routing is what the Go client and the load generator share about where
// to send a command, and when to send it again.
package routing

import (
	"errors"
	"hash/fnv"
	"iter"
	"strconv"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

// Table is a reply to CLUSTER ROUTES. The zero value is that of no cluster.
type Table struct {
	// Tag names the contents. A client that quotes it is spared an unchanged table.
	Tag   string
	Nodes []Node
	// Runs cover the slots in order.
	Runs []Run
}

// Node is a node's client address, and its zone if it has one.
type Node struct{ Addr, Zone string }

// Run is a range of slots. Nodes are indexes of Table.Nodes: the owner, and then
// the other members, in the order in which they would succeed it.
type Run struct {
	First, Last int
	Nodes       []int
}

var errMalformed = errors.New("the reply to CLUSTER ROUTES is malformed")

// Encode sets the tag, and returns [[[addr, zone] ...], [[last, node ...] ...], tag].
func (t *Table) Encode() []byte {
	b := resp.AppendArray(resp.AppendArray(nil, 3), len(t.Nodes))
	for _, n := range t.Nodes {
		b = resp.AppendBulk(resp.AppendBulk(resp.AppendArray(b, 2), n.Addr), n.Zone)
	}
	b = resp.AppendArray(b, len(t.Runs))
	for _, run := range t.Runs {
		b = resp.AppendInt(resp.AppendArray(b, 1+len(run.Nodes)), int64(run.Last))
		for _, node := range run.Nodes {
			b = resp.AppendInt(b, int64(node))
		}
	}
	// Nodes that agree give the same tag, so a client may ask any of them.
	sum := fnv.New64a()
	sum.Write(b)
	t.Tag = strconv.FormatUint(sum.Sum64(), 36)
	return resp.AppendBulk(b, t.Tag)
}

// Parse reverses Encode. It returns nil for the null that means "unchanged".
func Parse(reply resp.Value) (*Table, error) {
	if reply.Kind == resp.Null {
		return nil, nil
	}
	if len(reply.Elems) != 3 {
		return nil, errMalformed
	}
	t := &Table{Tag: string(reply.Elems[2].Bytes)}
	for _, n := range reply.Elems[0].Elems {
		if len(n.Elems) != 2 {
			return nil, errMalformed
		}
		t.Nodes = append(t.Nodes, Node{string(n.Elems[0].Bytes), string(n.Elems[1].Bytes)})
	}
	next := 0
	for _, entry := range reply.Elems[1].Elems {
		run, ok := t.parseRun(next, entry.Elems)
		if !ok {
			return nil, errMalformed
		}
		t.Runs, next = append(t.Runs, run), run.Last+1
	}
	if next != keyslot.Count {
		return nil, errMalformed
	}
	return t, nil
}

func (t *Table) parseRun(first int, fields []resp.Value) (Run, bool) {
	if len(fields) < 2 || fields[0].Int < int64(first) || fields[0].Int >= keyslot.Count {
		return Run{}, false
	}
	run := Run{First: first, Last: int(fields[0].Int)}
	for _, node := range fields[1:] {
		if node.Int < 0 || node.Int >= int64(len(t.Nodes)) {
			return Run{}, false
		}
		run.Nodes = append(run.Nodes, int(node.Int))
	}
	return run, true
}

// Choices lists the nodes to try for a run's slots: the owner, and then the other members
// in the order in which they would succeed it, so that a call need not be forwarded after a
// failover. Those in the owner's zone come last, since they may have failed with it.
func (t *Table) Choices(run Run) iter.Seq[int] {
	return func(yield func(int) bool) {
		if !yield(run.Nodes[0]) {
			return
		}
		zone := t.Nodes[run.Nodes[0]].Zone
		for _, near := range [...]bool{false, true} {
			for _, n := range run.Nodes[1:] {
				if (t.Nodes[n].Zone == zone) == near && !yield(n) {
					return
				}
			}
		}
	}
}
