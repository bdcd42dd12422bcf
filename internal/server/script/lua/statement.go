package lua

import "slices"

// flow is how a statement ended.
type flow uint8

const (
	wentOn flow = iota
	broke
	returned
	tailCalled
)

type statement func(*Thread) flow

func (p *parser) atBlockEnd() bool {
	return p.token == tokenElse || p.token == tokenElseif || p.token == tokenEnd || p.token == tokenUntil || p.token == tokenEOF
}

// statements compiles up to the end of a block, and leaves its variables in scope.
// Each statement pays for all of its own operators before it runs.
func (p *parser) statements() statement {
	type priced struct {
		run   statement
		steps int
	}
	p.descend()
	defer p.ascend()
	var list []priced
	outerCost := p.cost
	for isLast := false; !isLast && !p.atBlockEnd(); p.accept(';') {
		isLast, p.cost = p.token == tokenReturn || p.token == tokenBreak, 1
		run := p.statement()
		list = append(list, priced{run, p.cost})
	}
	p.cost = outerCost
	return func(t *Thread) flow {
		for _, s := range list {
			t.Spend(s.steps)
			if how := s.run(t); how != wentOn {
				return how
			}
		}
		return wentOn
	}
}

// block compiles statements that start with the given variables.
func (p *parser) block(names ...string) statement {
	first := p.declare(names...)
	return p.endScope(first, p.statements())
}

// endScope makes the variables from a slot on end with body.
func (p *parser) endScope(first int, body statement) statement {
	captured := slices.ContainsFunc(p.locals[first:], func(l local) bool { return l.captured })
	p.locals = p.locals[:first]
	if !captured {
		return body
	}
	return func(t *Thread) flow {
		how := body(t)
		t.closeFrom(t.base + first)
		return how
	}
}

func (p *parser) statement() statement {
	line := p.line
	switch {
	case p.accept(tokenIf):
		return p.ifStatement(line)
	case p.accept(tokenWhile):
		return p.whileLoop(line)
	case p.accept(tokenFor):
		return p.forLoop(line)
	case p.accept(tokenRepeat):
		return p.repeatLoop(line)
	case p.accept(tokenDo):
		body := p.block()
		p.expectClosing(tokenEnd, tokenDo, line)
		return body
	case p.accept(tokenFunction):
		return p.functionStatement(line)
	case p.accept(tokenLocal):
		return p.localStatement()
	case p.accept(tokenReturn):
		return p.returnStatement()
	case p.accept(tokenBreak):
		if p.loops == 0 {
			p.fail("no loop to break")
		}
		return func(*Thread) flow { return broke }
	}
	e := p.suffixed()
	if e.call == nil {
		return p.assignment(e)
	}
	call := e.eval
	return func(t *Thread) flow {
		call(t)
		return wentOn
	}
}

// condition compiles an expression that pays for itself each time.
func (p *parser) condition() func(*Thread) bool {
	outerCost := p.cost
	p.cost = 1
	e := p.expression()
	eval, steps := e.tested(), p.cost
	p.cost = outerCost
	return func(t *Thread) bool {
		t.Spend(steps)
		return eval(t).Truthy()
	}
}

func (p *parser) ifStatement(line int) statement {
	type branch struct {
		test func(*Thread) bool
		body statement
	}
	var branches []branch
	for more := true; more; more = p.accept(tokenElseif) {
		test := p.condition()
		p.expect(tokenThen)
		branches = append(branches, branch{test, p.block()})
	}
	if p.accept(tokenElse) {
		branches = append(branches, branch{nil, p.block()})
	}
	p.expectClosing(tokenEnd, tokenIf, line)
	return func(t *Thread) flow {
		for _, b := range branches {
			if b.test == nil || b.test(t) {
				return b.body(t)
			}
		}
		return wentOn
	}
}

func (p *parser) localStatement() statement {
	if p.accept(tokenFunction) {
		slot := p.declare(p.name())
		return setLocal(slot, p.function(false, p.line).eval)
	}
	names := p.names(p.name())
	push, count, last := pusher(func(*Thread) {}), 0, expression{}
	if p.accept('=') {
		push, count, last = p.list()
	}
	first := p.declare(names...)
	if len(names) == 1 && count == 1 {
		return setLocal(first, p.evaluator(last))
	}
	p.cost += len(names) / 2
	return func(t *Thread) flow {
		base := t.top
		push(t)
		t.popInto(first, len(names), base)
		return wentOn
	}
}

// popInto moves the stack from base on into so many variables.
func (t *Thread) popInto(first, count, base int) {
	t.setTop(base + count)
	copy(t.stack[t.base+first:], t.stack[base:t.top])
	t.top = base
}

func (p *parser) names(first string) []string {
	names := []string{first}
	for p.accept(',') {
		names = append(names, p.name())
	}
	return names
}

func setLocal(slot int, eval evaluator) statement {
	return func(t *Thread) flow {
		v := eval(t)
		t.stack[t.base+slot] = v
		return wentOn
	}
}

func (p *parser) returnStatement() statement {
	push, count, last := pusher(func(*Thread) {}), 0, expression{}
	if !p.atBlockEnd() && p.token != ';' {
		push, count, last = p.list()
	}
	if count == 1 && last.call != nil {
		return last.call.asTail
	}
	return func(t *Thread) flow {
		base := t.top
		push(t)
		t.results = base
		return returned
	}
}

// asTail lets a Lua function take the place of the running one.
func (c *callSite) asTail(t *Thread) flow {
	callee, base := c.prepare(t)
	if callee.kind != KindFunction {
		callee = t.callHandler(callee, base).value()
	}
	if callee.function().native == nil {
		t.tail, t.results = callee, base
		return tailCalled
	}
	t.call(callee, base)
	t.results = base
	return returned
}
