package op

import "slices"

// Type is what a register holds. Heads store these numbers.
type Type uint8

// The types. A counter and a lease are strings.
const (
	String Type = iota
	Hash
	PlainSet
	SortedSet
	List
	// Channel needs release.V8. It is stored as a List is, but no command can name it.
	Channel
	typeEnd
)

var typeNames = [typeEnd]string{"string", "hash", "set", "zset", "list", "channel"}

// String returns what TYPE answers.
func (t Type) String() string { return typeNames[t] }

// Valid reports whether a key can be given such a type, and Known whether a head can have it.
func (t Type) Valid() bool { return t < Channel }
func (t Type) Known() bool { return t < typeEnd }

// TypeNamed finds a type by its name, in any case. For an unknown name the result is not Valid.
func TypeNamed(name []byte) Type {
	return Type(slices.IndexFunc(typeNames[:], func(word string) bool { return Is(name, word) }))
}
