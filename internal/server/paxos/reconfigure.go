package paxos

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file changes a slot's header: it makes restarted members trusted again, moves
// the slot by joint consensus, and covers the registers that are removed. A header
// decides every majority from the moment at which it is proposed.

type membership struct {
	// headerSeq is the last write of the header.
	headerSeq uint64
	// electorsNamed is the ballot of the header that a takeover with no trusted majority has
	// stored at all its electors. The incarnations named there may be trusted at once.
	electorsNamed table.Ballot
	// target is the members to which the slot is being moved, or nil.
	target []quorum.NodeID
	// departed are former members, to be told so once the header is chosen.
	departed []*quorum.Peer
}

// HeaderChosen reports whether the header that the slot holds is chosen.
func (l *Leader) HeaderChosen() bool { return l.headerSeq <= l.chosen }

// Moving reports whether a move that MoveTo began is under way.
func (l *Leader) Moving() bool { return l.target != nil && !l.ended }

// Shedding reports whether members have been left out of a header that is not yet
// chosen. Until it is, a crash can make them count again.
func (l *Leader) Shedding() bool { return len(l.departed) > 0 && !l.HeaderChosen() }

// Steady reports whether no change of the header or the owner is under way.
func (l *Leader) Steady() bool { return !l.reconfiguring && l.target == nil && l.leaving == staying }

// matchFollowers makes the followers those of the header.
func (l *Leader) matchFollowers() {
	h, self := &l.slot.header, l.slot.node.self
	followers := make([]follower, len(h.Members), quorum.MaxMembers)
	for i, m := range h.Members {
		if f := l.follower(m.Peer); f != nil {
			followers[i] = *f
		} else if m.Peer == self {
			followers[i].state = Current
		}
		followers[i].peer, followers[i].roles = m.Peer, m.Roles
	}
	for i := range l.followers {
		if p := l.followers[i].peer; !h.Has(p) {
			l.departed = append(l.departed, p)
			l.emit(CatchUpEnded, p, 0)
		}
	}
	l.followers = append(l.room[:0], followers...)
	l.regroup()
}

// proposeHeader writes the header, and names in it the incarnations that are new.
func (l *Leader) proposeHeader(h quorum.Header) {
	for i := range h.Members {
		m := &h.Members[i]
		if m.Named.Epoch == 0 && m.Incarnation != 0 {
			m.Named = table.Ballot{Epoch: l.epoch, Seq: l.seq + 1}
			if f := l.follower(m.Peer); f != nil {
				f.trusted, f.granted, f.outranks = false, false, false
			}
		}
	}
	h.AlwaysThree = h.AlwaysThree && h.FewestVoters() >= 3
	l.slot.setHeader(h)
	l.matchFollowers()
	l.Propose(&table.Change{Key: headerKey, Head: h.Append(nil)}, table.HashOf(headerKey))
	l.slot.headerAt, l.headerSeq, l.reconfiguring = l.ballot(), l.seq, true
}

// reconfigure takes the next step. Each waits for the header before it to be chosen,
// so that the quorums of any two headers that can be in force overlap.
func (l *Leader) reconfigure() {
	if !l.serving || !l.HeaderChosen() {
		return
	}
	l.reconfiguring = false
	for _, p := range l.departed {
		l.dismiss(p)
	}
	l.departed = nil
	l.grantTrust()
	if !l.nameIncarnations() {
		l.stepMove()
	}
}

// mayTrust reports whether a member is due its grant. The header that names its
// incarnation must have been chosen, and so without its help. That shows that this owner
// was still current after the member's restart, whatever promise the member has forgotten.
func (l *Leader) mayTrust(m *quorum.Member) bool {
	chosen := l.chosen > 0 && !(table.Ballot{Epoch: l.epoch, Seq: l.chosen}).Less(m.Named)
	elector := m.Named.Epoch == l.electorsNamed.Epoch && m.Named.Seq <= l.electorsNamed.Seq
	return m.Named.Epoch != 0 && m.Present() && (chosen || elector)
}

// grantTrust sweeps, with a grant, each member whose naming has been chosen.
func (l *Leader) grantTrust() {
	for i := range l.followers {
		f := &l.followers[i]
		if f.state == Current && !f.trusted && !f.granted && l.mayTrust(l.member(f)) {
			l.sweep(f)
		}
	}
}

// nameIncarnations proposes a header that names the members that have restarted.
// Each waits until its catch-up has ended: it may be a superseded original, which counts again from when it is named.
func (l *Leader) nameIncarnations() (proposed bool) {
	var h quorum.Header
	for i, m := range l.slot.header.Members {
		if f := &l.followers[i]; m.Peer.Alive && (!m.Present() || f.outranks) && f.state >= Syncing && f.stored > 0 {
			if h.Members == nil {
				h = l.slot.header.Clone()
			}
			h.Members[i] = quorum.Member{Peer: m.Peer, Incarnation: m.Peer.Incarnation, Roles: m.Roles}
		}
	}
	if h.Members != nil {
		l.proposeHeader(h)
	}
	return h.Members != nil
}

