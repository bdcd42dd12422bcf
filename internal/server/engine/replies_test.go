package engine

import (
	"bytes"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/engine/timing"
)

// A round has small replies, large ones and their echoes. A caller that gives the buffers back leaves no garbage.
func TestLargeRepliesTravelInBorrowedBuffers(t *testing.T) {
	pool.Spoil()
	g := newSlotRig(t)
	g.runFor(timing.IdleTick)
	sizes := []int{300 << 10, 5, 100 << 10, pool.Least, 3000}
	valueOf := func(key int) []byte { return bytes.Repeat([]byte{byte('a' + key)}, sizes[key]) }
	run := func(via int, requests ...*Request) {
		g.nodes[via].SubmitAll(requests)
		g.until("all have ended", func() bool {
			return !slices.ContainsFunc(requests, func(r *Request) bool { return !g.ended(r) })
		})
	}
	var replies [][]byte
	for key := range sizes {
		set := op.Op{Code: op.Set, Shape: op.Applied, Value: valueOf(key)}
		run(g.owner(), &Request{Kind: Write, Key: []byte("u" + strconv.Itoa(key)), Op: set.Append(nil)})
		replies = append(replies, op.AppendText(nil, op.Bulk, set.Value))
	}
	read := func(via int, keys ...int) {
		var requests []*Request
		for _, key := range keys {
			requests = append(requests, &Request{Key: []byte("u" + strconv.Itoa(key)), Op: (&op.Op{Code: op.Get, Shape: op.OldValue}).Append(nil)})
		}
		run(via, requests...)
		for i, r := range requests {
			if !bytes.Equal(r.Reply, replies[keys[i]]) {
				t.Fatalf("read %d of %v has status %d, and another reply of %d bytes", i, keys, r.Status, len(r.Reply))
			}
			pool.Return(r.Reply, 0)
		}
	}
	for via := range g.nodes {
		read(via, 1, 0, 0, 4, 2, 3, 1, 2, 2, 2, 0)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	const reads = 50
	for range reads {
		read(g.owner(), 0)
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > uint64(reads*sizes[0]/4) {
		t.Errorf("a read allocates %d bytes", (after.TotalAlloc-before.TotalAlloc)/reads)
	}
}

func TestALentValueOutlastsItsKey(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(timing.IdleTick)
	owner, empty := g.nodes[g.owner()], g.nodes[g.owner()].Stats().Memory.Used
	valueOf := func(b byte) []byte { return bytes.Repeat([]byte{b}, 100<<10) }
	request := func(o op.Op) *Request {
		kind := Write
		if o.Code == op.Get {
			kind = Read
		}
		return &Request{Kind: kind, Key: []byte("uk"), Op: o.Append(nil), TakesLoan: true}
	}
	run := func(via int, requests ...*Request) {
		g.nodes[via].SubmitAll(requests)
		g.awaitAll(requests)
	}
	get := op.Op{Code: op.Get, Shape: op.OldValue}
	run(g.owner(), request(op.Op{Code: op.Set, Value: valueOf(1)}))

	twins, forwarded := []*Request{request(get), request(get)}, request(get)
	run(g.owner(), twins...)
	run((g.owner()+1)%len(g.nodes), forwarded)
	before, after := request(get), request(get)
	run(g.owner(), before, request(op.Op{Code: op.Set, Value: valueOf(2)}), after)
	for r, value := range map[*Request]byte{twins[0]: 1, twins[1]: 1, forwarded: 1, after: 2} {
		if r.Loan != nil || !bytes.Equal(r.Reply, op.AppendText(nil, op.Bulk, valueOf(value))) {
			t.Errorf("a read of the value %d has a loan of %d bytes, and a reply of %d", value, len(r.Loan.Bytes()), len(r.Reply))
		}
	}

	run(g.owner(), request(op.Op{Code: op.Set, Value: valueOf(3)}))
	run(g.owner(), request(op.Op{Code: op.Delete}))
	if g.runFor(time.Second); before.Loan == nil || !bytes.Equal(before.Loan.Bytes(), valueOf(1)) {
		t.Fatal("the first value is not on loan")
	}
	before.Loan.End()
	if g.runFor(time.Second); owner.Stats().Memory.Used > empty+50<<10 {
		t.Errorf("the memory has gone from %d to %d", empty, owner.Stats().Memory.Used)
	}
}
