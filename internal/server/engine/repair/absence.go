package repair

import (
	"math/bits"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file decides when a slot notes that two of its members are away; see paxos.Leader.NoteAbsence.
// A note has a price: the two, once back, cannot go on with just one of the others. So it is made
// only when a reboot is the likelier: after a long absence, or as a member stops beside two that have failed.
// Beside one that was stopped too, the whole cluster may be stopping. journal/absences.md has more.

const (
	// lookEvery is how often absences are timed, and slots found whose notes are out of date.
	lookEvery = 100 * time.Millisecond
	// notesInTick bounds the headers that a node proposes in a busy tick, at about 0.2 ms of work.
	notesInTick = 64
)

// Absences keeps the notes of the slots that a shard owns up to date.
type Absences struct {
	// Enabled says that every node understands notes.
	Enabled bool

	node   *paxos.Node
	links  *hub.Port
	clock  *timing.Clock
	limits *limit.Limits

	peers  dense.Map[presence]
	lookAt time.Duration
	// due are the slots that the last look has found, and that have not had their turn.
	due keyslot.Set
}

// presence says whether a peer was away at the last look, and since when.
type presence struct {
	away  bool
	since time.Duration
}

// NewAbsences returns one that has seen no member away.
func NewAbsences(node *paxos.Node, links *hub.Port, clock *timing.Clock, limits *limit.Limits) *Absences {
	return &Absences{node: node, links: links, clock: clock, limits: limits}
}

// Tick takes some slots a step further.
func (a *Absences) Tick() {
	if a.Enabled && a.clock.Awake >= a.lookAt {
		a.look()
	}
	left := max(notesInTick/a.limits.Shards, 1)
	for id := a.due.Next(0); id < keyslot.Count && left > 0; id = a.due.Next(id) {
		s := a.node.Slot(uint16(id))
		if s.Leader() != nil && !a.links.HasCreditWithout(s.Header(), quorum.Away) { // Their catch-up uses theirs up.
			break
		}
		if l := s.Leader(); l != nil && l.NoteAbsence(a.wanted(s.Header())) {
			a.links.Charge(s.Header(), hub.LongChore)
		}
		a.due.Remove(uint16(id))
		left--
	}
	if a.due.Len() > 0 {
		a.clock.TickBy(a.clock.Awake + timing.BusyTick)
	}
}

// isAway holds for a node whose disk hangs too, since that can promise nothing.
func (a *Absences) isAway(p *quorum.Peer) bool { return !p.Alive || a.links.Health.Hung(p) }

// takesPart goes by the member's own word, since a node that has just started has yet to call any disk hung.
func (a *Absences) takesPart(m *quorum.Member) bool {
	return m.Present() && !a.isAway(m.Peer) && !m.Peer.Stalled
}

func (a *Absences) look() {
	a.lookAt = a.clock.Awake + lookEvery
	for p := range a.node.Fellows {
		if seen := a.peers.At(p.Index); seen.away != a.isAway(p) {
			*seen = presence{!seen.away, a.clock.Awake}
		}
	}
	if a.due.Len() == 0 { // Otherwise the lowest slots would be first again.
		a.due = a.node.Where(func(owner *quorum.Peer, h *quorum.Header) bool { return owner == a.links.Self() && a.outOfDate(h) })
	}
}

// Pending returns how many of the slots held here await a note or the end of one, and have a majority to choose it.
func (a *Absences) Pending() int {
	if !a.Enabled {
		return 0
	}
	slots := a.node.Where(func(_ *quorum.Peer, h *quorum.Header) bool {
		return a.outOfDate(h) && h.Majority(a.takesPart)
	})
	return slots.Len()
}

func (a *Absences) outOfDate(h *quorum.Header) bool {
	return h.MayNoteAbsence() && h.Absence() != a.wanted(h)
}

// wanted returns the note that a header should end up with. One stays until a member that it calls away is back.
// A member that has rebooted meanwhile is back once it has caught up, and is named.
func (a *Absences) wanted(h *quorum.Header) quorum.Absence {
	note := h.Absence()
	if a.node.Automatic == paxos.BareMajority || note.Away&h.Places(a.takesPart) != 0 {
		return quorum.Absence{}
	}
	if note.Away == 0 {
		note.Away = a.awayFor(h, a.limits.ShortAbsence)
	}
	if note.Away&h.Places(func(m *quorum.Member) bool { return a.links.Health.Stopped(m.Peer) }) == 0 {
		note.Tied |= h.Places(func(m *quorum.Member) bool { return a.links.Health.Stopping(m.Peer) })
	}
	if a.awayFor(h, a.limits.LongAbsence) == note.Away {
		note.Tied = quorum.AllPlaces
	}
	note.Tied &^= note.Away
	if bits.OnesCount8(uint8(note.Away)) != quorum.AbsenceVoters/2 || note.Tied == 0 {
		return quorum.Absence{}
	}
	note.Proven = true
	return note
}

func (a *Absences) awayFor(h *quorum.Header, least time.Duration) quorum.Places {
	return h.Unfilled() | h.Places(func(m *quorum.Member) bool {
		seen := a.peers.At(m.Peer.Index)
		return a.isAway(m.Peer) && seen.away && a.clock.Awake-seen.since >= least
	})
}
