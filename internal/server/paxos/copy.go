package paxos

import (
	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file is how an acceptor gets states that it has missed.
//
// A state that comes in pages is put together in the slot's draft, in memory and mostly on
// disk, while the register keeps the state that it had. The differences of accepts
// that arrive meanwhile go to the draft too. The first page or accept that brings
// the draft to its own hash is accepted like any other, with the draft's parts. So
// nothing depends on the order or the source of pages, and half a copy never counts.

// copying says where to go on with the slot's draft. It is only a hint: if it is
// wrong, the hash does not match in the end, and all parts are compared again.
type copying struct {
	// left is the span that has yet to be compared, as a page of this epoch gave it.
	left  delta.IDSpan
	epoch uint32
	// gaveWay says that a takeover has been given up for lack of this register.
	gaveWay bool
}

// heldSince returns the ballot under which a state is kept: the earliest of its epoch at which the owner had it.
// The owner had no other from then on, so this is above the ballot of every state that it replaces.
// And the table can keep it in no more room than the original takes.
func heldSince(c *table.Change) table.Ballot {
	if c.Removed || c.Ballot == c.FirstBallot {
		return c.Ballot
	}
	return c.FirstBallot.Max(table.Ballot{Epoch: c.Ballot.Epoch, Seq: adoptionSeq})
}

// onOffer compares a page of the owner's listing with what is held here. Keys that a
// complete one does not list are absent at its ballot, and are accepted as such.
// The answer says how far the comparison has come, and the next page starts there.
func (s *Slot) onOffer(from *quorum.Peer, epoch uint32, m *msg.Offer) {
	ballot := table.Ballot{Epoch: epoch, Seq: m.Seq}
	if !s.admit(from, epoch) || !s.through.Less(ballot) {
		return
	}
	s.fallBehind()
	if m.Complete {
		m.Page.Narrow(&s.registers, s.node.limits.Page)
	}
	answer := msg.Wants{Span: m.Page.Span}
	for theirs := range m.Page.All {
		held := s.registers.Get(theirs.Key)
		hasRoom := held.Live() || s.mayTakeNew(theirs.Key)
		declined := s.crowding.declined[string(theirs.Key)]
		if theirs.FirstBallot.Epoch != 0 && theirs.FirstBallot != held.FirstBallot() && !declined && hasRoom {
			answer.Wants = append(answer.Wants, s.want(theirs.Key, epoch))
		}
	}
	if m.Complete {
		for _, key := range m.Page.Unlisted(&s.registers) {
			s.acceptAs(tombstone([]byte(key)), ballot)
		}
	}
	s.askForMore(from, epoch, &answer)
}

func (s *Slot) onRepair(from *quorum.Peer, m *msg.Repair) {
	if s.admit(from, m.State.Ballot.Epoch) {
		s.node.Stats.CaughtUp++
		s.takePage(m)
	}
}

// takePage accepts one from the owner, unless all is here as of its ballot.
func (s *Slot) takePage(m *msg.Repair) {
	page, ballot := &m.Page, m.State.Ballot
	if s.makesRoomFor(page, s.knownChosen(ballot.Epoch, m.Chosen)) && s.through.Less(ballot) {
		s.fallBehind()
		s.notePage(page, ballot.Epoch)
		s.accept(&page.State, table.HashOf(page.State.Key), copied)
	}
}

// want asks, under an epoch, for what is missing here or in the slot's draft.
func (s *Slot) want(key []byte, epoch uint32) delta.Want {
	parts, within := s.registers.Parts(s.registers.Get(key)), delta.AllIDs
	if s.registers.Draft().For(key) {
		parts = s.registers.DraftParts()
		if s.copying.epoch == epoch && !s.copying.left.Empty() {
			within = s.copying.left
		}
	}
	return delta.NewWant(key, parts, within, s.node.limits.Page)
}

// supply answers a want with the state held here.
func (s *Slot) supply(w delta.Want, page *msg.Page) {
	page.Left = w.Supply(&s.registers, &page.State.Change, s.node.limits.Page)
	if c := &page.State.Change; c.Timed {
		c.Age = s.ageOf(s.registers.Get(c.Key))
	}
}

// askForMore sends a message that will bring more to store. If a page already awaits
// the disk it waits too, so that the disk sets the pace and commits stay small. It also waits at
// the RecordLimit: the next page would be refused, and so might the same one in every pass.
func (s *Slot) askForMore(to *quorum.Peer, epoch uint32, body msg.Body) {
	if len(s.node.Output.Records) >= min(s.node.limits.Page.Bytes, s.node.RecordLimit) {
		s.sendAfterSync(to, epoch, body)
	} else {
		s.send(to, epoch, body)
	}
}

// notePage starts a draft for a page that is not the whole state, and notes where to go on.
func (s *Slot) notePage(page *msg.Page, epoch uint32) {
	c := &page.State.Change
	if !s.registers.Draft().For(c.Key) {
		if page.Left.Empty() || c.Key[0] == HeaderSpace || s.registers.Applies(s.registers.Get(c.Key), c) {
			return
		}
		s.dropDraft()
		if s.hasDiskToFork(s.registers.Get(c.Key)) {
			s.registers.ForkDraft(c.Key)
			s.node.Output.Records = wire.AppendBytes(s.beginRecord(recordFork), c.Key)
		} else {
			s.registers.ForkDraftInMemory(c.Key)
		}
	}
	s.copying.left, s.copying.epoch = page.Left, epoch
}

// amendDraft takes a change that does not apply to the register as it is held, and
// reports whether the draft has thereby become its state.
func (s *Slot) amendDraft(state *msg.State, when table.When) bool {
	s.node.Output.Records = append(s.beginRecord(recordDraft), state.Encoded...)
	if !s.registers.AmendDraft(&state.Change) {
		return false
	}
	s.installDraft(&state.Change, when)
	head := state.Change
	head.Add, head.Drop = nil, nil
	s.node.Output.Records = s.node.appendDateOf(head.Append(s.beginRecord(recordInstall)), &head, when)
	s.node.Stats.Accepts++
	return true
}

// amendInMemory is amendDraft for a draft of which the disk knows nothing. Once that is complete, all
// that it has gained and lost is accepted as one change.
func (s *Slot) amendInMemory(c *table.Change, hash table.Hash, how arrival) bool {
	if !s.registers.AmendDraft(c) || s.registers.Draft().Gained > s.node.DiskAtOnce {
		return false
	}
	whole := *c
	whole.Add, whole.Drop = s.registers.DraftDifference()
	state := msg.State{Encoded: whole.Append(nil)}
	s.dropDraft()
	r := wire.NewReader(state.Encoded)
	state.Read(&r)
	if state.Age = c.Age; !s.accept(&state, hash, how) {
		s.decline(c.Key)
		return false
	}
	return true
}

func (s *Slot) installDraft(c *table.Change, when table.When) {
	s.highest, c.Ballot = s.highest.Max(c.Ballot), heldSince(c)
	s.noteDate(c, s.registers.Get(c.Key), when)
	s.registers.InstallDraft(c, when)
	s.copying = copying{}
	s.installs++
}

// dropDraft needs no record: a draft that is never installed is dropped by Start.
func (s *Slot) dropDraft() {
	if s.registers.Draft() != nil {
		s.registers.DropDraft()
		s.copying = copying{}
	}
}

// DraftsInstalled counts the drafts that have become a register's parts.
func (s *Slot) DraftsInstalled() uint32 { return s.installs }
