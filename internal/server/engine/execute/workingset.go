package execute

import (
	"math/bits"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/server/engine/execute/view"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/scratch"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/moment"
	"github.com/regrid/regrid/internal/server/turns"
)

const (
	// workingSetSize is how many registers can be open at once.
	workingSetSize = 64
	// passingGroup is how many registers are opened before those of the group before are sealed.
	passingGroup = 6
)

// placeSet has a bit for each place of the working set.
type placeSet uint64

// workingSet holds the registers that this batch has touched. All operations on
// one of them fold into a single new state, which is proposed when it is sealed.
//
// Most registers take one operation. They are sealed soon, so that a few working copies
// serve them all and stay in the processor's cache. One that takes a second stays until
// the batch ends, or until another needs its place.
type workingSet struct {
	// places is indexed by the key's hash, and taken are those that are not nil.
	places [workingSetSize]*opened
	taken  placeSet
	// newer and older are the last two groups of places whose registers have taken one operation.
	newer, older placeSet
	// spare has the copy that was used last at its end.
	spare  []*opened
	pins   pins
	lanes  register.Lanes
	turns  turns.Keeper
	told   register.Told
	change table.Change
	// sealing is the leader for which nextID draws, so that no seal has to make a closure.
	sealing *paxos.Leader
	nextID  func() table.Ballot
}

type opened struct {
	leader *paxos.Leader
	tenure *tenure
	hash   table.Hash
	key    []byte
	// openEnded says that a script or transaction has run on it; see passing.go.
	openEnded bool
	// The next four are for a copy that is pinned; see group.go. Lease is that to which it was bound when it was last used.
	pinned, piece bool
	next, lease   *opened
	register      register.Register
}

// all yields the places in order.
func (set placeSet) all(yield func(int) bool) {
	for set != 0 && yield(bits.TrailingZeros64(uint64(set))) {
		set &= set - 1
	}
}

// take puts a working copy in the free place for a hash.
func (w *workingSet) take(hash table.Hash) *opened {
	if len(w.spare) == 0 {
		w.spare = append(w.spare, new(opened))
	}
	last, place := len(w.spare)-1, hash%workingSetSize
	o := w.spare[last]
	o.hash, w.places[place], w.spare = hash, o, w.spare[:last]
	w.taken |= 1 << place
	w.newer |= 1 << place
	return o
}

// keep leaves a place out of the groups.
func (w *workingSet) keep(place table.Hash) {
	w.newer &^= 1 << place
	w.older &^= 1 << place
}

// free drops a working copy. Its key lasts until the next take.
func (w *workingSet) free(o *opened) {
	if o.register.Close(); o.pinned {
		o.pinned, o.piece, o.next, o.lease = false, false, nil, nil
	} else {
		w.vacate(o)
	}
	w.spare = append(w.spare, o)
}

func (w *workingSet) vacate(o *opened) {
	place := o.hash % workingSetSize
	w.keep(place)
	w.taken &^= 1 << place
	w.places[place] = nil
}

// trim lets go of the copies that an operation on very many keys has needed.
func (w *workingSet) trim() {
	if most := workingSetSize + 2*mostPinned; len(w.spare) > most {
		w.spare = slices.Delete(w.spare, most, len(w.spare))
		clear(w.pins.all[:cap(w.pins.all)])
		clear(w.pins.needed[:cap(w.pins.needed)])
		clear(w.pins.found[:cap(w.pins.found)])
	}
}

func (x *Executor) openKey(t *tenure, key []byte) *opened { return x.open(t, key, table.HashOf(key)) }

// open returns the working copy of a register, which lasts until the next call.
func (x *Executor) open(t *tenure, key []byte, hash table.Hash) *opened {
	if o := x.openAlone(t, key, hash); o.register.Binding() == nil {
		return o
	}
	return x.openBound(t, key)
}

