package lua

// This file compiles variables, and the fields and calls that may follow them.

func (p *parser) suffixed() expression {
	e := p.primary()
	for {
		switch p.token {
		case '.':
			p.next()
			e = p.indexed(e, constant(Key(p.name())))
		case '[':
			p.next()
			key := p.expression()
			p.expect(']')
			e = p.indexed(e, key)
		case ':':
			p.next()
			e = p.called(e, Key(p.name()))
		case '(', '{', tokenString:
			e = p.called(e, Nil)
		default:
			return e
		}
	}
}

func (p *parser) primary() expression {
	if p.token == tokenName {
		return p.variable(p.name())
	}
	line := p.line
	if !p.accept('(') {
		p.fail("unexpected symbol")
	}
	e := p.expression()
	p.expectClosing(')', '(', line)
	return single(e)
}

var globals = expression{eval: func(t *Thread) Value { return t.Globals.Value() }}

func (p *parser) variable(text string) expression {
	found, ok := p.resolve(p.scope, text)
	switch slot := found.index; {
	case !ok:
		e := p.indexed(globals, constant(Key(text)))
		e.name.class = "global"
		return e
	case found.local:
		return expression{form: formLocal, slot: slot, name: name{"local", text}}
	default:
		eval := func(t *Thread) Value { return *t.frames[t.depth].function.upvalues[slot].at }
		return expression{form: formUpvalue, slot: slot, name: name{"upvalue", text}, eval: eval}
	}
}

func (p *parser) indexed(container, key expression) expression {
	f := &field{p.operand(container), p.operand(key), site{line: p.lastLine, left: container.name}}
	e := p.derived(max(container.depth, key.depth), 1, func(t *Thread) Value {
		container, key := both(t, &f.container, &f.key)
		return t.index(container, key, &f.site)
	})
	e.form, e.field, e.name = formIndex, f, name{"field", "?"}
	if key.form == formConstant && key.constant.kind == KindString {
		e.name.text = key.constant.Text()
	}
	return e
}

type callSite struct {
	target evaluator
	// method is nil, unless the target is an object whose method is called.
	method Value
	args   pusher
	site
}

// prepare pushes the arguments, and returns the function and where they start.
func (c *callSite) prepare(t *Thread) (callee Value, base int) {
	callee, base = c.target(t), t.top
	if !c.method.IsNil() {
		t.Push(callee)
		callee = t.index(callee, c.method, &c.site)
	}
	c.args(t)
	t.at(&c.site)
	return callee, base
}

func (p *parser) called(target expression, method Value) expression {
	c := &callSite{target: p.evaluator(target), method: method, site: site{line: p.line, left: target.name, callee: target.name}}
	if !method.IsNil() {
		c.callee = name{"method", method.Text()}
		p.cost += 2
	}
	var depth int
	c.args, depth = p.arguments()
	e := p.derived(max(target.depth, depth), 0, func(t *Thread) Value { return t.callForOne(c.prepare(t)) })
	e.call, e.all = c, func(t *Thread) { t.call(c.prepare(t)) }
	return e
}

func (p *parser) arguments() (push pusher, depth int) {
	if p.token == '{' || p.token == tokenString {
		e := p.simple()
		eval := p.evaluator(e)
		return func(t *Thread) { t.Push(eval(t)) }, e.depth
	}
	line := p.line
	if p.token != '(' {
		p.fail("function arguments expected")
	}
	if line != p.lastLine {
		p.fail("ambiguous syntax (function call x new statement)")
	}
	p.next()
	if p.accept(')') {
		return func(*Thread) {}, 0
	}
	push, _, last := p.list()
	p.expectClosing(')', '(', line)
	return push, last.depth
}
