// Package slotset is a set of slots that prints, and travels, as ranges.
package slotset

import (
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/regrid/regrid/internal/keyslot"
)

// Set is a set of slots. The zero value is empty, and takes no memory until the
// first addition. Copies of a set that is not empty share its contents.
type Set struct{ bits *keyslot.Set }

// Of returns the set of the given slots.
func Of(slots ...uint16) Set {
	var s Set
	for _, slot := range slots {
		s.Add(slot)
	}
	return s
}

// Add puts slot in the set.
func (s *Set) Add(slot uint16) {
	if s.bits == nil {
		s.bits = new(keyslot.Set)
	}
	s.bits.Add(slot)
}

// AddAll puts every slot of other in the set.
func (s *Set) AddAll(other Set) {
	for slot := range other.All() {
		s.Add(slot)
	}
}

// Has reports whether slot is in the set.
func (s Set) Has(slot uint16) bool {
	return s.bits != nil && s.bits.Has(slot)
}

// Len counts the slots.
func (s Set) Len() int {
	if s.bits == nil {
		return 0
	}
	return s.bits.Len()
}

// IsZero reports whether the set is empty.
func (s Set) IsZero() bool { return s.bits == nil }

// Without returns the slots of s that other lacks.
func (s Set) Without(other Set) Set {
	var rest Set
	for slot := range s.All() {
		if !other.Has(slot) {
			rest.Add(slot)
		}
	}
	return rest
}

// Complement returns the slots that s lacks.
func (s Set) Complement() Set {
	var rest Set
	for slot := range uint16(keyslot.Count) {
		if !s.Has(slot) {
			rest.Add(slot)
		}
	}
	return rest
}

// All yields the slots in rising order.
func (s Set) All() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		if s.bits != nil {
			s.bits.All(yield)
		}
	}
}

// String lists the slots as in "0-99,512".
func (s Set) String() string {
	var ranges []string
	var first uint16
	for slot := range s.All() {
		if slot == 0 || !s.Has(slot-1) {
			first = slot
		}
		switch {
		case slot+1 < keyslot.Count && s.Has(slot+1):
		case slot == first:
			ranges = append(ranges, strconv.Itoa(int(slot)))
		default:
			ranges = append(ranges, fmt.Sprintf("%d-%d", first, slot))
		}
	}
	return strings.Join(ranges, ",")
}

// MarshalText writes the set as String does.
func (s Set) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (s *Set) UnmarshalText(text []byte) error {
	*s = Set{}
	if len(text) == 0 {
		return nil
	}
	next := uint64(0)
	for part := range strings.SplitSeq(string(text), ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.ParseUint(from, 10, 16)
		last, err2 := strconv.ParseUint(to, 10, 16)
		if err1 != nil || err2 != nil || first < next || last < first || last >= keyslot.Count {
			return fmt.Errorf("bad slot range %.20q", part)
		}
		for next = first; next <= last; next++ {
			s.Add(uint16(next))
		}
	}
	return nil
}
