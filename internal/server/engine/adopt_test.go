package engine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/op"
)

// A step can give an engine operations, and then a slot, before it is flushed. Loading that
// slot may compact the table, in which the open registers have their parts.
func TestASlotArrivesWhileRegistersAreOpen(t *testing.T) {
	const keys, keptEvery = 4000, 100
	g := newSlotRig(t)
	heir := g.nodes[g.owner()]
	submit := func(key int, kind Kind, o op.Op) *Request {
		r := &Request{Kind: kind, Key: fmt.Appendf([]byte{UserSpace}, "%d", key), Op: o.Append(nil)}
		heir.Submit(r)
		return r
	}
	await := func(r *Request) { g.until("a request ends", func() bool { return g.done[r] }) }
	valueOf := func(key int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%4d", key), 500) }
	for key := range keys {
		if r := submit(key, Write, op.Op{Code: op.Set, Value: valueOf(key)}); key%keptEvery == keptEvery-1 {
			await(r)
		}
	}
	config := heir.cfg
	config.Shard = 1
	former := New(config)
	former.Advance(g.now, testEpoch.Add(g.now))
	former.paxos.Found(1, trioIDs)
	former.dispatch()

	for key := range keys {
		if key%keptEvery != 0 {
			submit(key, Write, op.Op{Code: op.Delete})
		}
	}
	for key := 0; key < keys; key += keptEvery {
		submit(key, Write, op.Op{Code: op.Patch, Value: []byte("edit")})
	}
	former.Yield(1, heir)

	for key := 0; key < keys; key += keptEvery {
		g.step()
		r := submit(key, Read, op.Op{Code: op.Get, Shape: op.OldValue})
		await(r)
		if want := op.AppendText(nil, op.Bulk, append([]byte("edit"), valueOf(key)[4:]...)); !bytes.Equal(r.Reply, want) {
			t.Fatalf("key %d ends with status %d and %.40q", key, r.Status, r.Reply)
		}
	}
}
