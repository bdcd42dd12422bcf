package table

import "bytes"

// Draft is a set of parts that is being put together for one register, over many
// messages and commits. It is no state: records, digests and listings know nothing
// of it, and the register keeps its own parts until the draft is installed.
type Draft struct {
	Key   []byte
	place uint32
}

// Draft returns the slot's draft, or nil. A slot has at most one.
func (s *Slot) Draft() *Draft {
	if !s.drafting {
		return nil
	}
	return s.draft
}

func (s *Slot) setDraft(d *Draft) { s.draft, s.drafting = d, d != nil }

// For reports whether there is a draft, and it is that of the key.
func (d *Draft) For(key []byte) bool { return d != nil && bytes.Equal(d.Key, key) }

// DraftParts returns the parts of the slot's draft.
func (s *Slot) DraftParts() *Parts { return s.partsAt(s.draft.place) }

// BeginDraft replaces the slot's draft with an empty one.
func (s *Slot) BeginDraft(key []byte) {
	s.DropDraft()
	s.setDraft(&Draft{bytes.Clone(key), s.allotParts(0)})
}

// ForkDraft replaces the slot's draft with one that has the register's parts. The two
// share the parts' data.
func (s *Slot) ForkDraft(key []byte) {
	s.BeginDraft(key)
	defer s.reweigh(s.table.Bytes)
	if held := s.Parts(s.Get(key)); held != nil {
		s.DraftParts().fork(held)
		s.countUndos(held, 1)
	}
}

// AmendDraft applies c's difference to the draft, and reports whether that now has
// just the parts of c's state.
func (s *Slot) AmendDraft(c *Change) (complete bool) {
	defer s.reweigh(s.table.Bytes)
	s.draft.place = s.changeParts(s.draft.place, c, true)
	return s.DraftParts().sum == c.Sum
}

// InstallDraft stores c's state with the draft's parts, and ends the draft.
func (s *Slot) InstallDraft(c *Change, when When) {
	defer s.reweigh(s.table.Bytes)
	spot, now := s.locate(c.Key), when.Commit // store may change when
	who := s.refund(&spot, c.Key)
	s.freeParts(spot.Record().partsPlace())
	s.bill(who, s.store(spot, c, s.draft.place, &when))
	s.Get(c.Key).SetCommit(now, false)
	s.setDraft(nil)
}

// DropDraft forgets the slot's draft, if it has one.
func (s *Slot) DropDraft() {
	if s.draft != nil {
		defer s.reweigh(s.table.Bytes)
		s.freeParts(s.draft.place)
		s.setDraft(nil)
	}
}
