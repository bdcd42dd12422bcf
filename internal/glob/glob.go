// Package glob matches keys with the patterns of Redis.
package glob

import "strings"

var escaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// Escape returns the pattern that matches only the text.
func Escape(text string) string { return escaper.Replace(text) }

// Match matches text as Redis does: * and ? match any bytes, slashes included,
// [a-c] and [^a-c] are classes, and \ escapes. It goes back only to the last star,
// so its time is at worst the product of the two lengths.
func Match(pattern, text []byte) bool { return match(pattern, text, ofValkey) }

// MatchRight is Match for the patterns of users' rights. In their classes a last dash stands for itself, and a range's ends may be escaped.
func MatchRight(pattern, text []byte) bool { return match(pattern, text, ofRights) }

// A dialect says how to read a class.
type dialect uint8

const (
	ofValkey dialect = iota
	ofRights
)

// firstRange may be one of a single byte.
func (d dialect) firstRange(class []byte) (from, to byte, length int) {
	if d == ofValkey {
		return valkeysRange(class)
	}
	return plainRange(class)
}

func valkeysRange(class []byte) (from, to byte, length int) {
	switch {
	case len(class) >= 2 && class[0] == '\\':
		return class[1], class[1], 2
	case len(class) >= 3 && class[1] == '-':
		return class[0], class[2], 3
	}
	return class[0], class[0], 1
}

func plainRange(class []byte) (from, to byte, length int) {
	from, rest := nextLiteral(class)
	if to = from; len(rest) >= 2 && rest[0] == '-' && rest[1] != ']' {
		to, rest = nextLiteral(rest[1:])
	}
	return from, to, len(class) - len(rest)
}

func match(pattern, text []byte, d dialect) bool {
	var afterStar, starText []byte
	starred := false
	for len(text) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			afterStar, starText, starred = pattern, text, true
		} else if rest, ok := matchByte(pattern, text[0], d); ok {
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
func matchByte(pattern []byte, c byte, d dialect) (rest []byte, ok bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], c, d)
	}
	want, rest := nextLiteral(pattern)
	return rest, c == want
}

func matchClass(class []byte, c byte, d dialect) (rest []byte, ok bool) {
	negated := len(class) > 0 && class[0] == '^'
	if negated {
		class = class[1:]
	}
	for len(class) > 0 && class[0] != ']' {
		from, to, length := d.firstRange(class)
		class = class[length:]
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
