package table

import "bytes"

// Draft is a set of parts that is being put together for one register, over many
// messages and commits. It is no state: records, digests and listings know nothing
// of it, and the register keeps its own parts until the draft is installed.
type Draft struct {
	Key []byte
	// InMemory says that it is not for the disk, and so counts in no Bytes. Gained is then the size of the parts that the register lacks.
	InMemory bool
	Gained   int
	// Forked says that it began with parts of its register, and Installed that it has ended as all of them.
	Forked, Installed bool
	place             uint32
}

// Draft returns the slot's draft, or nil. A slot has at most one.
func (s *Slot) Draft() *Draft {
	if !s.drafting {
		return nil
	}
	return s.draft
}

// StoredDraft is Draft, but nil for one that is InMemory.
func (s *Slot) StoredDraft() *Draft {
	if !s.drafting || s.draft.InMemory {
		return nil
	}
	return s.draft
}

// reweighDraft is reweigh after a change of a draft.
func (s *Slot) reweighDraft(d *Draft, before int64) {
	if d.InMemory {
		s.table.Bytes = before
	}
	s.reweigh(before)
}

func (s *Slot) setDraft(d *Draft) { s.draft, s.drafting = d, d != nil }

// For reports whether there is a draft, and it is that of the key.
func (d *Draft) For(key []byte) bool { return d != nil && bytes.Equal(d.Key, key) }

// DraftParts returns the parts of the slot's draft.
func (s *Slot) DraftParts() *Parts { return s.partsAt(s.draft.place) }

// BeginDraft replaces the slot's draft with an empty one.
func (s *Slot) BeginDraft(key []byte) {
	s.DropDraft()
	s.setDraft(&Draft{Key: bytes.Clone(key), place: s.allotParts(0)})
}

// ForkDraft replaces the slot's draft with one that has the register's parts. The two
// share the parts' data.
func (s *Slot) ForkDraft(key []byte) { s.forkDraft(key, false) }

// ForkDraftInMemory is ForkDraft for one that is InMemory, and cannot be installed.
func (s *Slot) ForkDraftInMemory(key []byte) { s.forkDraft(key, true) }

func (s *Slot) forkDraft(key []byte, inMemory bool) {
	s.BeginDraft(key)
	s.draft.InMemory = inMemory
	defer s.reweighDraft(s.draft, s.table.Bytes)
	if held := s.Parts(s.Get(key)); held != nil {
		s.draft.Forked = true
		s.DraftParts().fork(held)
		s.countUndos(held, PositionOf(key), 1)
	}
}

// AmendDraft applies c's difference to the draft, and reports whether that now has
// just the parts of c's state.
func (s *Slot) AmendDraft(c *Change) (complete bool) {
	defer s.reweighDraft(s.draft, s.table.Bytes)
	if s.draft.InMemory {
		s.draft.Gained -= s.gainedAmong(c)
		defer func() { s.draft.Gained += s.gainedAmong(c) }()
	}
	s.draft.place = s.changeParts(s.draft.place, PositionOf(s.draft.Key), c, true)
	return s.DraftParts().sum == c.Sum
}

// gainedAmong returns the size of the parts that c names, the draft has, and its register lacks.
func (s *Slot) gainedAmong(c *Change) (size int) {
	held, draft := s.Parts(s.Get(c.Key)), s.DraftParts()
	count := func(id Ballot) {
		if _, shared := held.find(id); !shared {
			e, _ := draft.find(id)
			size += e.bytes()
		}
	}
	for _, id := range c.Drop {
		count(id)
	}
	for _, part := range c.Add {
		count(part.ID)
	}
	return size
}

// DraftDifference returns what leads from the register's parts to the draft's.
func (s *Slot) DraftDifference() (add []Part, drop []Ballot) {
	held, draft := s.Parts(s.Get(s.draft.Key)), s.DraftParts()
	draft.beyond(held, func(e entry) { add = append(add, draft.part(e)) })
	held.beyond(draft, func(e entry) { drop = append(drop, e.id) })
	return add, drop
}

// beyond visits the entries that another set lacks.
func (p *Parts) beyond(other *Parts, visit func(entry)) {
	for _, l := range p.leaves(new([1]leaf)) {
		for _, e := range l {
			if _, shared := other.find(e.id); !shared {
				visit(e)
			}
		}
	}
}

// InstallDraft stores c's state with the draft's parts, and ends the draft.
func (s *Slot) InstallDraft(c *Change, when When) {
	defer s.reweigh(s.table.Bytes)
	place, now := s.locate(c.Key), when.Commit // store may change when
	who := s.refund(place.Record(), place.hash, c.Key)
	s.freeParts(place.Record().partsPlace(), place.hash.Position())
	s.bill(who, s.store(place, c, s.draft.place, &when))
	s.Get(c.Key).SetCommit(now, false)
	s.draft.Installed = true
	s.setDraft(nil)
}

// DropDraft forgets the slot's draft, if it has one.
func (s *Slot) DropDraft() {
	if s.draft != nil {
		defer s.reweighDraft(s.draft, s.table.Bytes)
		s.freeParts(s.draft.place, PositionOf(s.draft.Key))
		s.setDraft(nil)
	}
}
