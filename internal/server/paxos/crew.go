package paxos

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// Crew is those of a node's slots that have the same owner, and the same members with the same incarnations and roles.
// What happens to a peer happens to all of a crew or to none of it, and a settled node has about twenty.
// It is derived and never stored. No quorum is counted by it: promises, ballots and namings differ from slot to slot.
type Crew struct {
	crewKey
	// header is that of one of its slots.
	header quorum.Header
	// prompt says that a majority of the members is not lagging.
	prompt bool
	// slots is nil once the last has left.
	slots *keyslot.Set
	// next is the crew to which the last slot went, and so probably the one to which the next will.
	next *Crew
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
	// emptied has up to keptSets of crews that are gone. A slot that moves or changes owner passes
	// alone through several crews, and their sets would be much of a node's garbage meanwhile.
	emptied []*keyslot.Set
}

const keptSets = 8

func (cs *Crews) add(key crewKey, header quorum.Header) *Crew {
	c := &Crew{crewKey: key, header: header}
	if last := len(cs.emptied) - 1; last >= 0 {
		c.slots, cs.emptied = cs.emptied[last], cs.emptied[:last]
	} else {
		c.slots = new(keyslot.Set)
	}
	c.notePromptness()
	cs.byKey[key] = c
	return c
}

// remove is for a crew that has no slot left.
func (cs *Crews) remove(c *Crew) {
	if delete(cs.byKey, c.crewKey); len(cs.emptied) < keptSets {
		cs.emptied = append(cs.emptied, c.slots)
	}
	c.slots, c.next = nil, nil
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
	if shared := s.crew.header.Members; slices.Equal(shared, s.header.Members) { // That list is in the processor's cache.
		s.header.Members = shared
	} else {
		s.crew.header = s.header
	}
}

func (s *Slot) join(key crewKey) {
	crews, former := &s.node.crews, s.crew
	switch {
	case former != nil && former.crewKey == key:
		return
	case former != nil && former.next != nil && former.next.crewKey == key && former.next.Len() > 0:
		s.crew = former.next
	default:
		s.crew = crews.byKey[key]
	}
	if s.crew == nil {
		s.crew = crews.add(key, s.header)
	}
	if s.crew.slots.Add(s.id); former == nil {
		return
	}
	former.next = s.crew
	if former.slots.Remove(s.id); former.Len() == 0 {
		crews.remove(former)
	}
}

// Len returns the number of its slots.
func (c *Crew) Len() int {
	if c.slots == nil {
		return 0
	}
	return c.slots.Len()
}

// Fellows yields the members of each crew, and the number of its slots. Their order means nothing.
func (n *Node) Fellows(yield func(p *quorum.Peer, slots int) bool) {
	for _, c := range n.crews.byKey {
		for _, m := range c.header.Members {
			if !yield(m.Peer, c.Len()) {
				return
			}
		}
	}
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

// LedWith returns those of them of which a peer is a member.
func (n *Node) LedWith(p *quorum.Peer) keyslot.Set { return n.gather(n.ledWith(p)) }

// Where returns the slots whose owner and members match. The owner is the holder of the promise, or nil.
func (n *Node) Where(match func(owner *quorum.Peer, members *quorum.Header) bool) keyslot.Set {
	return n.gather(func(c *Crew) bool { return match(c.owner, &c.header) })
}

func (n *Node) gather(picks func(*Crew) bool) (slots keyslot.Set) {
	for _, c := range n.crews.byKey {
		if picks(c) {
			slots.AddAll(c.slots)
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
				slots[i+2*ahead].Prefetch(nil)
				slots[i+2*ahead].PrefetchRoles(nil)
				slots[i+ahead].PrefetchRole()
			}
			if !yield(s) {
				return
			}
		}
	}
}
