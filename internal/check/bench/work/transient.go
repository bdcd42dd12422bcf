package work

import (
	"errors"
	"time"
)

const (
	expiryPeriod = 5 * time.Second
	// expiryGrace is how late an expiry may be before it counts as a wrong answer.
	expiryGrace = 2 * time.Second
	// maxExpiries bounds the keys that a worker remembers in order to read them later.
	maxExpiries = 1 << 18
)

var (
	errLostKey  = errors.New("a key that was just set is not there")
	errLingered = errors.New("a deleted or expired key is still there")
)

// churn sets a new key, reads it, deletes it and reads it again.
type churn struct{}

func (churn) begin(s *Source, op *Op, _ *cell) {
	switch op.step {
	case 0:
		op.verb, op.value, op.version = create, s.newStamp(), 0
	case 2:
		op.verb = remove
	}
}

func (churn) check(_ *Source, op *Op, _ *cell, a answer) (bool, error) {
	switch {
	case op.verb != get && (!a.applied || a.version <= op.version):
		return false, errRefused
	case op.step == 1 && (a.version != op.version || stampOf(a.bytes) != op.value):
		return false, errLostKey
	case op.step == 3 && a.version != 0:
		return false, errLingered
	}
	op.version = a.version
	return op.step < 3, nil
}

// expiring sets new keys so that all those of one period end together. Its
// reads go to the oldest key if that must be gone, and otherwise to the newest.
type expiring struct{}

// expiry is a key, with the earliest and latest time for its end.
type expiry struct {
	key          uint64
	early, later time.Duration
}

// transientKey names the key of an operation on a transient stream. For a read
// of an expiring key, it leaves the bounds of its end in op.value and op.version.
func (s *Source) transientKey(op *Op) uint64 {
	if _, ok := op.kind.(expiring); ok && op.purpose == toRead && len(s.expiries) > 0 {
		e := s.expiries[len(s.expiries)-1]
		if oldest := s.expiries[0]; oldest.later < s.now {
			e, s.expiries = oldest, s.expiries[1:]
		}
		op.value, op.version = int64(e.early), uint64(e.later)
		return e.key
	}
	// The key must be new even if the seed is not.
	op.serial = mix(s.rng.Uint64() + uint64(s.now))
	op.value, op.version = 0, 0
	return op.serial
}

func (expiring) begin(s *Source, op *Op, _ *cell) {
	if op.purpose == toWrite {
		life := expiryPeriod - s.now%expiryPeriod
		op.verb, op.value, op.version = create, s.newStamp(), uint64(life.Milliseconds()+1)
	}
}

func (expiring) check(s *Source, op *Op, _ *cell, a answer) (bool, error) {
	switch {
	case op.verb == get && a.version == 0 && s.now < time.Duration(op.value):
		return false, errLostKey
	case op.verb == get && a.version != 0 && op.before.at > time.Duration(op.version):
		return false, errLingered
	case op.verb == create && !a.applied:
		return false, errRefused
	case op.verb == create && len(s.expiries) < maxExpiries:
		life := time.Duration(op.version) * time.Millisecond
		s.expiries = append(s.expiries, expiry{op.serial, op.before.at + life - clockSlack, s.now + life + expiryGrace})
	}
	return false, nil
}
