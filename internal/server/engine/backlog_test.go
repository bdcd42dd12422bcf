package engine

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/wire"
)

// flood gives the owner's step room for one operation, and submits count additions.
func (g *slotRig) flood(via, count int) (requests []*Request) {
	g.runFor(timing.IdleTick)
	g.nodes[g.owner()].cfg.Limits.StepWork = 1
	add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1}
	for range count {
		r := &Request{Kind: Write, Key: []byte("uk"), Op: add.Append(nil), Session: 1}
		requests = append(requests, r)
		g.nodes[via].Submit(r)
	}
	return requests
}

// expectInOrder awaits the additions, and returns how many ran. The rest must be refused.
func (g *slotRig) expectInOrder(requests []*Request) (ran int64) {
	g.until("all have ended", func() bool {
		return !slices.ContainsFunc(requests, func(r *Request) bool { return !g.ended(r) })
	})
	for i, r := range requests {
		if r.Status == Overloaded {
			continue
		}
		var last op.Token
		for rest := r.Reply; len(rest) > 0; {
			last, rest, _ = op.NextToken(rest)
		}
		ran++
		if r.Status != OK || last.Int != ran {
			g.Fatalf("addition %d ended with status %d and the number %d, not %d", i, r.Status, last.Int, ran)
		}
	}
	return ran
}

func TestAnOwnerRefusesWhatItCannotRunInTime(t *testing.T) {
	g := newSlotRig(t)
	steps := int64(forward.LeastTimeLeft / time.Millisecond)
	if ran := g.expectInOrder(g.flood((g.owner()+1)%3, 2000)); ran < steps-5 || ran > steps+5 {
		t.Errorf("%d additions ran in %d steps", ran, steps)
	}
}

func TestWhatIsPutOffFollowsAHandOver(t *testing.T) {
	g := newSlotRig(t)
	owner := g.nodes[g.owner()]
	requests := g.flood((g.owner()+1)%3, 100)
	g.runFor(5 * time.Millisecond)
	owner.leader().HandOver(nil)
	owner.dispatch()
	if ran := g.expectInOrder(requests); ran != 100 {
		t.Errorf("%d additions ran", ran)
	}
	// The first owner has all of its room again, when the slot comes back.
	g.until("the first owner serves", func() bool { return owner.leader().Serves() })
	owner.cfg.Limits.DeferredBytes = 8 << 10
	requests = g.flood(g.owner(), 10)
	g.until("all have ended", func() bool { return g.ended(requests[9]) })
	if i := slices.IndexFunc(requests, func(r *Request) bool { return r.Status != OK }); i >= 0 {
		t.Errorf("addition %d ended with status %d", i, requests[i].Status)
	}
}

func TestLargeOperationsWaitForAJammedLink(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(timing.IdleTick)
	owner, via := g.owner(), (g.owner()+1)%3
	for _, ends := range [][2]int{{via, owner}, {owner, via}} {
		set := g.largeWrite()
		large := &Request{Kind: Write, Key: []byte("ularge"), Op: set.Append(nil)}
		g.nodes[ends[0]].SetJams([]NodeID{NodeID(ends[1] + 1)})
		g.nodes[via].Submit(large)
		g.runFor(timing.IdleTick)
		if g.ended(large) {
			t.Fatalf("node %d sent into a jam", ends[0])
		}
		if ends[0] == owner {
			g.expectRead(via, OK, askEvery)
		}
		g.nodes[ends[0]].SetJams(nil)
		g.until("the write ends", func() bool { return g.ended(large) })
		if large.Status != OK {
			t.Errorf("the status is %d", large.Status)
		}
	}
}

func TestABusySlotDoesNotHoldUpOthers(t *testing.T) {
	c := newTrio(t, ignore, ignore)
	c.place(trioIDs...)
	for _, n := range c.nodes {
		n.Found()
	}
	for range 2 * shortestTenure / timing.BusyTick {
		c.step(t)
	}
	c.nodes[1].cfg.Limits.StepWork = 1
	read := func(slot uint16) *Request {
		r := &Request{Slot: slot, Key: []byte("uk"), Op: (&op.Op{Code: op.Get}).Append(nil), Status: Unknown}
		c.nodes[2].Submit(r)
		return r
	}
	for first := read(1); first.Status != OK; { // Reads share no try once the value is known to be small.
		c.step(t)
	}
	for range 50 {
		read(1)
	}
	busy, other := read(1), read(2)
	for range 6 {
		c.step(t)
	}
	if busy.Status == OK || other.Status != OK {
		t.Errorf("the busy slot's last read has status %d, and the other's %d", busy.Status, other.Status)
	}
}

func TestAWatchDoesNotHoldUpWhatWaitedForAJam(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(time.Second)
	owner, via := g.owner(), (g.owner()+1)%3
	g.nodes[via].Submit(&Request{Kind: Watch, Key: []byte("uwatched"), Op: (&op.Op{Code: op.Wait}).Append(nil), Hold: MaxHold})
	g.runFor(timing.BusyTick)
	set := g.largeWrite()
	g.nodes[via].SetJams([]NodeID{NodeID(owner + 1)})
	g.nodes[via].Submit(&Request{Kind: Write, Key: []byte("ularge"), Op: set.Append(nil)})
	g.step()
	g.nodes[via].SetJams(nil)
	g.expectRead(via, OK, askEvery)
}

