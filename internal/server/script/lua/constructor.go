package lua

import "math/bits"

// itemsPerStore is how many items of a list wait on the stack before they are stored.
// It decides which value wins when a constructor also names an item's index.
const itemsPerStore = 50

// constructor is the code between braces.
type constructor struct {
	entries []entry
	// rest gives the items of a final call or "...".
	rest         pusher
	length, keys int
}

// entry is a field if it has a site, and otherwise the list's next item.
type entry struct {
	key   operand
	value evaluator
	site  *site
}

func (p *parser) constructor() expression {
	c, line, depth := &constructor{}, p.line, 0
	p.expect('{')
	for more := p.token != '}'; more; more = (p.accept(',') || p.accept(';')) && p.token != '}' {
		var e entry
		key, isField := p.entryKey()
		if isField {
			e.key = p.operand(key)
		}
		value := p.expression()
		e.value, c.rest = p.evaluator(value), nil
		if isField {
			e.site = &site{line: p.lastLine}
			c.keys++
		} else {
			c.rest = value.all
			c.length++
		}
		c.entries, depth = append(c.entries, e), max(depth, key.depth, value.depth)
	}
	p.expectClosing('}', '{', line)
	if c.rest != nil {
		c.entries, c.length = c.entries[:len(c.entries)-1], c.length-1
	}
	steps := c.length/2 + c.keys
	c.length, c.keys = roundSize(c.length), roundSize(c.keys)
	return p.derived(depth, steps, c.build)
}

func (p *parser) entryKey() (key expression, ok bool) {
	switch {
	case p.accept('['):
		key = p.expression()
		p.expect(']')
	case p.token == tokenName && p.following() == '=':
		key = constant(Key(p.name()))
	default:
		return key, false
	}
	p.expect('=')
	return key, true
}

func (p *parser) following() token {
	ahead := p.lexer
	ahead.next()
	p.steps, p.peeked = ahead.steps, true
	return ahead.token
}

// roundSize rounds up to four significant bits, as the reference compiler must.
func roundSize(n int) int {
	shift := max(bits.Len(uint(n))-4, 0)
	return (n + 1<<shift - 1) >> shift << shift
}

func (c *constructor) build(t *Thread) Value {
	table, base, stored := t.NewTable(c.length, c.keys), t.top, 0
	for i := range c.entries {
		e := &c.entries[i]
		if e.site != nil {
			key := e.key.start(t)
			value := e.value(t)
			t.at(e.site)
			*t.cell(table, e.key.finish(t, key)) = value
			continue
		}
		t.Push(e.value(t))
		if t.top-base == itemsPerStore {
			stored = t.storeItems(table, stored, base)
		}
	}
	if c.rest != nil {
		c.rest(t)
	}
	t.storeItems(table, stored, base)
	return table.Value()
}

// storeItems moves the stack from base on into a list, and returns its new length.
func (t *Thread) storeItems(table *Table, stored, base int) int {
	items := t.stack[base:t.top]
	if len(items) == 0 {
		return stored
	}
	length := stored + len(items)
	if length > len(table.array) {
		t.resize(table, length, len(table.nodes))
	}
	copy(table.array[stored:], items)
	t.top = base
	return length
}
