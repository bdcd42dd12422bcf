package lua

import "slices"

const (
	// MaxCompileSteps bounds the work of compiling, which is linear in the source.
	MaxCompileSteps = 200_000
	tokenSteps      = 6
	// MaxNesting bounds the depth of blocks and of operators.
	MaxNesting  = 200
	maxLocals   = 200
	maxUpvalues = 60
)

// Program is a compiled script. It never changes, so threads can share it.
type Program struct{ main Function }

// prototype is the code of a Lua function.
type prototype struct {
	body statement
	// slots is the most variables that are live at once.
	params, slots             int
	vararg, usesArg, usesDots bool
	// nesting is how deep its blocks and operators go. Each level is a few calls in Go.
	nesting  int
	captures []capture
}

// capture says where a new closure finds an upvalue: among its maker's variables, or
// its maker's own upvalues.
type capture struct {
	local bool
	index int
}

// scope is a function that is being compiled.
type scope struct {
	*prototype
	outer  *scope
	locals []local
	loops  int
	// base is the parser's depth at the function's start.
	base int
	// cost is the steps that the statement being compiled takes so far.
	cost int
	// zero is the function's first constant zero. It stands for both 0 and -0, as the
	// reference compiler keeps constants in a table.
	zero Value
}

type local struct {
	name     string
	captured bool
}

type parser struct {
	lexer
	*scope
	depth int
}

// Compile also returns the steps that it took, whether or not it fails.
func Compile(source string) (program *Program, steps int, err error) {
	p := &parser{lexer: lexer{source: source, line: 1, steps: len(source) / 4}, scope: &scope{prototype: &prototype{vararg: true}}}
	defer func() {
		switch raised := recover().(type) {
		case nil:
		case SyntaxError:
			steps, err = p.steps, raised
		case Abort:
			steps, err = p.steps, raised
		default:
			steps, err = p.steps, internalFault(raised)
		}
	}()
	p.declare("(arg)")
	p.next()
	p.body = p.statements()
	p.expect(tokenEOF)
	return &Program{Function{proto: p.prototype}}, p.steps, nil
}

func (p *parser) accept(t token) bool {
	if p.token != t {
		return false
	}
	p.next()
	return true
}

func (p *parser) expect(t token) {
	if !p.accept(t) {
		p.fail("'%s' expected", t)
	}
}

// expectClosing names the line of the opening word, if that is another.
func (p *parser) expectClosing(closing, opening token, line int) {
	if p.token != closing && line != p.line {
		p.fail("'%s' expected (to close '%s' at line %d)", closing, opening, line)
	}
	p.expect(closing)
}

func (p *parser) name() string {
	text := p.text
	p.expect(tokenName)
	return text
}

func (p *parser) descend() {
	p.depth++
	p.checkDepth(p.depth)
	p.noteNesting(0)
}

func (p *parser) ascend() { p.depth-- }

// noteNesting is for code that goes so much deeper than the parser is.
func (p *parser) noteNesting(below int) { p.nesting = max(p.nesting, p.depth-p.base+below) }

func (p *parser) checkDepth(depth int) {
	if depth > MaxNesting {
		p.fail("blocks or operators are nested more than %d deep", MaxNesting)
	}
}

// declare starts the scope of variables, and returns the slot of the first.
func (p *parser) declare(names ...string) int {
	first := len(p.locals)
	for _, name := range names {
		p.locals = append(p.locals, local{name: name})
	}
	if len(p.locals) > maxLocals {
		p.fail("function has more than %d local variables", maxLocals)
	}
	p.slots = max(p.slots, len(p.locals))
	return first
}

// resolve finds a name among a function's variables, or those of the functions around it.
func (p *parser) resolve(s *scope, name string) (found capture, ok bool) {
	p.spend(len(s.locals) / 16)
	for slot, variable := range slices.Backward(s.locals) {
		if variable.name == name {
			s.usesArg = s.usesArg || s.vararg && slot == s.params
			return capture{local: true, index: slot}, true
		}
	}
	if s.outer == nil {
		return capture{}, false
	}
	p.spend(1)
	outer, ok := p.resolve(s.outer, name)
	if !ok {
		return capture{}, false
	}
	if outer.local {
		s.outer.locals[outer.index].captured = true
	}
	if !slices.Contains(s.captures, outer) {
		s.captures = append(s.captures, outer)
	}
	if len(s.captures) > maxUpvalues {
		p.fail("function has more than %d upvalues", maxUpvalues)
	}
	return capture{index: slices.Index(s.captures, outer)}, true
}

// function compiles what follows a function's name.
func (p *parser) function(isMethod bool, line int) expression {
	proto := &prototype{}
	p.scope = &scope{prototype: proto, outer: p.scope, base: p.depth}
	if isMethod {
		p.declare("self")
	}
	p.expect('(')
	for more := p.token != ')'; more; more = !proto.vararg && p.accept(',') {
		proto.vararg = p.accept(tokenDots)
		if !proto.vararg {
			p.declare(p.name())
		}
	}
	p.expect(')')
	proto.params = len(p.locals)
	if proto.vararg {
		p.declare("arg")
	}
	proto.body = p.statements()
	p.expectClosing(tokenEnd, tokenFunction, line)
	p.scope = p.outer
	p.cost += 3 + len(proto.captures)/2
	return expression{eval: func(t *Thread) Value { return t.newClosure(proto) }}
}

func (t *Thread) newClosure(proto *prototype) Value {
	t.hold(functionBytes + len(proto.captures)*upvalueBytes)
	t.objects++
	f := &Function{proto: proto, upvalues: make([]*upvalue, len(proto.captures)), id: t.objects}
	for i, c := range proto.captures {
		if c.local {
			f.upvalues[i] = t.capture(t.base + c.index)
		} else {
			f.upvalues[i] = t.frames[t.depth].function.upvalues[c.index]
		}
	}
	return f.value()
}
