package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// This file has the string functions that take a pattern.

func searchStart(state *lua.LState, text string) int {
	return max(0, min(position(optInt(state, 3, 1), text)-1, len(text)))
}

func (e *Engine) stringFind(state *lua.LState) int {
	m := e.newMatcher()
	from := searchStart(state, m.text)
	if state.ToBool(4) || !strings.ContainsAny(m.pattern, "^$*+?.([%-") {
		at := strings.Index(m.text[from:], m.pattern)
		if at < 0 {
			return push(state, lua.LNil)
		}
		return push(state, lua.LNumber(from+at+1), lua.LNumber(from+at+len(m.pattern)))
	}
	if !m.search(from) {
		return push(state, lua.LNil)
	}
	count := push(state, lua.LNumber(m.whole.start+1), lua.LNumber(m.whole.end))
	if len(m.captures) > 0 {
		count += m.pushCaptures()
	}
	return count
}

func (e *Engine) stringMatch(state *lua.LState) int {
	m := e.newMatcher()
	if !m.search(searchStart(state, m.text)) {
		return push(state, lua.LNil)
	}
	return m.pushCaptures()
}

func (e *Engine) stringGmatch(state *lua.LState) int {
	m, from := e.newMatcher(), 0
	if m.anchored() { // to gmatch, a caret is an ordinary character
		e.allocate(len(m.pattern))
		m.pattern = "%" + m.pattern
	}
	return push(state, state.NewFunction(func(*lua.LState) int {
		if !m.search(from) {
			return 0
		}
		from = m.resume()
		return m.pushCaptures()
	}))
}

func (e *Engine) stringGsub(state *lua.LState) int {
	m, out := e.newMatcher(), builder{budget: &e.budget}
	state.CheckTypes(3, lua.LTString, lua.LTNumber, lua.LTTable, lua.LTFunction)
	replacement, limit := state.Get(3), optInt(state, 4, len(m.text)+1)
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
	return push(state, out.value(), lua.LNumber(count))
}

func (m *matcher) replace(out *builder, replacement lua.LValue) {
	if template, ok := asText(replacement); ok {
		m.expand(out, template)
		return
	}
	var value lua.LValue
	if replacement.Type() == lua.LTTable {
		value = m.state.GetTable(replacement, m.capture(0))
	} else {
		m.state.Push(replacement)
		m.state.Call(m.pushCaptures(), 1)
		value = m.state.Get(-1)
		m.state.Pop(1)
	}
	text, ok := asText(value)
	if lua.LVIsFalse(value) {
		text = m.text[m.whole.start:m.whole.end]
	} else if !ok {
		m.state.RaiseError("invalid replacement value (a %s)", value.Type())
	}
	out.add(text)
}

// expand adds a template in which %0 is the match and %1 to %9 are captures.
func (m *matcher) expand(out *builder, template string) {
	for {
		literal, rest, _ := strings.Cut(template, "%")
		if out.add(literal); rest == "" {
			return
		}
		text := rest[:1]
		if c := rest[0]; c == '0' {
			text = m.text[m.whole.start:m.whole.end]
		} else if c >= '1' && c <= '9' {
			text, _ = asText(m.capture(int(c - '1')))
		}
		out.add(text)
		template = rest[1:]
	}
}

// capture returns a capture by its number from 0. A pattern with none captures
// the whole match.
func (m *matcher) capture(n int) lua.LValue {
	c := m.whole
	if n < len(m.captures) {
		c = m.captures[n]
	} else if n > 0 {
		m.state.RaiseError("invalid capture index")
	}
	switch c.end {
	case stillOpen:
		m.state.RaiseError("unfinished capture")
	case positionOnly:
		return lua.LNumber(c.start + 1)
	}
	return lua.LString(m.text[c.start:c.end])
}

func (m *matcher) pushCaptures() int {
	count := max(len(m.captures), 1)
	for n := range count {
		m.state.Push(m.capture(n))
	}
	return count
}
