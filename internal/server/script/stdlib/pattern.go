package stdlib

import (
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/script/lua"
)

// matcher matches Lua's patterns by backtracking, and pays for each step, since a
// short pattern can take hours.
type matcher struct {
	*lua.Thread
	text, pattern string
	whole         span
	captures      []span
}

type span struct{ start, end int }

const (
	// The end of a capture that has none.
	stillOpen    = -1
	positionOnly = -2

	noMatch      = -1
	maxCaptures  = 32
	maxPattern   = 512
	bytesPerStep = 4
	// scannedPerStep is for searches and comparisons of plain bytes.
	scannedPerStep = 24
)

func newMatcher(t *lua.Thread) *matcher {
	return &matcher{Thread: t, text: t.TextArg(1), pattern: t.TextArg(2)}
}

// Errorf pays for leaving a match, which goes a level deeper for each item of the pattern.
func (m *matcher) Errorf(format string, args ...any) {
	m.Unwind(len(m.pattern))
	m.Thread.Errorf(format, args...)
}

func (m *matcher) anchored() bool { return strings.HasPrefix(m.pattern, "^") }

// resume returns where to look for the match after this one.
func (m *matcher) resume() int { return max(m.whole.end, m.whole.start+1) }

// search finds the first match that starts at or after from.
func (m *matcher) search(from int) bool {
	if len(m.pattern) > maxPattern {
		m.Abort("script has a pattern longer than %d bytes", maxPattern)
	}
	pattern, anchored := strings.CutPrefix(lua.BeforeZero(m.pattern), "^")
	for ; from <= len(m.text); from++ {
		m.captures = m.captures[:0]
		if end := m.match(from, pattern); end != noMatch {
			m.whole = span{from, end}
			return true
		}
		if anchored {
			break
		}
	}
	return false
}

// match returns the end of the pattern's match at the given place, or noMatch.
func (m *matcher) match(at int, pattern string) int {
	m.Spend(1)
	switch {
	case at == noMatch || pattern == "":
		return at
	case pattern == "$":
		return m.onlyIf(at == len(m.text), at)
	case strings.HasPrefix(pattern, "()"):
		return m.open(span{at, positionOnly}, pattern[2:])
	case pattern[0] == '(':
		return m.open(span{at, stillOpen}, pattern[1:])
	case pattern[0] == ')':
		return m.close(at, pattern[1:])
	case strings.HasPrefix(pattern, "%b"):
		if len(pattern) < 4 {
			m.Errorf("unbalanced pattern")
		}
		return m.match(m.balanced(at, pattern[2], pattern[3]), pattern[4:])
	case strings.HasPrefix(pattern, "%f"):
		if !strings.HasPrefix(pattern, "%f[") {
			m.Errorf("missing '[' after '%%f' in pattern")
		}
		set := m.class(pattern[2:])
		return m.match(m.onlyIf(!set.has(m.byteAt(at-1)) && set.has(m.byteAt(at)), at), pattern[2+len(set):])
	case len(pattern) > 1 && pattern[0] == '%' && pattern[1] >= '0' && pattern[1] <= '9':
		return m.match(m.again(at, int(pattern[1])-'1'), pattern[2:])
	}
	item := m.class(pattern)
	return m.repeat(at, item, pattern[len(item):])
}

func (*matcher) onlyIf(condition bool, end int) int {
	if condition {
		return end
	}
	return noMatch
}

// byteAt returns zero outside the text.
func (m *matcher) byteAt(at int) byte {
	if at < 0 || at >= len(m.text) {
		return 0
	}
	return m.text[at]
}

