package lua

// leaving returns how a loop ends whose body ended so.
func leaving(how flow) flow {
	if how == broke {
		return wentOn
	}
	return how
}

func (p *parser) loopBody(opening token, line int, names ...string) statement {
	p.expect(tokenDo)
	p.loops++
	body := p.block(names...)
	p.loops--
	p.expectClosing(tokenEnd, opening, line)
	return body
}

func (p *parser) whileLoop(line int) statement {
	test := p.condition()
	body := p.loopBody(tokenWhile, line)
	return func(t *Thread) flow {
		for test(t) {
			if how := body(t); how != wentOn {
				return leaving(how)
			}
		}
		return wentOn
	}
}

func (p *parser) repeatLoop(line int) statement {
	first := len(p.locals)
	p.loops++
	body := p.statements()
	p.loops--
	p.expectClosing(tokenUntil, tokenRepeat, line)
	done := p.condition() // it sees the body's variables
	round := p.endScope(first, func(t *Thread) flow {
		how := body(t)
		if how == wentOn && done(t) {
			return broke
		}
		return how
	})
	return func(t *Thread) flow {
		for {
			if how := round(t); how != wentOn {
				return leaving(how)
			}
		}
	}
}

func (p *parser) forLoop(line int) statement {
	first := p.name()
	if p.accept('=') {
		return p.numericFor(first, line)
	}
	if p.token != ',' && p.token != tokenIn {
		p.fail("'=' or 'in' expected")
	}
	return p.genericFor(p.names(first), line)
}

func (p *parser) numericFor(variable string, line int) statement {
	from := p.evaluator(p.expression())
	p.expect(',')
	to, by := p.evaluator(p.expression()), p.evaluator(constant(Int(1)))
	if p.accept(',') {
		by = p.evaluator(p.expression())
	}
	slot, at := len(p.locals), &site{line: p.line}
	body := p.loopBody(tokenFor, line, variable)
	return func(t *Thread) flow {
		a, b, c := from(t), to(t), by(t)
		t.at(at)
		index, limit, step := t.bound(a, "initial value"), t.bound(b, "limit"), t.bound(c, "step")
		// Going back a step first rounds as the reference interpreter does.
		for index = index - step + step; step > 0 && index <= limit || !(step > 0) && limit <= index; index += step {
			t.Spend(1)
			t.stack[t.base+slot] = Number(index)
			if how := body(t); how != wentOn {
				return leaving(how)
			}
		}
		return wentOn
	}
}

func (t *Thread) bound(v Value, what string) float64 {
	number, ok := t.ToNumber(v)
	if !ok {
		t.fail("'for' %s must be a number", what)
	}
	return number
}

func (p *parser) genericFor(names []string, line int) statement {
	p.expect(tokenIn)
	at := &site{line: p.line}
	push, _, _ := p.list()
	first := len(p.locals)
	body := p.loopBody(tokenFor, line, names...)
	return func(t *Thread) flow {
		base := t.top
		push(t)
		t.setTop(base + 3)
		generator, state, control := t.stack[base], t.stack[base+1], t.stack[base+2]
		for t.top = base; ; {
			t.Spend(1 + len(names)/4)
			t.at(at)
			t.Return(state, control)
			t.indirect++
			t.call(generator, base)
			t.indirect--
			t.popInto(first, len(names), base)
			control = t.stack[t.base+first]
			if control.IsNil() {
				return wentOn
			}
			if how := body(t); how != wentOn {
				return leaving(how)
			}
		}
	}
}
