package work

import "time"

// This file lets a worker start many adds to one counter with one visit to its cell. All
// workers share that cell, and a visit for each add held them to 1.5 million a second together.
//
// The adds of a burst are judged by what was known at its start, some microseconds earlier, and
// count as issued from then on. Both can only excuse an answer, and neither outlasts the burst.

const (
	// burstAfter is how many adds in a row show that more are coming.
	burstAfter = 8
	burstSize  = 64
)

// burst is a worker's latest adds to one register, with no reply in between.
type burst struct {
	register, adds int
	before         known
	// spare is how many more are already counted in the cell.
	spare int
}

// continueBurst begins op without the ledger, if it can.
func (s *Source) continueBurst(op *Op, now time.Duration) bool {
	b := &s.burst
	k, isCounter := op.kind.(counter)
	if b.spare == 0 || b.register != op.register || b.before.at != now || !isCounter || k.by != get || op.purpose != toWrite {
		return false
	}
	op.before, op.verb = b.before, add
	b.spare--
	return true
}

// noteBegun is called with op's cell still locked.
func (s *Source) noteBegun(op *Op, c *cell, earlier burst) {
	if op.verb != add {
		return
	}
	s.burst = burst{register: op.register, adds: 1, before: op.before}
	if earlier.register == op.register && earlier.before.at == op.before.at {
		s.burst.adds += earlier.adds
	}
	if s.burst.adds >= burstAfter {
		s.burst.spare = burstSize
		c.issued += burstSize
	}
}

// endBurst takes back the adds that were counted and not begun.
func (s *Source) endBurst() (ended burst) {
	ended, s.burst = s.burst, burst{}
	if ended.spare > 0 {
		c := &s.ledger.cells[ended.register]
		c.lock()
		c.issued -= int64(ended.spare)
		c.unlock()
	}
	return ended
}