// repeat matches one class under the quantifier, if any, that rest starts with.
func (m *matcher) repeat(at int, item class, rest string) int {
	least, most, lazy := 1, 1, false
	if rest != "" && strings.IndexByte("?*+-", rest[0]) >= 0 {
		if rest[0] != '+' {
			least = 0
		}
		if rest[0] != '?' {
			most = len(m.text)
		}
		lazy, rest = rest[0] == '-', rest[1:]
	}
	count := 0
	for ; ; count++ {
		if lazy {
			if end := m.match(at+count, rest); end != noMatch {
				return end
			}
		}
		if count == most || at+count == len(m.text) || !item.has(m.text[at+count]) {
			break
		}
		if count%bytesPerStep == bytesPerStep-1 {
			m.Spend(1 + len(item)/bytesPerStep)
		}
	}
	for ; !lazy && count >= least; count-- {
		if end := m.match(at+count, rest); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (m *matcher) open(capture span, rest string) int {
	if len(m.captures) == maxCaptures {
		m.Errorf("too many captures")
	}
	m.captures = append(m.captures, capture)
	end := m.match(capture.start, rest)
	if end == noMatch {
		m.captures = m.captures[:len(m.captures)-1]
	}
	return end
}

func (m *matcher) close(at int, rest string) int {
	for i, capture := range slices.Backward(m.captures) {
		if capture.end == stillOpen {
			m.captures[i].end = at
			end := m.match(at, rest)
			if end == noMatch {
				m.captures[i].end = stillOpen
			}
			return end
		}
	}
	m.Errorf("invalid pattern capture")
	return noMatch
}

// again matches the text of an earlier capture.
func (m *matcher) again(at, n int) int {
	if n < 0 || n >= len(m.captures) || m.captures[n].end == stillOpen {
		m.Errorf("invalid capture index")
	}
	earlier := m.capture(n)
	m.Spend(len(earlier.Text()) / scannedPerStep)
	return m.onlyIf(earlier.Kind() == lua.KindString && strings.HasPrefix(m.text[at:], earlier.Text()), at+len(earlier.Text()))
}

func (m *matcher) balanced(at int, opener, closer byte) int {
	if at == len(m.text) || m.text[at] != opener {
		return noMatch
	}
	for depth := 1; at+1 < len(m.text); {
		m.Spend(1)
		at++
		switch m.text[at] {
		case closer:
			depth--
			if depth == 0 {
				return at + 1
			}
		case opener:
			depth++
		}
	}
	return noMatch
}

// class is the piece of a pattern that matches one byte: a literal, a dot, an
// escape such as %d, or a set in brackets.
type class string

// class returns the class that a pattern starts with.
func (m *matcher) class(pattern string) class {
	switch {
	case pattern == "%":
		m.Errorf("malformed pattern (ends with '%s')", "%")
	case pattern[0] == '%':
		return class(pattern[:2])
	case pattern[0] != '[':
		return class(pattern[:1])
	}
	first := 1 // a bracket in first place is a member
	if strings.HasPrefix(pattern, "[^") {
		first++
	}
	for i := first; i < len(pattern); i++ {
		if pattern[i] == '%' {
			i++
		} else if pattern[i] == ']' && i > first {
			m.Spend(i / (2 * bytesPerStep))
			return class(pattern[:i+1])
		}
	}
	m.Errorf("malformed pattern (missing ']')")
	return ""
}

func (c class) has(b byte) bool {
	switch {
	case len(c) == 1:
		return c[0] == '.' || c[0] == b
	case c[0] == '%':
		return escapeHas(c[1], b)
	}
	members, negated := strings.CutPrefix(string(c[1:len(c)-1]), "^")
	for found := false; members != ""; {
		switch {
		case members[0] == '%' && len(members) > 1:
			found, members = escapeHas(members[1], b), members[2:]
		case len(members) > 2 && members[1] == '-':
			found, members = members[0] <= b && b <= members[2], members[3:]
		default:
			found, members = members[0] == b, members[1:]
		}
		if found {
			return !negated
		}
	}
	return negated
}

// escapeRanges lists the first and last byte of each range of an escape.
var escapeRanges = [256]string{
	'a': "azAZ", 'c': "\x00\x1f\x7f\x7f", 'd': "09", 'l': "az", 'p': "!/:@[`{~",
	's': "\t\r  ", 'u': "AZ", 'w': "azAZ09", 'x': "09afAF", 'z': "\x00\x00",
}

// escapeHas takes a capital letter for the opposite of its class.
func escapeHas(letter, b byte) bool {
	const lowerCase = 'a' - 'A'
	ranges, negated := escapeRanges[letter|lowerCase], letter&lowerCase == 0
	if ranges == "" {
		return letter == b
	}
	for ; ranges != ""; ranges = ranges[2:] {
		if ranges[0] <= b && b <= ranges[1] {
			return !negated
		}
	}
	return negated
}
