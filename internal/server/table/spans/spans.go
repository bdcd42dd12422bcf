// Package spans covers any number of times with a few spans. It never leaves out one that it has been given.
package spans

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/wire"
)

// most bounds the spans of a set. Each takes size bytes.
const most, size = 8, 16

// Set has spans of times that are not negative, in order. The zero value is empty.
type Set string

type span struct{ first, last int64 }

func (s span) append(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(s.first)), uint64(s.last))
}

// Of returns the set of one span, with both its ends.
func Of(first, last int64) Set { return Set(span{first, last}.append(nil)) }

func (s Set) all(yield func(span) bool) {
	at := func(i int) int64 { return int64(binary.BigEndian.Uint64([]byte(s[i : i+8]))) }
	for i := 0; i+size <= len(s) && yield(span{at(i), at(i + 8)}); {
		i += size
	}
}

// Has may also be true between two times that it was given.
func (s Set) Has(time int64) bool {
	for one := range s.all {
		if one.first <= time && time <= one.last {
			return true
		}
	}
	return false
}

// Last returns zero for an empty set.
func (s Set) Last() int64 {
	if len(s) < size {
		return 0
	}
	return int64(binary.BigEndian.Uint64([]byte(s[len(s)-8:])))
}

// Union returns s itself if that covers the other. If there are too many spans, it closes the gaps that are smallest
// for their age. So the time that a forward step of the clocks has skipped stays open, until it lies several times its length back.
func (s Set) Union(other Set) Set {
	if s == "" || other == "" || s == other {
		return cmp.Or(s, other)
	}
	var joined []span
	for _, next := range slices.SortedFunc((s + other).all, func(a, b span) int { return cmp.Compare(a.first, b.first) }) {
		if n := len(joined) - 1; n >= 0 && next.first <= joined[n].last {
			joined[n].last = max(joined[n].last, next.last)
		} else {
			joined = append(joined, next)
		}
	}
	for len(joined) > most {
		i := leastGap(joined)
		joined[i].last = joined[i+1].last
		joined = slices.Delete(joined, i+1, i+2)
	}
	var encoded []byte
	for _, one := range joined {
		encoded = one.append(encoded)
	}
	return Set(encoded)
}

// leastGap returns the span before it.
func leastGap(list []span) (least int) {
	weight := func(i int) float64 {
		return float64(list[i+1].first-list[i].last) / float64(list[len(list)-1].last-list[i].last)
	}
	for i := range len(list) - 1 {
		if weight(i) < weight(least) {
			least = i
		}
	}
	return least
}

// Append encodes a set in few bytes, for Read.
func (s Set) Append(dst []byte) []byte {
	dst, before := append(dst, byte(len(s)/size)), int64(0)
	for one := range s.all {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(one.first-before)), uint64(one.last-one.first))
		before = one.last
	}
	return dst
}

// Read decodes what Append has written.
func Read(r *wire.Reader) Set {
	encoded, one := make([]byte, 0, most*size), span{}
	for range r.Below(most + 1) {
		one.first = one.last + int64(r.Uvarint())
		one.last = one.first + int64(r.Uvarint())
		encoded = one.append(encoded)
	}
	return Set(encoded)
}

// Valid reports whether stored bytes have the size of a set.
func (s Set) Valid() bool { return len(s)%size == 0 && len(s) <= most*size }
