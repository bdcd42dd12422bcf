package op

import "fmt"

// This file has what both ends need to read a command's arguments, since the owner reads those of a Collect.

// Is reports whether arg is the given lower-case word, in any case.
func Is(arg []byte, word string) bool {
	if len(arg) != len(word) {
		return false
	}
	for i, c := range arg {
		if c >= 'A' && c <= 'Z' {
			c += 'a' - 'A'
		}
		if c != word[i] {
			return false
		}
	}
	return true
}

// IntArg is ParseInt with Redis's error.
func IntArg(arg []byte) (int64, error) {
	n, ok := ParseInt(arg)
	if !ok {
		return 0, NotInteger
	}
	return n, nil
}

// ErrArity returns Redis's error for a command with too many or too few arguments.
func ErrArity(name string) error {
	return fmt.Errorf("ERR wrong number of arguments for '%s' command", name)
}
