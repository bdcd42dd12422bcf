package execute

import (
	"bytes"
	"time"

	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// workbenchSize is how many registers can be open at once. Their working copies
// stay in the processor's cache.
const workbenchSize = 64

// workbench holds the registers that this batch has touched. All operations on
// one of them fold into a single new state, which is proposed when it is sealed.
type workbench struct {
	places [workbenchSize]*opened
	used   []*opened
	lanes  register.Lanes
	change table.Change
	// sealing is the leader for which nextID draws, so that no seal has to make a closure.
	sealing *paxos.Leader
	nextID  func() table.Ballot
}

type opened struct {
	// leader is nil if the place is free.
	leader   *paxos.Leader
	tenure   *tenure
	hash     table.Hash
	key      []byte
	listed   bool
	register register.Register
}

func (x *Executor) openKey(t *tenure, key []byte) *opened { return x.open(t, key, table.HashOf(key)) }

// open returns the working copy of a register.
func (x *Executor) open(t *tenure, key []byte, hash table.Hash) *opened {
	w := &x.bench
	place := &w.places[hash%workbenchSize]
	if *place == nil {
		*place = &opened{}
	}
	o := *place
	if o.leader == t.leader && o.hash == hash && bytes.Equal(o.key, key) {
		return o
	}
	x.seal(o)
	if !o.listed {
		o.listed, w.used = true, append(w.used, o)
	}
	s := t.leader.Slot()
	o.leader, o.tenure, o.hash, o.key = t.leader, t, hash, append(o.key[:0], key...)
	env := x.env(s)
	if key[0] == forward.SystemSpace { // The cluster map must be able to grow, since that is how nodes are added.
		env.Fullness, env.NoRoom, env.ReceiptShare = ceiling.Roomy, 0, 0
	}
	o.register.Open(x.stored(s, o.key, s.Registers().Find(key, hash).Record()), env)
	return o
}

func (x *Executor) stored(s *paxos.Slot, key []byte, r table.Record) register.Stored {
	stored := register.Stored{Key: key[1:]}
	if r.Live() {
		then, now := r.When(), s.When()
		stored.Head, stored.Parts = r.Head(), s.Registers().Parts(r)
		stored.Age, stored.AgeLost = now.Stored-then.Stored, !then.Exact && r.Timed() && !x.Dater.Doubtful(s)
		stored.Served = time.Duration(max(int32(now.Served-then.Served), 0)) * paxos.ServedStepMillis * time.Millisecond
	}
	return stored
}

func (x *Executor) env(s *paxos.Slot) register.Env {
	h := s.Header()
	fullness, noRoom := x.fullness(h)
	return register.Env{
		Wall: x.Clock.Wall, MayLead: x.Clock.Wall - x.Clock.Earliest, MayLag: x.Clock.Latest - x.Clock.Wall,
		Window: x.RetryWindow, BaseVersion: h.Version, BaseHorizon: h.Horizon,
		Lanes: &x.bench.lanes, ReceiptShare: x.receiptShare(), Fullness: fullness, NoRoom: noRoom,
	}
}

// seal proposes what has become of an open register, and frees its place. If the tenure
// has ended meanwhile, the working copy is dropped, and its replies never leave.
func (x *Executor) seal(o *opened) {
	l, t, w := o.leader, o.tenure, &x.bench
	o.leader = nil
	if l == nil || l.Ended() || !o.register.Changed() {
		o.register.Close()
		return
	}
	if w.nextID == nil {
		w.nextID = func() table.Ballot { return w.sealing.NextID() }
	}
	c := &w.change
	c.Reset()
	c.Key, w.sealing = o.key, l
	o.register.Seal(c, w.nextID)
	x.tidyAfter(t, o.register.SoonestDue())
	o.register.Close()
	size := len(c.Key) + len(c.Head)
	for _, part := range c.Add {
		size += len(part.Data)
	}
	x.Repair.BeforeProposal(l, c, size)
	l.Propose(c, o.hash)
	x.rounds.grow(t.open, size)
	x.wakeWatches(t, o.key)
}

func (x *Executor) sealAll() {
	w := &x.bench
	for _, o := range w.used {
		o.listed = false
		x.seal(o)
	}
	w.used = w.used[:0]
}
