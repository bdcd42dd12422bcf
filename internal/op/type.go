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
	typeEnd
)

var typeNames = [typeEnd]string{"string", "hash", "set", "zset", "list"}

// String returns what TYPE answers.
func (t Type) String() string { return typeNames[t] }

// Valid reports whether there is such a type.
func (t Type) Valid() bool { return t < typeEnd }

// TypeNamed finds a type by its name, in any case. For an unknown name the result is not Valid.
func TypeNamed(name []byte) Type {
	return Type(slices.IndexFunc(typeNames[:], func(word string) bool { return Is(name, word) }))
}