func TestAnotherNodesBacklogDoesNotSpoilAResend(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(time.Second)
	owner, via, other := g.owner(), (g.owner()+1)%3, (g.owner()+2)%3
	g.flood(other, 100)
	g.runFor(3 * time.Millisecond)
	g.cut[via][owner] = true // The first tries never arrive.
	var requests []*Request
	for lane := range uint64(5) {
		add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1, ID: op.ID{Lane: lane + 1, Time: testEpoch.Add(g.now).UnixMicro()}}
		requests = append(requests, &Request{Kind: WriteOnce, Key: []byte("uk"), Op: add.Append(nil), Session: 7})
		g.nodes[via].Submit(requests[lane])
	}
	g.step()
	g.cut[via][owner] = false
	g.recall(via)
	g.runFor(time.Second)
	for i, r := range requests {
		if r.Status != OK {
			t.Errorf("write %d ended with status %d", i, r.Status)
		}
	}
}

func TestAResentReadDoesNotFollowALaterWriteThatWasPutOff(t *testing.T) {
	g := newSlotRig(t)
	owner, via := g.owner(), (g.owner()+1)%3
	g.flood((owner+2)%3, 100)
	add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1, ID: op.ID{Lane: 1, Time: testEpoch.Add(g.now).UnixMicro()}}
	read := &Request{Key: []byte("uk"), Op: (&op.Op{Code: op.Get}).Append(nil), Session: 7}
	write := &Request{Kind: WriteOnce, Key: []byte("uk"), Op: add.Append(nil), Session: 7}
	for _, r := range []*Request{read, write} {
		g.cut[via][owner] = r == read
		g.nodes[via].Submit(r)
		g.runFor(3 * time.Millisecond)
	}
	g.recall(via)
	g.runFor(time.Second)
	if read.Status != Overloaded || write.Status != OK {
		t.Errorf("the read ended with status %d, and the write with %d", read.Status, write.Status)
	}
}

func TestListingsTogetherGetEveryOtherTurn(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(timing.IdleTick)
	owner, via := g.nodes[g.owner()], (g.owner()+1)%3
	owner.cfg.Limits.StepWork = 1
	owner.SetJams([]NodeID{NodeID(via + 1)})
	var listing *Request
	for i := range 100 {
		listing = &Request{Kind: Scan, Key: []byte{PrefixSpace, byte(i)}, Op: AppendScanOp(nil, 0, ScanKeys)}
		g.nodes[via].Submit(listing)
	}
	set := g.largeWrite()
	write := &Request{Kind: Write, Key: []byte("ularge"), Op: set.Append(nil)}
	g.nodes[via].Submit(write)
	g.runFor(timing.BusyTick)
	owner.SetJams(nil)
	if g.until("the write ends", func() bool { return g.ended(write) }); write.Status != OK || g.ended(listing) {
		t.Errorf("the write waited for all listings, and ended with status %d", write.Status)
	}
	if g.until("the listings end", func() bool { return g.ended(listing) }); listing.Status != OK {
		t.Errorf("the last listing ended with status %d", listing.Status)
	}
}

func TestShortTransactionsPassAJamUntilOneTurnsOutLarge(t *testing.T) {
	small, growing := op.Op{Code: op.Set, Value: []byte("v")}, op.Op{Code: op.Patch, Number: 20 << 10, Value: []byte("v")}
	// Each large step runs on the transaction's second key, after the preparing one.
	for name, c := range map[string]struct{ prepare, large op.Op }{
		"growth":          {small, growing},
		"reply":           {growing, op.Op{Code: op.Get, Shape: op.OldValue}},
		"rewritten value": {growing, op.Op{Code: op.Patch, Value: []byte("w")}},
		"replaced fields": {setFields(500, "old"), setFields(50, "new")},
	} {
		t.Run(name, func(t *testing.T) {
			g := newSlotRig(t)
			g.runFor(timing.IdleTick)
			owner, via := g.nodes[g.owner()], (g.owner()+1)%3
			submit := func(step op.Op, second byte) *Request {
				step.At = 1
				whole := op.Op{Code: op.Multi, Keys: wire.AppendBytes(nil, []byte{second}), Items: wire.AppendBytes(nil, step.Append(nil))}
				r := &Request{Kind: Write, Key: []byte{forward.UserSpace, 'k'}, Op: whole.Append(nil)}
				g.nodes[via].Submit(r)
				g.runFor(timing.IdleTick)
				return r
			}
			for _, key := range []byte("ab") {
				submit(c.prepare, key)
				owner.SetJams([]NodeID{NodeID(via + 1)})
				for i, r := range []*Request{submit(small, 's'), submit(small, 's'), submit(c.large, key)} {
					if !g.ended(r) || r.Status != OK {
						t.Fatalf("transaction %d did not pass jam %c", i, key)
					}
				}
				next := submit(small, 's')
				if g.ended(next) {
					t.Fatalf("a transaction passed jam %c behind a large one", key)
				}
				owner.SetJams(nil)
				g.until("it ends", func() bool { return g.ended(next) })
			}
		})
	}
}

// setFields gives each of a hash's first fields a value of 120 bytes.
func setFields(count int, word string) op.Op {
	hset := slices.IndexFunc(collection.Commands[op.Hash], func(c collection.Command) bool { return c.Name == "hset" })
	o := op.Op{Code: op.Collect, Type: op.Hash, Number: int64(hset)}
	for field := range count {
		o.Items = wire.AppendBytes(wire.AppendBytes(o.Items, strconv.AppendInt(nil, int64(field), 10)), bytes.Repeat([]byte(word), 40))
	}
	return o
}
