package lanes

import (
	"strconv"
	"strings"
	"time"
)

const (
	// Fenced, followed by Unix microseconds, refuses an id of the form ack~lane@micros that
	// has been overtaken by later ones.
	Fenced = "NOTAPPLIED the id came too late and is closed; use one later than "
	// LeastGrace is how far a register's fence stays behind its owner's clock, at least.
	LeastGrace = 100 * time.Millisecond
)

// FenceOf returns the time in such a refusal: a number that ends an error with the code NOTAPPLIED.
func FenceOf(refusal string) (micros int64, ok bool) {
	if !strings.HasPrefix(refusal, "NOTAPPLIED ") {
		return 0, false
	}
	micros, err := strconv.ParseInt(refusal[strings.LastIndexByte(refusal, ' ')+1:], 10, 64)
	return micros, err == nil
}
