package paxos

import "slices"

// A copy that is swept, and then takes accepts in order, is always a state that its owner held. One that takes any other
// state is torn until its next sweep: it may have half of a change to several keys whose undos are long gone. A quorum
// makes up for that, but a recovery has none, and so must know of it.

// tornMark is stored in place of the pointer, which is unused while a slot is held. Every release ignores it then, and erases it at a sweep.
const tornMark = "\x00"

// tear comes before the record of a state that does not follow from all that is held.
func (s *Slot) tear() {
	if s.hard.floor.Epoch != 0 && !s.hard.torn {
		s.hard.torn = true
		s.storeHardState()
	}
}

// torn also covers a first copy that has begun, and has yet to be swept.
func (s *Slot) torn() bool {
	return s.hard.torn || s.Held() && s.hard.floor.Epoch == 0 && s.registers.Records() > 1
}

// needsUntorn reports whether the campaign may rest on a permit that was given for whole copies.
func (c *candidate) needsUntorn() bool {
	p := c.permit()
	return p != nil && p.Untorn && c.basis >= byAssumption
}

// noteUntorn follows the promises. Those keep earlier owners' frames out, and the takeover's own repairs may tear copies.
func (c *candidate) noteUntorn() {
	if c.needsUntorn() && c.includes(c.permit().Quorum) {
		c.permit().Untorn = false
	}
}

// KeptTorn reports whether the tenure began with a salvage of torn copies, whose registers may be of any ages.
func (l *Leader) KeptTorn() bool { return l.keptTorn }

// discard drops a torn copy, unless a takeover has begun to count on it since the permit was worked out.
func (s *Slot) discard(p Permit) {
	ballot, header := s.newestHeader()
	self := Voter{s.node.self.ID, s.node.self.Incarnation}
	if !s.torn() || s.leader != nil || s.hard.promise != p.Epoch || ballot != p.Ballot || !slices.Contains(p.Quorum, self) {
		return
	}
	if s.candidate != nil {
		s.candidate.fail(Interrupted)
	}
	s.drop(ballot, header)
}

// dropLeftovers forgets what a copy had brought before it got as far as the header.
func (s *Slot) dropLeftovers() {
	if s.registers.Records() > 0 {
		s.clear()
		s.storeClear()
	}
}