// openAlone is open without regard to a lease.
func (x *Executor) openAlone(t *tenure, key []byte, hash table.Hash) *opened {
	w := &x.working
	if len(w.pins.all) > 0 {
		if o := w.pins.find(t, key, hash); o != nil {
			return o
		}
	}
	if o := w.places[hash%workingSetSize]; o != nil {
		if o.is(t, key, hash) {
			w.keep(hash % workingSetSize)
			return o
		}
		x.seal(o)
	}
	if bits.OnesCount64(uint64(w.newer)) == passingGroup {
		x.sealOlder()
	}
	o, s := w.take(hash), t.leader.Slot()
	o.leader, o.tenure, o.key = t.leader, t, append(o.key[:0], key...)
	o.openEnded = false
	env := x.env(t.leader)
	if key[0] == forward.SystemSpace && s.ID() == paxos.SystemSlot { // The cluster map must be able to grow, since that is how nodes are added.
		env.Fullness, env.NoRoom, env.ReceiptShare = ceiling.Roomy, 0, 0
	} else if key[0] == forward.SystemSpace && env.NoRoom == op.MemoryFull { // Loaded scripts take little, and one may be needed to delete keys.
		env.Fullness, env.NoRoom = ceiling.Roomy, 0
	} else if x.Ledger != nil {
		x.heedPrefix(&env, s, key)
	}
	if prefixes := s.Header().Prefixes; prefixes != "" && key[0] == forward.UserSpace {
		env.PrefixHorizon, env.LatestPrefixHorizon = prefixes.Of(key[1:]), prefixes.Latest()
	}
	o.register.Open(x.view(s).Stored(o.key, s.Registers().Find(key, hash).Record()), env)
	return o
}

func (x *Executor) view(s *paxos.Slot) view.View { return view.View{Slot: s} }

func (x *Executor) env(l *paxos.Leader) register.Env {
	h, env := l.Slot().Header(), x.timeOfDay()
	if env.ClocksDisagree() {
		x.tidier.ClocksDisagreed()
	}
	env.Window, env.IDsUpTo, env.Lanes, env.ReceiptShare = x.windowOf(h), h.Window.IDsUpTo, &x.working.lanes, x.receiptShare()
	env.BaseVersion, env.BaseHorizon, env.BaseFence = h.Version, h.Horizon, h.Fence
	env.Now, env.Dates = moment.Moment{Epoch: l.Epoch(), Reading: x.Node.Date.Stored}, l.Slot().Dates()
	env.Fullness, env.NoRoom = x.fullness(l)
	env.Tight, env.Random, env.Told = x.Links.Health.AnyShort(), x.Random, &x.working.told
	env.Turns, env.BaseEnded, env.Before8 = &x.working.turns, h.Ended, x.Before8
	env.NoChores, env.Channels = x.chores.putOff, x.Channels
	return env
}

func (x *Executor) timeOfDay() register.Env {
	return register.Env{Wall: x.Clock.Wall, MayLead: x.Clock.Wall - x.Clock.Earliest, MayLag: x.Clock.Latest - x.Clock.Wall}
}

// seal proposes what has become of an open register, and frees its place. If the tenure
// has ended meanwhile, the working copy is dropped, and its replies never leave.
func (x *Executor) seal(o *opened) {
	l, t, w := o.leader, o.tenure, &x.working
	if l.Ended() || !o.register.Changed() {
		w.free(o)
		return
	}
	if w.nextID == nil {
		w.nextID = func() table.Ballot { return w.sealing.NextID() }
	}
	x.scans.SetAside(&t.cuts, o.key)
	c := &w.change
	c.Key, w.sealing = o.key, l
	o.register.Seal(c, w.nextID)
	x.tidier.After(&t.tidy, o.register.SoonestDue())
	x.tidier.Proposed(&t.tidy, c.Head)
	if t.book != nil {
		t.book.Amend(c, o.hash, o.piece)
	}
	if o.register.EndedLease() {
		x.afterLease(t, o.key)
	}
	size := c.Size()
	if o.openEnded {
		x.backlog.noteMade(size)
	}
	w.free(o)
	if x.Repair.BeforeProposal(l, c, size); x.OnDoomed != nil {
		x.audit(l, c)
	}
	registers := l.Slot().Registers()
	before, hadInline := registers.Bytes(), registers.HasInlineUndos()
	l.Propose(c, o.hash)
	if hadInline && !registers.HasInlineUndos() {
		t.firmFrom = l.Seq() // The mark must outlast the last of them.
	}
	x.tidier.Pay(registers.Bytes() - before)
	if c.Reset(); !scratch.Keeps(size) {
		c.LetGo()
	}
	x.rounds.grow(t.open, size)
	x.watches.Changed(&t.watches, o.key)
}

// sealOlder seals the older group, while what the newer one will need for that is loaded.
func (x *Executor) sealOlder() {
	var ahead prefetch.List
	w := &x.working
	for place := range w.newer.all {
		w.places[place].register.PrefetchSeal(&ahead)
	}
	ahead.Fetch()
	for place := range w.older.all {
		x.seal(w.places[place])
	}
	w.older, w.newer = w.newer, 0
}

func (x *Executor) sealAll() {
	w := &x.working
	if len(w.pins.all) > 0 {
		x.sealPinned()
	}
	if w.newer != 0 {
		x.sealOlder()
	}
	for place := range w.taken.all {
		x.seal(w.places[place])
	}
}
