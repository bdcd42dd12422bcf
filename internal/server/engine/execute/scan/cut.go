package scan

import (
	"container/list"
	"slices"
	"time"
	"unsafe"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/execute/view"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file keeps the cuts under which backups read; see op.BeginCut. A cut keeps the time at which it began, and
// before anything first changes a key, the owner sets its state aside. So values, expiries, leases and bindings
// are all those of one moment. cutroom.go bounds what that takes.

const (
	// mostCuts bounds those of one user in one slot.
	mostCuts = 4
	// A value of over mirroredFrom bytes is shared and not copied. That takes mirroredBytes for each part, with the directory.
	mirroredFrom, mirroredBytes = 32 << 10, 96
)

// Cuts are those of one tenure. The zero value has none.
type Cuts struct{ list []*cut }

// Any reports whether there is a cut.
func (cuts *Cuts) Any() bool { return len(cuts.list) > 0 }

type cut struct {
	id uint64
	// among are the cuts of its slot.
	among  *Cuts
	usedAt time.Duration
	// env and view are the slot's as the cut began. The view's Past is the cut's own.
	env  register.Env
	view view.View
	past view.Past
	reading

	// user is nil once the cut has ended, and place is in its list.
	user  *cutUser
	place *list.Element
	// bytes is the memory that it takes. Of those, the mirrored keys have inherited so many from their originals.
	bytes, inherited int64
	mirrored         map[string]bool
}

// useCut returns nil if the cut has ended.
func (s *Scanner) useCut(cuts *Cuts, id uint64) *cut {
	for _, c := range cuts.list {
		if c.id == id {
			c.usedAt = s.Clock.Now
			return c
		}
	}
	return nil
}

// BeginCut returns the reply to an op.BeginCut. No register of the slot may be open.
func (s *Scanner) BeginCut(cuts *Cuts, slot *paxos.Slot, env register.Env, user uint64) (reply []byte) {
	held := 0
	for _, c := range cuts.list {
		if c.user.id == user {
			held++
		}
	}
	size := int64(unsafe.Sizeof(cut{})+unsafe.Sizeof(*slot.Dates())) + slot.Dates().Bytes()
	if held >= mostCuts || !s.makeRoomForCut(user, size) {
		return op.AppendText(nil, op.Error, op.NoRoomForCut)
	}
	c := &cut{
		id: op.FirstCutID + s.Random.Uint64N(op.FirstCutID-2), among: cuts, usedAt: s.Clock.Now,
		env: env, past: view.Past{Date: slot.When().Stored, Aside: s.Node.Table.NewAside()},
		reading: reading{owed: map[string]bool{}, owedEarly: map[string]bool{}}, mirrored: map[string]bool{},
	}
	c.view = view.View{Slot: slot, Past: &c.past}
	c.env.Dates = slot.Dates().Clone() // The slot's own goes on learning and forgetting.
	cuts.list = append(cuts.list, c)
	s.cuts.add(c, user, size)
	return op.AppendInt(op.AppendArray(nil, 1), int64(c.id))
}

// EndCut ends the cut with an id, if there is one.
func (s *Scanner) EndCut(cuts *Cuts, id uint64) {
	s.endCuts(cuts, func(c *cut) bool { return c.id == id })
}

// EndAll is for the end of a tenure.
func (s *Scanner) EndAll(cuts *Cuts) { s.endCuts(cuts, func(*cut) bool { return true }) }

func (s *Scanner) endCut(c *cut) {
	c.past.Aside.Clear()
	c.among.list = slices.DeleteFunc(c.among.list, func(listed *cut) bool { return listed == c })
	s.cuts.remove(c)
}

// endCuts asks about each of a slot's cuts. The answer may end others.
func (s *Scanner) endCuts(cuts *Cuts, ends func(*cut) bool) {
	for _, c := range append(make([]*cut, 0, mostCuts), cuts.list...) {
		if c.user != nil && ends(c) {
			s.endCut(c)
		}
	}
}

// SetAside must precede each new state of a key. A cut that has no room for the old one ends.
func (s *Scanner) SetAside(cuts *Cuts, key []byte) {
	if cuts.Any() && key[0] == forward.UserSpace {
		s.setAside(cuts, key)
	}
}

func (s *Scanner) setAside(cuts *Cuts, key []byte) {
	r := cuts.list[0].view.Slot.Registers().Get(key)
	s.endCuts(cuts, func(c *cut) bool {
		return c.past.Aside.Get(key) == nil && !c.needsNoMore(key, r) && !s.keepState(c, key)
	})
}

// SetAsideRemoved is SetAside for the removal of a record, which changes nothing for a cut that does not show it.
func (s *Scanner) SetAsideRemoved(cuts *Cuts, key []byte) {
	shows := func(c *cut) bool { return c.view.Shows(c.view.Slot.Registers().Get(key), &c.env) }
	if slices.ContainsFunc(cuts.list, shows) {
		s.SetAside(cuts, key)
	}
}

// keepState gives a cut a key's sealed state, if it has the room.
func (s *Scanner) keepState(c *cut, key []byte) (kept bool) {
	registers := c.view.Slot.Registers()
	state, when := table.Change{Key: key, Removed: true}, table.When{}
	var parts *table.Parts
	if r := registers.Get(key); c.view.Shows(r, &c.env) {
		state.Head, state.Removed, state.Timed, when = r.Head(), false, r.Timed(), r.When()
		state.Ballot, state.FirstBallot, parts = r.FirstBallot(), r.FirstBallot(), registers.Parts(r)
	}
	size, shared := int64(0), false
	parts.Ascend(table.Ballot{}, func(part table.Part) bool {
		if !register.IsPack(part.Data) {
			state.Add, size = append(state.Add, part), size+int64(len(part.Data))
		}
		shared = size > mirroredFrom && parts.Mirrorable()
		return !shared
	})
	if shared {
		size = int64(parts.Len()) * mirroredBytes
	}
	if size += int64(len(key) + len(state.Head)); !s.makeRoomForCut(c.user.id, size) {
		return false
	}
	*s.Worked += time.Duration(size) / 2
	before := s.Node.Table.Used()
	if shared {
		state.Add, c.mirrored[string(key)] = nil, true
		c.past.Aside.Mirror(&state, parts, when)
		register.CopyDirectory(c.past.Aside.Parts(c.past.Aside.Get(key)), parts)
	} else {
		c.past.Aside.Propose(&state, when)
	}
	s.cuts.charge(c, max(size, s.Node.Table.Used()-before))
	return true
}

// OpenUnderCut returns a key's state as a cut shows it, or nil if the cut has ended. The caller only reads it, and closes it.
func (s *Scanner) OpenUnderCut(cuts *Cuts, id uint64, key []byte) *register.Register {
	c := s.useCut(cuts, id)
	if c == nil || c.mayHaveForgotten(key) {
		return nil
	}
	r := c.view.Record(key)
	if !c.view.Shows(r, &c.env) {
		r = nil
	}
	s.reader.Open(c.view.Stored(key, r), c.env)
	return &s.reader
}
