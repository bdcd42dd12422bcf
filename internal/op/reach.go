package op

import (
	"slices"

	"github.com/regrid/regrid/internal/wire"
)

// WithReach lets the scripts of an encoded Eval or Multi use further keys, from release.V8 on. The reach is an acl.Reach.
// The operation then counts as one that HasKeys. It may change the slice in place, and leaves one alone that has no room.
func WithReach(encoded, reach []byte) []byte {
	const framing = 8
	command := Command(encoded)
	if code := Code(command[0]); code != Eval && code != Multi || len(reach) == 0 || len(command)+len(reach)+framing > MaxSize {
		return encoded
	}
	if !HasKeys(encoded) {
		encoded = slices.Insert(encoded, len(encoded)-len(command)+fixedSize, fieldKeys, 0)
	}
	return wire.AppendBytes(append(encoded, fieldMatch), reach)
}

// Reach returns what WithReach has given an operation, or nil.
func (o *Op) Reach() []byte {
	if o.Code != Eval && o.Code != Multi {
		return nil
	}
	return o.Match
}
