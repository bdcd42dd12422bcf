package op

import (
	"encoding/binary"
	"errors"
	"slices"
)

// An error is a failure or a refusal. A failure is one that Redis gives too, such as a bad argument or the wrong
// type. It fails its step alone, and a script can catch it. Every other error is a refusal, and undoes the
// whole transaction or script, whose later steps would otherwise go on as they never would in Redis.

// failures has their texts. It is complete once all packages are initialized.
var failures = func() map[string]bool {
	texts := map[string]bool{}
	for _, f := range []Fault{NotInteger, NotFloat, Overflow, NotFinite, WrongType, HeldLease, NotLease} {
		texts[f.Error()] = true
	}
	return texts
}()

// NewFailure declares a failure. Only the initializer of a package's variable may call it.
func NewFailure(text string) error {
	failures[text] = true
	return errors.New(text)
}

// IsFailure reports whether an error has been declared one.
func IsFailure(err error) bool { return failures[err.Error()] }

// IsRefusal reports whether a command's reply is an error, and no failure.
func IsRefusal(reply []byte) bool {
	first, _, _ := NextToken(reply)
	return first.Kind == Error && !failures[string(first.Text)] && !IsMarked(reply)
}

// MarkFailure makes a failure of the reply that starts at from, if that is an error in a script's own words. The mark is a needless
// last byte of zero in the text's length. So it stays in a receipt, and every release reads the same error.
func MarkFailure(reply []byte, from int) []byte {
	if Kind(reply[from]) != Error {
		return reply
	}
	_, size := binary.Uvarint(reply[from+1:])
	reply[from+size] |= 0x80
	return slices.Insert(reply, from+size+1, 0)
}

// IsMarked reports whether a reply has the mark of MarkFailure.
func IsMarked(reply []byte) bool {
	_, size := binary.Uvarint(reply[1:])
	return Kind(reply[0]) == Error && size > 1 && reply[size] == 0
}
