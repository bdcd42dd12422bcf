package op

import (
	"encoding/binary"
	"iter"

	"github.com/regrid/regrid/internal/wire"
)

// An operation may name several keys of one slot. Each has a Place. The request's own
// key has place 0, and keeps the receipt. The others follow in Op.Keys, each once.

const (
	// MaxKeys bounds the keys of one operation, and MaxChanged the bytes of the strings that it
	// changes and of what it adds to collections.
	MaxKeys    = 1024
	MaxChanged = 2 * MaxValue
	// MaxBoundLease bounds the key of a lease to which another key is bound.
	MaxBoundLease = 256
)

// Place is the number of a key in its operation.
type Place uint16

// AppendPlace adds to Op.Places.
func AppendPlace(places []byte, p Place) []byte { return binary.AppendUvarint(places, uint64(p)) }

// AppendGuard adds to Op.Guards.
func AppendGuard(guards []byte, p Place, stamp uint64) []byte {
	return binary.AppendUvarint(AppendPlace(guards, p), stamp)
}

// Tie says how a write depends on the lease at Op.LeaseAt. Unless that is held with Op.LeaseToken, the write
// is refused as if its condition had failed.
type Tie uint8

// The ties.
const (
	Untied Tie = iota
	IfLease
	// Bound is for a Set or a Restore. The key then vanishes when the lease ends.
	Bound
	tieEnd
)

// HasKeys reports whether an encoded operation names other keys than its request's.
func HasKeys(encoded []byte) bool {
	b := Command(encoded)
	return len(b) > fixedSize && b[fixedSize] == fieldKeys
}

// OtherKeys yields those keys, in the order of their places.
func OtherKeys(encoded []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if !HasKeys(encoded) {
			return
		}
		field := wire.NewReader(Command(encoded)[fixedSize+1:])
		for keys := wire.NewReader(field.Bytes()); keys.Len() > 0; {
			if key := keys.Bytes(); keys.Err() != nil || !yield(key) {
				return
			}
		}
	}
}
