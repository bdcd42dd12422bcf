// Package glob matches keys with the patterns of Redis.
package glob

import "strings"

var escaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// Escape returns the pattern that matches only the text.
func Escape(text string) string { return escaper.Replace(text) }

// Match matches text as Redis does: * and ? match any bytes, slashes included,
// [a-c] and [^a-c] are classes, and \ escapes. It goes back only to the last star,
// so its time is at worst the product of the two lengths.
func Match(pattern, text []byte) bool {
	var afterStar, starText []byte
	starred := false
	for len(text) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			afterStar, starText, starred = pattern, text, true
		} else if rest, ok := matchByte(pattern, text[0]); ok {
			pattern, text = rest, text[1:]
		} else if starred {
			starText = starText[1:]
			pattern, text = afterStar, starText
		} else {
			return false
		}
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern = pattern[1:]
	}
	return len(pattern) == 0
}

// CutLiteral returns the text with which every match starts, and the rest of the pattern.
func CutLiteral(pattern []byte) (start, rest []byte) {
	for len(pattern) > 0 && pattern[0] != '*' && pattern[0] != '?' && pattern[0] != '[' {
		var c byte
		c, pattern = nextLiteral(pattern)
		start = append(start, c)
	}
	return start, pattern
}

// matchByte matches c with the pattern's first element, and returns what follows it.
func matchByte(pattern []byte, c byte) (rest []byte, ok bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], c)
	}
	want, rest := nextLiteral(pattern)
	return rest, c == want
}

func matchClass(class []byte, c byte) (rest []byte, ok bool) {
	negated := len(class) > 0 && class[0] == '^'
	if negated {
		class = class[1:]
	}
	for len(class) > 0 && class[0] != ']' {
		var from, to byte
		from, class = nextLiteral(class)
		to = from
		if len(class) >= 2 && class[0] == '-' && class[1] != ']' {
			to, class = nextLiteral(class[1:])
		}
		ok = ok || min(from, to) <= c && c <= max(from, to)
	}
	return class[min(1, len(class)):], ok != negated
}

func nextLiteral(pattern []byte) (c byte, rest []byte) {
	if pattern[0] == '\\' && len(pattern) > 1 {
		return pattern[1], pattern[2:]
	}
	return pattern[0], pattern[1:]
}