// MoveTo starts a move to other members, or changes its target. It adds the newcomers
// as learners, and does nothing unless all of them are alive and have room.
func (l *Leader) MoveTo(wanted []quorum.NodeID) {
	s := l.slot
	if !l.Serves() || !l.HeaderChosen() || s.header.Joint() {
		return
	}
	var learners []quorum.Member
	for _, p := range s.node.peers.Peers(wanted) {
		if !s.header.Votes(p) && (!p.Alive || !s.hasRoomAt(p)) {
			l.target = nil
			s.emit(Event{Kind: Needed, Peer: p})
			return
		}
		if !s.header.Has(p) {
			learners = append(learners, quorum.Member{Peer: p, Incarnation: p.Incarnation})
		}
	}
	l.target = slices.Clone(wanted)
	h := s.header.Clone()
	h.Members = slices.DeleteFunc(h.Members, func(m quorum.Member) bool { return m.Roles == 0 && !slices.Contains(wanted, m.Peer.ID) })
	if len(learners) == 0 && len(h.Members) == len(s.header.Members) {
		l.stepMove()
		return
	}
	h.Members = append(h.Members, learners...)
	l.proposeHeader(h)
	for _, m := range learners {
		l.Announce(m.Peer)
		l.leaveBehind(l.follower(m.Peer), Interrupted)
	}
}

// hasRoomAt reports whether the slot may move to a peer, whatever room was once found for it. The last of a node's memory
// is for clients, unless one of the slot's voters is as full. The data of a full cluster is over the limit, so
// the successor of a member takes that one's slots for as long as it is no fuller than this node.
func (s *Slot) hasRoomAt(p *quorum.Peer) bool {
	switch members := s.header.Members; {
	case !p.NearlyFull:
		return true
	case slices.ContainsFunc(members, func(m quorum.Member) bool { return m.Peer.Successor == p }):
		return !p.MemoryFull || !p.Fuller
	default:
		return !p.MemoryFull && slices.ContainsFunc(members, func(m quorum.Member) bool { return m.Roles != 0 && m.Peer.NearlyFull })
	}
}

// stepMove goes from trusted learners to the joint header, and from there to the new
// set, once most of that holds the whole slot.
func (l *Leader) stepMove() {
	h := &l.slot.header
	switch {
	case h.Joint() && !l.newSetIsWhole():
		l.reconfiguring = true
	case h.Joint():
		l.recast(func(m quorum.Member) quorum.Roles {
			if m.Roles&quorum.InNew == 0 {
				return 0
			}
			return quorum.InBoth
		})
	case !h.Votes(l.slot.node.self):
		l.target = nil
		l.HandOver(nil)
	case l.target == nil || h.Is(l.target):
		l.target = nil
	case !l.readyToJoin():
	default:
		l.recast(func(m quorum.Member) quorum.Roles {
			if slices.Contains(l.target, m.Peer.ID) {
				return m.Roles | quorum.InNew
			}
			return m.Roles &^ quorum.InNew
		})
	}
}

// recast proposes a header with other roles, and without the members that have none.
func (l *Leader) recast(roles func(quorum.Member) quorum.Roles) {
	h := l.slot.header.Clone()
	for i, m := range h.Members {
		h.Members[i].Roles = roles(m)
	}
	h.Members = slices.DeleteFunc(h.Members, func(m quorum.Member) bool { return m.Roles == 0 })
	l.proposeHeader(h)
}

// readyToJoin reports whether every newcomer, and most of the target, are trusted and current.
func (l *Leader) readyToJoin() bool {
	ready := 0
	for _, p := range l.slot.node.peers.Peers(l.target) {
		if f := l.Follower(p); f.Trusted && f.State == Current {
			ready++
		} else if !l.slot.header.Votes(p) {
			return false
		}
	}
	return 2*ready > len(l.target)
}

// dismiss tells a node to drop the slot, if a chosen header leaves it out. Before it is
// chosen, a takeover may go back to the earlier header, and need that node's copy.
func (l *Leader) dismiss(p *quorum.Peer) {
	s := l.slot
	if p != s.node.self && !s.header.Has(p) && l.HeaderChosen() {
		s.send(p, l.epoch, &msg.Drop{Seq: l.seq, Header: s.registers.Get(headerKey).Head()})
	}
}

// Remove proposes a tombstone, if a chosen header covers what the register leaves
// behind. Any later register of that key starts from those numbers, so it repeats no
// version and runs no old id. A takeover could find the tombstone and not an unchosen header.
func (l *Leader) Remove(key []byte, left quorum.Bases) bool {
	h := &l.slot.header
	if h.Max(left) != h.Bases || !l.HeaderChosen() {
		return false
	}
	c := tombstone(key)
	l.Propose(&c, table.HashOf(key))
	return true
}

// Cover raises the header's bases, for registers that are to be removed.
func (l *Leader) Cover(left quorum.Bases) {
	if old := &l.slot.header; old.Max(left) != old.Bases {
		h := old.Clone()
		h.Bases = h.Max(left)
		l.proposeHeader(h)
	}
}
