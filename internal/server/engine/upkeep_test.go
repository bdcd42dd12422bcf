package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// stream sends commands on new keys to the owners of many slots, a batch in each step.
type stream struct {
	*slotRig
	slots int
	keys  int
	// peak is the most memory that the first node has used, and refused counts the writes that found no room.
	peak    int64
	refused int
}

func newStream(t *testing.T, slots int, window time.Duration) *stream {
	s := &stream{slotRig: newSlotRig(t), slots: slots}
	for _, n := range s.nodes {
		n.SetRetryWindow(window, WindowChanges{})
		n.cfg.Limits.TidyRecords = 16 // Far less than the writes need.
	}
	s.foundMore(uint16(slots))
	return s
}

// send gives each of so many new keys the operations, with ids of the given form.
func (s *stream) send(keys int, form string, ops ...op.Op) {
	const batch = 8
	for range keys / batch {
		for lane := range batch {
			s.keys++
			for i, o := range ops {
				s.submit(o, s.id(form, lane, i))
			}
		}
		s.step()
		s.peak = max(s.peak, s.nodes[0].Stats().Memory.Used)
		for r := range s.done {
			if r.Status != OK || lacksRoom(r.Reply) || op.IsFault(r.Reply, op.ReceiptsFull) {
				s.refused++
			}
		}
		clear(s.done)
	}
}

func (s *stream) id(form string, lane, serial int) string {
	now := testEpoch.Add(s.now)
	switch form {
	case "uuid":
		return fmt.Sprintf("%012x70008%03x%012x", now.UnixMilli(), serial, s.keys)
	case "ack":
		return fmt.Sprint(lanes.Prefix, "lane", lane, "@", now.UnixMicro()+int64(serial))
	}
	return ""
}

func (s *stream) submit(o op.Op, idText string) {
	r := &Request{Kind: Write, Slot: uint16(s.keys % s.slots), Key: fmt.Append(nil, "ukey", s.keys), Op: o.Append(nil)}
	if idText != "" {
		id, err := op.ParseID([]byte(idText))
		if err != nil {
			s.Fatal(err)
		}
		r.Kind, r.Op = WriteOnce, op.AppendWithID(nil, id, r.Op)
	}
	for _, n := range s.nodes {
		if n.paxos.Slot(r.Slot).Leader().Serves() {
			n.Submit(r)
			return
		}
	}
	s.Fatalf("slot %d has no owner", r.Slot)
}

func setting(size int, millis int64) op.Op {
	o := op.Op{Code: op.Set, Value: []byte(strings.Repeat("v", size))}
	if millis > 0 {
		o.Expiry, o.Millis = op.ExpireIn, millis
	}
	return o
}

// Each load makes several times as much garbage as the memory has room for.
func TestCollectionKeepsUpWithTheWrites(t *testing.T) {
	brief, churn := []op.Op{setting(8, 100)}, []op.Op{setting(8, 0), {Code: op.Delete}}
	for name, load := range map[string]struct {
		slots, lasting int
		ids            string
		window         time.Duration
		ops            []op.Op
	}{
		"expiries":                 {slots: 16, ops: brief},
		"expiries in one slot":     {slots: 1, ops: brief},
		"expiries of large values": {slots: 16, ops: []op.Op{setting(300, 100)}},
		"beside keys that last":    {slots: 16, lasting: 200_000, ops: brief},
		"deletes":                  {slots: 16, ops: churn},
		"expiries with UUIDs":      {slots: 16, ids: "uuid", window: time.Second / 2, ops: brief},
		"deletes with UUIDs":       {slots: 16, ids: "uuid", window: time.Second / 2, ops: churn},
		"acknowledged expiries":    {slots: 16, ids: "ack", window: time.Hour, ops: brief},
		"acknowledged deletes":     {slots: 16, ids: "ack", window: time.Hour, ops: churn},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStream(t, load.slots, load.window)
			s.send(load.lasting, "", setting(8, 0))
			limit := s.peak + 3<<20
			for _, n := range s.nodes {
				n.SetMemory(Memory{Full: limit, Brim: 2 * limit})
			}
			s.send(120_000, load.ids, load.ops...)
			t.Logf("the memory reached %d of %d", s.peak, limit)
			if s.refused > 0 {
				t.Errorf("%d writes were refused", s.refused)
			}
		})
	}
}

func TestGarbageStaysAPartOfTheDataThoughThereIsRoom(t *testing.T) {
	s := newStream(t, 16, time.Hour)
	s.send(200_000, "", setting(8, 0))
	lasting := s.peak
	s.send(200_000, "", setting(8, 100))
	if s.peak > lasting+lasting/3 {
		t.Errorf("the memory went from %d to %d", lasting, s.peak)
	}
}

func TestACopyTakesNoMoreMemoryThanItsOriginal(t *testing.T) {
	s := newStream(t, 4, time.Hour)
	s.send(20_000, "", setting(8, 0))
	s.runFor(time.Second)
	original := s.nodes[0].Stats().Memory.Used
	expectSmall := func(when string) {
		s.runFor(5 * time.Second)
		for i, n := range s.nodes {
			if got := n.Stats(); got.Records != s.nodes[0].Stats().Records || got.Memory.Used > original+original/20 { // How full the index is varies by chance.
				t.Errorf("after %s, node %d has %d records in %d bytes, where the originals took %d", when, i, got.Records, got.Memory.Used, original)
			}
		}
	}
	for i := range s.nodes { // The owners go too, so that the copies are from later epochs.
		s.nodes.kill(i)
		s.disks[i], s.held[i], s.queued[i], s.reboots[i] = window{}, nil, [3][][]byte{}, 1
		s.runFor(time.Second)
		s.start(i)
		expectSmall("a refill")
	}
	s.nodes.kill(1)
	s.start(1)
	expectSmall("a restart")
}

