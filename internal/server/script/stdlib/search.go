package stdlib

import (
	"strings"

	"github.com/regrid/regrid/internal/server/script/lua"
)

// This file has the string functions that take a pattern.

func searchStart(t *lua.Thread, text string) int {
	return max(0, min(position(t.OptionalLong(3, 1), text)-1, len(text)))
}

func (m *matcher) hasAny(special string) bool {
	m.Spend(len(m.pattern) / 16)
	return strings.ContainsAny(lua.BeforeZero(m.pattern), special)
}

func stringFind(t *lua.Thread) int {
	m := newMatcher(t)
	from := searchStart(t, m.text)
	if t.Arg(4).Truthy() || !m.hasAny("^$*+?.([%-") {
		at := m.findPlain(from)
		if at == noMatch {
			return t.Return(lua.Nil)
		}
		return t.Return(lua.Int(at+1), lua.Int(at+len(m.pattern)))
	}
	if !m.search(from) {
		return t.Return(lua.Nil)
	}
	count := t.Return(lua.Int(m.whole.start+1), lua.Int(m.whole.end))
	if len(m.captures) > 0 {
		count += m.pushCaptures()
	}
	return count
}

// findPlain returns where the pattern's bytes first occur. It gives the library only their
// start to look for, since a search for many can take quadratic time.
func (m *matcher) findPlain(from int) int {
	const startBytes = 32
	start := m.pattern[:min(len(m.pattern), startBytes)]
	for ; from+len(m.pattern) <= len(m.text); from++ {
		passed := strings.Index(m.text[from:], start)
		if passed < 0 {
			m.Spend((len(m.text) - from) / scannedPerStep)
			break
		}
		from += passed
		m.Spend(1 + passed/scannedPerStep + len(m.pattern)/lua.ComparedPerStep)
		if strings.HasPrefix(m.text[from:], m.pattern) {
			return from
		}
	}
	return noMatch
}

func stringMatch(t *lua.Thread) int {
	m := newMatcher(t)
	if !m.search(searchStart(t, m.text)) {
		return t.Return(lua.Nil)
	}
	return m.pushCaptures()
}

func stringGmatch(t *lua.Thread) int {
	m, from := newMatcher(t), 0
	if m.anchored() { // to gmatch, a caret is an ordinary character
		t.Allocate(len(m.pattern))
		m.pattern = "%" + m.pattern
	}
	return t.Return(t.NewNative(func(*lua.Thread) int {
		if !m.search(from) {
			return 0
		}
		from = m.resume()
		return m.pushCaptures()
	}))
}

func stringGsub(t *lua.Thread) int {
	m, out := newMatcher(t), builder{thread: t}
	replacement, limit := t.Arg(3), t.OptionalInt(4, len(m.text)+1)
	if kind := replacement.Kind(); kind < lua.KindNumber || kind > lua.KindFunction {
		t.ArgError(3, "string/function/table expected")
	}
	if m.anchored() {
		limit = min(limit, 1)
	}
	count, copied := 0, 0
	for from := 0; count < limit && m.search(from); from = m.resume() {
		out.add(m.text[copied:m.whole.start])
		m.replace(&out, replacement)
		count, copied = count+1, m.whole.end
	}
	out.add(m.text[copied:])
	return t.Return(out.value(), lua.Int(count))
}

func (m *matcher) replace(out *builder, replacement lua.Value) {
	if template, ok := m.ToText(replacement); ok {
		m.expand(out, template)
		return
	}
	var value lua.Value
	if replacement.Table() != nil {
		value = m.Index(replacement, m.capture(0))
	} else {
		base := m.Top()
		m.pushCaptures()
		value = m.CallFrom(replacement, base)
	}
	text, ok := m.ToText(value)
	if !value.Truthy() {
		text = m.text[m.whole.start:m.whole.end]
	} else if !ok {
		m.Errorf("invalid replacement value (a %s)", value.Kind())
	}
	out.add(text)
}

// expand adds a template in which %0 is the match and %1 to %9 are captures.
func (m *matcher) expand(out *builder, template string) {
	for {
		literal, rest, found := strings.Cut(template, "%")
		out.add(literal)
		if !found {
			return
		}
		if rest == "" {
			rest = "\x00" // C reads on into the string's terminator
		}
		text := rest[:1]
		if c := rest[0]; c == '0' {
			text = m.text[m.whole.start:m.whole.end]
		} else if c >= '1' && c <= '9' {
			text, _ = m.ToText(m.capture(int(c - '1')))
		}
		out.add(text)
		template = rest[1:]
	}
}

// capture returns a capture by its number from 0. A pattern with none captures
// the whole match.
func (m *matcher) capture(n int) lua.Value {
	c := m.whole
	if n < len(m.captures) {
		c = m.captures[n]
	} else if n > 0 {
		m.Errorf("invalid capture index")
	}
	switch c.end {
	case stillOpen:
		m.Errorf("unfinished capture")
	case positionOnly:
		return lua.Int(c.start + 1)
	}
	return lua.String(m.text[c.start:c.end])
}

func (m *matcher) pushCaptures() int {
	count := max(len(m.captures), 1)
	for n := range count {
		m.Push(m.capture(n))
	}
	return count
}
