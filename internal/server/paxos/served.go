package paxos

import "github.com/regrid/regrid/internal/server/paxos/quorum"

// This file counts the time for which a slot could have taken a write. Receipts age by it, so that no outage uses up the retry window.
// It passes while an owner is heard, and a majority of the members is not lagging. An owner alone shows too little: an idle one
// keeps its slot whatever becomes of the disks.

// LaggingChanged must follow a change of any peer's Lagging.
func (n *Node) LaggingChanged() {
	for s := range n.slotsOf((*Crew).notePromptness) {
		s.setServed(s.isServed)
	}
}

func (c *Crew) notePromptness() (changed bool) {
	before := c.prompt
	c.prompt = c.header.Majority(func(m *quorum.Member) bool { return !m.Peer.Lagging })
	return c.prompt != before
}

func (s *Slot) setServed(served bool) {
	total := s.servedMillis()
	s.isServed, s.counting = served, served && s.crew.prompt
	s.served = total - s.runningMillis()
}

func (s *Slot) servedMillis() int64 { return s.served + s.runningMillis() }

func (s *Slot) runningMillis() int64 {
	if s.counting {
		return s.node.AwakeMillis
	}
	return 0
}
