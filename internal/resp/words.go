package resp

import "strings"

// Is reports whether a word is one of the names, in any case.
func Is(word string, names ...string) bool {
	for _, name := range names {
		if len(name) == len(word) && strings.EqualFold(name, word) {
			return true
		}
	}
	return false
}
