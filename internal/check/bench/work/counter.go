package work

import (
	"errors"

	"github.com/regrid/regrid/internal/resp"
)

// counter starts at 0 and rises by 1, so its number counts the applied adds.
type counter struct {
	// limit makes it a quota. Zero means none.
	limit int64
	// by is swap or script if it does not rise by REG.ADD.
	by verb
	// fields, unless zero, is how many counters share a hash.
	fields int
	// paired is set if each add is a transfer from another key.
	paired bool
}

var (
	errRefused   = errors.New("a write was refused without cause")
	errOversold  = errors.New("the quota is oversold")
	errLostAdd   = errors.New("the number is below the count of acknowledged adds")
	errExtraAdd  = errors.New("the number is above the count of adds sent")
	errOutOfStep = errors.New("the number and the version did not rise together")
	errRepeated  = errors.New("the adds did not each get a number of their own")
)

func (k counter) begin(_ *Source, op *Op, c *cell) {
	switch {
	case op.purpose == toPreload:
		op.verb = reset
	case op.purpose != toWrite, k.by == swap && op.step%2 == 0:
	case k.by == get:
		op.verb = add
		c.issued++
	default:
		op.verb = k.by
		c.issued++
	}
}

func (k counter) check(s *Source, op *Op, c *cell, a answer) (bool, error) {
	switch {
	case op.verb == reset:
		return false, s.preloaded(c, a)
	case op.verb == get:
		return k.checkRead(s, op, c, a)
	case op.verb == swap && !a.applied:
		c.issued--
		if a.version <= op.version {
			return false, errRefused
		}
		return true, nil
	case op.verb == swap:
		a.number = op.value
	}
	return false, k.checkWrite(s, op, c, a)
}

// preloaded takes the version of a register that was just reset.
func (s *Source) preloaded(c *cell, a answer) error {
	if s.plan.Shared {
		return nil
	}
	if !a.applied || a.version == 0 {
		return errRefused
	}
	c.version, c.written = a.version, a.version
	return nil
}

func (k counter) checkRead(s *Source, op *Op, c *cell, a answer) (bool, error) {
	if a.version > 0 {
		var ok bool
		if a.number, ok = resp.ParseInt(a.bytes); !ok {
			return false, errShape
		}
	}
	if err := k.observe(s, op, c, a); err != nil {
		return false, err
	}
	if op.purpose == toAudit && !s.plan.Shared && c.issued == c.acked && c.sum != sumUpTo(a.number) {
		return false, errRepeated
	}
	op.value, op.version = a.number+1, a.version
	return op.purpose == toWrite, nil
}

func (k counter) checkWrite(s *Source, op *Op, c *cell, a answer) error {
	if a.applied {
		c.acked++
		c.sum += mix(uint64(a.number))
		return k.observe(s, op, c, a)
	}
	c.issued--
	if k.limit == 0 || a.number < k.limit {
		return errRefused
	}
	return k.observe(s, op, c, a)
}

func (k counter) observe(s *Source, op *Op, c *cell, a answer) error {
	if err := s.place(op, a, a.number); err != nil {
		return err
	}
	switch {
	case k.limit > 0 && a.number > k.limit:
		return errOversold
	case a.number < op.before.acked:
		return errLostAdd
	case a.number > c.issued && !s.plan.Shared:
		return errExtraAdd
	case !inStep(a, op.before.version, op.before.value), !inStep(a, c.version, c.value):
		return errOutOfStep
	}
	if a.version > c.version {
		c.version, c.value = a.version, a.number
	}
	return nil
}

// inStep reports whether a and another state of the counter can both be true:
// each add raises the version by at least one, and nothing else raises it.
func inStep(a answer, version uint64, number int64) bool {
	if version == 0 || a.version == 0 {
		return true
	}
	versions, adds := int64(a.version-version), a.number-number
	if versions < 0 {
		versions, adds = -versions, -adds
	}
	return adds <= versions && adds >= min(versions, 1)
}

// sumUpTo is cell.sum after adds that returned each of 1 to n once.
func sumUpTo(n int64) (sum uint64) {
	for i := range uint64(n) {
		sum += mix(i + 1)
	}
	return sum
}
