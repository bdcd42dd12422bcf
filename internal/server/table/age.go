package table

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/wire"
)

// Age is a lower bound on how much of the time that a state had left has passed since it was proposed. It stays true wherever
// and whenever it is told, so of two ages the greater is the better.
type Age struct {
	time.Duration
	// Exact says that it is too low by no more than the network's delay.
	Exact bool
}

// Append encodes a, which it rounds down to a microsecond.
func (a Age) Append(dst []byte) []byte {
	return wire.AppendBool(binary.AppendUvarint(dst, uint64(max(a.Microseconds(), 0))), a.Exact)
}

// ReadAge decodes what Age.Append wrote.
func ReadAge(r *wire.Reader) Age {
	const centuryMicros = 100 * 365 * 24 * 3600 * 1e6
	return Age{time.Duration(r.Below(centuryMicros)) * time.Microsecond, r.Bool()}
}

// Timed reports whether the state's meaning depends on its age.
func (r Record) Timed() bool { return r.Live() && r.shape()&isTimed != 0 }

// Age returns the state's age at a time on the clock of When.Stored.
func (r Record) Age(now time.Duration) Age {
	when := r.When()
	return Age{now - when.Stored, when.Exact}
}

// Backdate merges in another date of the same state: the earlier time, and exact if either is.
// It reports whether that changed anything.
func (r Record) Backdate(when When) bool {
	f := r.fixed()
	before := *f
	f.stored, f.shape = min(f.stored, when.Stored), f.shape|uint32(flagIf(when.Exact, isExact))
	return *f != before
}

// WhenAt returns a date that is given in milliseconds.
func WhenAt(millis int64, exact bool) When {
	return When{Stored: time.Duration(millis) * time.Millisecond, Exact: exact}
}

// Before returns the date of a state that had the given age at w.
func (w When) Before(age Age) When {
	w.Stored, w.Exact = w.Stored-age.Duration, w.Exact && age.Exact
	return w
}
