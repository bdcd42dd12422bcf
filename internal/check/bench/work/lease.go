package work

import (
	"errors"
	"time"
)

const (
	leaseTime = 5 * time.Minute
	// clockSlack covers the error in the workers' readings of their common clock.
	clockSlack = 50 * time.Millisecond
	// Of the writes to a held lease, these shares renew it and release it. The
	// rest are rivals who try to acquire it.
	renewShare, releaseShare = 0.6, 0.2
)

// lease is acquired, renewed and released. Its cell's written field is the token.
type lease struct{}

var (
	errOverlap   = errors.New("a lease was granted while another was held")
	errLeaseLost = errors.New("a lease ended early")
	errHolder    = errors.New("the lease has the wrong holder")
	errOldToken  = errors.New("an old token was honoured after a newer grant")
)

func (lease) begin(s *Source, op *Op, c *cell) {
	switch op.purpose {
	case toPreload:
		op.verb, op.value = acquire, s.newStamp()
		if op.step == 0 && !s.plan.Shared {
			op.verb, c.until = vacate, 0
		}
	case toWrite:
		c.issued++
		op.value, op.version = c.value, c.written
		switch u := s.rng.Float64(); {
		case c.until <= s.now || u >= renewShare+releaseShare:
			op.verb, op.value = acquire, s.newStamp()
		case u < renewShare:
			op.verb = renew
		default:
			op.verb, c.until = release, 0
		}
	default:
	}
}

func (k lease) check(s *Source, op *Op, c *cell, a answer) (bool, error) {
	if op.verb == vacate {
		return true, nil
	}
	c.version = max(c.version, a.version)
	if !a.applied {
		return false, k.checkSeen(s, op, c, a)
	}
	if err := s.place(op, a, op.value); err != nil {
		return false, err
	}
	until := op.before.at + leaseTime - clockSlack
	switch {
	case op.verb == acquire:
		return false, k.granted(s, op, c, a, until)
	case c.written > op.version && a.version > c.written:
		return false, errOldToken
	case op.verb == renew && c.written == op.version && c.until > 0:
		c.until = max(c.until, until)
	}
	return false, nil
}

func (lease) granted(s *Source, op *Op, c *cell, a answer, until time.Duration) error {
	if stampOf(a.bytes) != op.value {
		return errHolder
	}
	// If a later grant is known already, this lease must have run out: nobody else knew its
	// token, so nobody can have released it.
	earlierEnds := until
	if a.version > c.written {
		earlierEnds = c.until
		c.written, c.value, c.until = a.version, op.value, until
	}
	if earlierEnds > s.now {
		return errOverlap
	}
	return nil
}

// checkSeen judges a read or a refusal.
func (lease) checkSeen(s *Source, op *Op, c *cell, a answer) error {
	held := c.written == op.before.written && c.until > s.now
	switch {
	case op.verb == release && op.before.until > s.now, held && (op.verb == renew || a.version == 0):
		return errLeaseLost
	case op.verb == acquire && a.version == 0:
		return errRefused
	case op.verb == renew, op.verb == release, a.version == 0:
		return nil
	case held && stampOf(a.bytes) != c.value:
		return errHolder
	}
	return s.place(op, a, stampOf(a.bytes))
}
