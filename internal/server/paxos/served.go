package paxos

// This file counts the time for which a slot has taken writes. Receipts age by it, so that no outage uses up the retry window.

// SetStalled says whether stalled disks leave the slot no majority. An idle owner keeps its slot through that.
func (s *Slot) SetStalled(stalled bool) {
	served := s.isServed
	s.setServed(false)
	s.stalled = stalled
	s.setServed(served)
}

func (s *Slot) setServed(served bool) {
	total := s.servedMillis()
	s.isServed = served
	s.served = total - s.runningMillis()
}

func (s *Slot) servedMillis() int64 { return s.served + s.runningMillis() }

func (s *Slot) runningMillis() int64 {
	if s.isServed && !s.stalled {
		return s.node.AwakeMillis
	}
	return 0
}
