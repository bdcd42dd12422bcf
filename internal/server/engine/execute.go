package engine

import (
	"bytes"
	"time"

	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// workbenchSize is how many registers can be open at once. Their working copies
// stay in the processor's cache.
const workbenchSize = 256

// workbench holds the registers that this batch has touched. All operations on
// one of them fold into a single new state, which is proposed when it is sealed.
type workbench struct {
	places [workbenchSize]*opened
	used   []*opened
	lanes  register.Lanes
}

type opened struct {
	slot     *slot // nil if the place is free
	key      []byte
	register register.Register
	listed   bool
}

// execute runs an operation, if this node serves the epoch that it is meant for.
func (n *Node) execute(id uint16, epoch uint32, f *forwarded, from origin) {
	s := n.slots[id]
	switch {
	case s == nil || !s.lead.admits() || s.lead.epoch != epoch:
		n.reply(from, misdirected, nil)
	case n.overtaken(s, f, from):
		n.reply(from, refused, nil)
	default:
		n.schedule(s, f, from)
	}
}

func (n *Node) run(s *slot, f *forwarded, from origin) {
	switch {
	case n.overloaded(f):
		n.reply(from, refused, nil)
	case f.kind == Scan:
		n.scan(s, f.op, from)
		n.proposer.worked += scanWork
	default:
		n.apply(s, f, from)
	}
}

func (n *Node) overloaded(f *forwarded) bool {
	return n.proposer.waiting >= n.limits.Waiting || n.crowded(len(f.op)) || f.kind.writes() && n.diskBacklogged()
}

// crowded reports whether an operation or reply of this size must be refused.
// Large ones get only half of the room, so that they cannot shut small ones out.
func (n *Node) crowded(size int) bool {
	return n.proposer.waitingBytes >= n.limits.WaitingBytes ||
		size >= n.limits.LargeChange && n.proposer.waitingBytes >= n.limits.WaitingBytes/2
}

func (k Kind) writes() bool { return k == Write || k == WriteOnce }

func (n *Node) apply(s *slot, f *forwarded, from origin) {
	reg := &n.open(s, f.key).register
	if f.kind == Watch && f.hold > 0 && reg.Unchanged(f.op) {
		n.holdWatch(s, f, from)
		return
	}
	r := n.openRound(s)
	before := len(r.replies)
	r.replies = reg.Apply(f.op, r.replies)
	size := len(f.op) + len(r.replies) - before
	n.proposer.worked += reg.TakeWork(size)
	if !f.kind.writes() && n.crowded(len(r.replies)-before) {
		r.replies = r.replies[:before]
		n.reply(from, refused, nil)
		return
	}
	n.await(r, from, size)
	s.lead.operations++
	n.stats.Operations++
	n.sample(s, f.key)
}

// open returns the working copy of a register.
func (n *Node) open(s *slot, key []byte) *opened {
	w := &n.proposer.workbench
	place := &w.places[table.PositionOf(key)%workbenchSize]
	if *place == nil {
		*place = &opened{}
	}
	o := *place
	if o.slot == s && bytes.Equal(o.key, key) {
		return o
	}
	n.seal(o)
	if !o.listed {
		o.listed, w.used = true, append(w.used, o)
	}
	o.slot, o.key = s, append(o.key[:0], key...)
	o.register.Open(n.stored(s, o.key, s.registers.Get(key)), n.env(s))
	return o
}

func (n *Node) stored(s *slot, key []byte, r table.Record) register.Stored {
	stored := register.Stored{Key: key[1:]}
	if r.Live() {
		then, now := r.When(), n.when(s, false)
		stored.Head, stored.Parts = r.Head(), s.registers.Parts(r)
		stored.Age, stored.AgeExact = now.Stored-then.Stored, then.Fresh
		stored.Served = time.Duration(now.Served-then.Served) * servedStep
	}
	return stored
}

func (n *Node) env(s *slot) register.Env {
	return register.Env{
		Wall: n.wall, Window: n.cfg.RetryWindow,
		BaseVersion: s.header.version, BaseHorizon: s.header.horizon,
		Lanes: &n.proposer.lanes, ReceiptShare: n.receiptShare(), NoRoom: n.noRoom(s),
	}
}

// seal proposes what has become of an open register, and frees its place.
func (n *Node) seal(o *opened) {
	s := o.slot
	o.slot = nil
	if s == nil || !o.register.Changed() {
		o.register.Close()
		return
	}
	l, c := s.lead, &n.change
	previous := l.seq
	c.Reset()
	c.Key = o.key
	o.register.Seal(c, l.nextBallot)
	o.register.Close()
	n.propose(s, c, previous)
	n.tidyBy(l, n.now+tidyRest)
	n.wakeWatches(l, o.key)
}

func (n *Node) sealAll() {
	w := &n.proposer.workbench
	for _, o := range w.used {
		o.listed = false
		n.seal(o)
	}
	w.used = w.used[:0]
}
