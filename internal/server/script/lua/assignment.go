package lua

import "slices"

// target is the left side of an assignment.
type target struct {
	form  form
	slot  int
	field *field
}

func (p *parser) target(e expression) target {
	if e.enclosed || e.form < formLocal {
		p.fail("syntax error")
	}
	return target{e.form, e.slot, e.field}
}

// start evaluates a field's table and key, which comes before the right side.
func (to *target) start(t *Thread) (container, key Value) {
	if to.form != formIndex {
		return Nil, Nil
	}
	return to.field.container.start(t), to.field.key.start(t)
}

func (to *target) store(t *Thread, container, key, value Value) {
	switch f := to.field; to.form {
	case formLocal:
		t.stack[t.base+to.slot] = value
	case formUpvalue:
		*t.frames[t.depth].function.upvalues[to.slot].at = value
	default:
		t.assign(f.container.finish(t, container), f.key.finish(t, key), value, &f.site)
	}
}

func (to target) assigned(eval evaluator, line int) statement {
	switch to.form {
	case formLocal:
		return setLocal(to.slot, eval)
	case formIndex:
		to.field.line = line
	}
	return func(t *Thread) flow {
		container, key := to.start(t)
		to.store(t, container, key, eval(t))
		return wentOn
	}
}

func (p *parser) functionStatement(line int) statement {
	e, isMethod := p.variable(p.name()), false
	for !isMethod && (p.token == '.' || p.token == ':') {
		isMethod = p.token == ':'
		p.next()
		e = p.indexed(e, constant(Key(p.name())))
	}
	return p.target(e).assigned(p.function(isMethod, line).eval, line)
}

func (p *parser) assignment(first expression) statement {
	targets := []target{p.target(first)}
	for p.accept(',') {
		p.checkDepth(len(targets))
		e := p.suffixed()
		p.readEarly(targets, e)
		targets = append(targets, p.target(e))
	}
	p.expect('=')
	push, count, last := p.list()
	if len(targets) == 1 && count == 1 {
		return targets[0].assigned(p.evaluator(last), p.lastLine)
	}
	for _, to := range targets {
		p.cost++
		if to.form == formIndex {
			to.field.line = p.lastLine
		}
	}
	return func(t *Thread) flow {
		base := t.top
		for i := range targets {
			t.Return(targets[i].start(t))
		}
		values := t.top
		push(t)
		t.setTop(values + len(targets))
		for i, to := range slices.Backward(targets) {
			to.store(t, t.stack[base+2*i], t.stack[base+2*i+1], t.stack[values+i])
		}
		t.top = base
		return wentOn
	}
}

// readEarly makes earlier targets use the value that a variable has before it is assigned.
func (p *parser) readEarly(earlier []target, variable expression) {
	p.spend(len(earlier) / 8)
	for _, to := range earlier {
		if to.form != formIndex || variable.form != formLocal {
			continue
		}
		for _, o := range []*operand{&to.field.container, &to.field.key} {
			if o.eval == nil && o.slot == variable.slot {
				o.eval = p.evaluator(variable)
			}
		}
	}
}
