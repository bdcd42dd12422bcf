package work

import (
	"fmt"
	"strconv"
	"strings"
)

// Sizes is a range of lengths in bytes, written N or LEAST-MOST. Each register keeps one of them.
type Sizes struct{ Least, Most int }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Sizes) UnmarshalText(text []byte) error {
	first, last, isRange := strings.Cut(string(text), "-")
	if !isRange {
		last = first
	}
	least, leastErr := strconv.Atoi(first)
	most, mostErr := strconv.Atoi(last)
	if leastErr != nil || mostErr != nil || least > most {
		return fmt.Errorf("%q is not a size such as 64 or a range such as 8-200", text)
	}
	*s = Sizes{least, most}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (s Sizes) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%d-%d", s.Least, s.Most), nil }

func (s Sizes) within(least, most int) bool { return s.Least >= least && s.Most <= most }

// of returns the length that goes with a number, the same each time.
func (s Sizes) of(n uint64) int {
	if s.Least == s.Most {
		return s.Least
	}
	return s.Least + int(mix(n)%uint64(s.Most-s.Least+1))
}