// lease grants the lease "k" of slot 0, and returns its token.
func (s *stream) lease() uint64 {
	r := &Request{Kind: Write, Key: []byte("uk"), Op: (&op.Op{Code: op.Acquire, Value: []byte("holder"), Millis: 3600_000}).Append(nil)}
	s.nodes[s.owner()].Submit(r)
	s.until("the lease is granted", func() bool { return s.ended(r) })
	reply, err := op.ParseReply(r.Reply)
	if err != nil || len(reply.Items) != 2 || reply.Items[0].Int != 1 {
		s.Fatalf("the lease is answered with %v, %v", reply, err)
	}
	return uint64(reply.Items[1].Int)
}

func TestALeasesEndCostsALookOnlyWhereKeysAreBound(t *testing.T) {
	s := newStream(t, 1, time.Hour)
	s.send(80, "", setting(8, 0))
	owner := s.nodes[s.owner()]
	s.runFor(5 * time.Second)
	token, looks, records := s.lease(), owner.executor.Stats.Looks, owner.Stats().Records
	receipt := op.ID{Lane: 1, Time: testEpoch.Add(s.now).UnixMicro()} // This keeps the lease's own record for the hour.
	s.do(s.owner(), WriteOnce, op.Op{Code: op.Release, Token: token, ID: receipt})
	if s.runFor(5 * time.Second); owner.executor.Stats.Looks != looks {
		t.Errorf("a release has cost %d looks", owner.executor.Stats.Looks-looks)
	}

	// A batch proposes its keys in the order in which it has named them, so here the lease's end comes first.
	token = s.lease()
	bind := op.Op{Code: op.Set, Tie: op.Bound, Keys: wire.AppendBytes(nil, []byte("k")), LeaseAt: 1, LeaseToken: token}
	bound := &Request{Kind: Write, Key: []byte("ubound"), Op: bind.Append(nil)}
	bind.Code, bind.Tie = op.Delete, op.IfLease
	naming := &Request{Kind: Write, Key: []byte("uabsent"), Op: bind.Append(nil)}
	owner.SubmitAll([]*Request{naming, bound, {Kind: Write, Key: []byte("uk"), Op: (&op.Op{Code: op.Release, Token: token}).Append(nil)}})
	s.until("the key is bound", func() bool { return s.ended(bound) && owner.Stats().Records > records })
	s.until("the key is collected", func() bool { return owner.Stats().Records == records })
}

// busyWithOldReceipts returns a stream that is still busy when the receipts of so many keys have aged out.
func busyWithOldReceipts(t *testing.T, keys int) (s *stream, keepBusy func(time.Duration)) {
	s = newStream(t, 4, time.Second)
	for _, n := range s.nodes {
		n.cfg.Limits.BusyRate, n.cfg.Limits.TidyRecords = 10, 1024
	}
	keepBusy = func(spell time.Duration) {
		for end := s.now + spell; s.now < end; s.runFor(20 * time.Millisecond) {
			s.send(8, "", op.Op{Code: op.Get})
		}
	}
	keepBusy(time.Second)
	s.send(keys, "ack", setting(8, 0))
	s.runFor(100 * time.Millisecond)
	before := s.nodes[0].paxos.Stats.Accepts
	keepBusy(6 * time.Second)
	if accepts := s.nodes[0].paxos.Stats.Accepts - before; accepts > 0 || s.nodes[0].Stats().Receipts != int64(keys) {
		t.Fatalf("%d accepts have left %d receipts of %d", accepts, s.nodes[0].Stats().Receipts, keys)
	}
	return s, keepBusy
}

func TestOldReceiptsCostABusyNodeNoWrite(t *testing.T) {
	for name, then := range map[string]func(s *stream, keepBusy func(time.Duration)){
		"they go when it is idle": func(s *stream, _ func(time.Duration)) { s.runFor(6 * time.Second) },
		"they go when it is over half full": func(s *stream, keepBusy func(time.Duration)) {
			for _, n := range s.nodes {
				n.SetMemory(Memory{Full: n.Stats().Memory.Used * 5 / 4, Brim: 1 << 40})
			}
			keepBusy(4 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, keepBusy := busyWithOldReceipts(t, 80)
			if then(s, keepBusy); s.nodes[0].Stats().Receipts > 0 {
				t.Errorf("%d receipts are left", s.nodes[0].Stats().Receipts)
			}
		})
	}
}

func TestABusyNodeStillRemovesDeletedKeys(t *testing.T) {
	s, keepBusy := busyWithOldReceipts(t, 8)
	records := s.nodes[0].Stats().Records
	s.send(80, "uuid", setting(8, 0), op.Op{Code: op.Delete})
	if keepBusy(8 * time.Second); s.nodes[0].Stats().Records != records {
		t.Errorf("there are %d records, for %d before", s.nodes[0].Stats().Records, records)
	}
}
