package lanes

import (
	"strconv"
	"strings"
	"time"
)

const (
	// Fenced, followed by Unix microseconds, refuses an id of the form lane@micros that
	// has been overtaken by later ones.
	Fenced = "NOTAPPLIED the id came too late and is closed; use one later than "
	// LeastGrace is how far a register's fence stays behind its owner's clock, at least.
	LeastGrace = 100 * time.Millisecond
)

// FenceOf returns the time in such a refusal.
func FenceOf(refusal string) (micros int64, ok bool) {
	digits, fenced := strings.CutPrefix(refusal, Fenced)
	if !fenced {
		return 0, false
	}
	micros, err := strconv.ParseInt(digits, 10, 64)
	return micros, err == nil
}
