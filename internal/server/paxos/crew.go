package paxos

import (
	"encoding/binary"
	"iter"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// Crew is those of a node's slots that have the same owner, and the same members with the same incarnations and roles.
// What happens to a peer happens to all of a crew or to none of it, and a settled node has about twenty.
// It is derived and never stored. No quorum is counted by it: promises, ballots and namings differ from slot to slot.
type Crew struct {
	crewKey
	// header is that of the first slot to join.
	header quorum.Header
	// prompt says that a majority of the members is not lagging.
	prompt bool
	slots  keyslot.Set
}

type crewKey struct {
	members string
	// owner is the holder of the promise, as in a Slot.
	owner *quorum.Peer
}

// Crews finds a node's slots by what they share. Each known slot is in one crew, and no crew is empty.
type Crews struct {
	byKey       map[crewKey]*Crew
	campaigning keyslot.Set
}

// Crew returns the slot's. It changes with the owner and with the members.
func (s *Slot) Crew() *Crew { return s.crew }

func (s *Slot) setOwner(owner *quorum.Peer) {
	s.owner = owner
	s.join(crewKey{s.crew.members, owner})
}

func (s *Slot) setCandidate(c *candidate) {
	if s.candidate = c; c != nil {
		s.node.crews.campaigning.Add(s.id)
	} else {
		s.node.crews.campaigning.Remove(s.id)
	}
}

// matchCrew follows a change of the header.
func (s *Slot) matchCrew() {
	members := make([]byte, 0, 128)
	for _, m := range s.header.Members {
		members = binary.AppendUvarint(binary.LittleEndian.AppendUint64(append(members, byte(m.Roles)), m.Incarnation), uint64(m.Peer.Index))
	}
	s.join(crewKey{string(members), s.owner})
}

func (s *Slot) join(key crewKey) {
	crews := s.node.crews.byKey
	if former := s.crew; former != nil {
		if former.crewKey == key {
			return
		}
		if former.slots.Remove(s.id); former.slots.Len() == 0 {
			delete(crews, former.crewKey)
		}
	}
	if s.crew = crews[key]; s.crew == nil {
		s.crew = &Crew{crewKey: key, header: s.header}
		s.crew.notePromptness()
		crews[key] = s.crew
	}
	s.crew.slots.Add(s.id)
}

// ownedBy picks the crews that follow a peer.
func ownedBy(p *quorum.Peer) func(*Crew) bool { return func(c *Crew) bool { return c.owner == p } }

// ledWith picks the crews whose promise this node holds, and of which a peer is a member.
func (n *Node) ledWith(p *quorum.Peer) func(*Crew) bool {
	return func(c *Crew) bool { return c.owner == n.self && c.header.Has(p) }
}

// slotsOf yields the slots that some crews have now.
func (n *Node) slotsOf(picks func(*Crew) bool) iter.Seq[*Slot] { return n.walk(new(n.gather(picks))) }

// Owned returns the slots whose promise this node holds, as their leader or their candidate.
func (n *Node) Owned() keyslot.Set { return n.gather(ownedBy(n.self)) }

func (n *Node) gather(picks func(*Crew) bool) (slots keyslot.Set) {
	for _, c := range n.crews.byKey {
		if picks(c) {
			slots.AddAll(&c.slots)
		}
	}
	return slots
}

// walk yields in order the slots that a set has now, and prefetches the next few. Requests wait until it has ended.
func (n *Node) walk(set *keyslot.Set) iter.Seq[*Slot] {
	const ahead = 8
	slots := make([]*Slot, 0, set.Len())
	for id := range set.All {
		slots = append(slots, n.slots[id])
	}
	return func(yield func(*Slot) bool) {
		for i, s := range slots {
			if i+2*ahead < len(slots) {
				slots[i+2*ahead].Prefetch()
				slots[i+2*ahead].PrefetchRoles()
				slots[i+ahead].leader.Prefetch()
			}
			if !yield(s) {
				return
			}
		}
	}
}
