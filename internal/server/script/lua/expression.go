package lua

import "math"

// evaluator computes an expression's one value.
type evaluator func(*Thread) Value

// pusher pushes any number of values.
type pusher func(*Thread)

// form is what the compiler may make of an expression, besides its value.
type form uint8

const (
	formOther form = iota
	formConstant
	formLocal
	formUpvalue
	formIndex
)

type expression struct {
	form form
	// enclosed marks an expression in parentheses, which cannot be assigned to.
	enclosed bool
	depth    int
	name     name
	// eval is nil for a constant or a local; see parser.evaluator.
	eval evaluator
	// all pushes every value of a call or of "...".
	all      pusher
	call     *callSite
	constant Value
	// slot is that of a local or an upvalue.
	slot  int
	field *field
	// last is the constant that ends a series of "and" and "or". It is pooled only once
	// the series is used for more than its truth.
	last *Value
}

// field is an indexed table. A global variable is one too.
type field struct {
	container, key operand
	site
}

// operand is read in two moves. The reference interpreter uses a local variable in
// place, so an operator sees what its later operands have assigned to that variable.
type operand struct {
	// eval is nil for a local.
	eval evaluator
	slot int
}

func (o *operand) start(t *Thread) Value {
	if o.eval == nil {
		return Nil
	}
	return o.eval(t)
}

func (o *operand) finish(t *Thread, started Value) Value {
	if o.eval == nil {
		return t.stack[t.base+o.slot]
	}
	return started
}

func (p *parser) operand(e expression) operand {
	if e.form == formLocal {
		return operand{slot: e.slot}
	}
	return operand{eval: p.evaluator(e)}
}

func both(t *Thread, left, right *operand) (Value, Value) {
	a, b := left.start(t), right.start(t)
	return left.finish(t, a), right.finish(t, b)
}

func constant(v Value) expression { return expression{form: formConstant, constant: v} }

func (e *expression) isNumeral() bool { return e.form == formConstant && e.constant.kind == KindNumber }

// evaluator returns the code of an expression whose value is used.
func (p *parser) evaluator(e expression) evaluator {
	p.pool(&e)
	return e.tested()
}

// tested returns the code of an expression of which only the truth counts.
func (e *expression) tested() evaluator {
	switch e.form {
	case formConstant:
		v := e.constant
		return func(*Thread) Value { return v }
	case formLocal:
		slot := e.slot
		return func(t *Thread) Value { return t.stack[t.base+slot] }
	}
	return e.eval
}

// pool replaces a constant zero, if the expression ends in one, by the function's first.
func (p *parser) pool(e *expression) {
	v := e.last
	if e.form == formConstant {
		v = &e.constant
	}
	if v == nil || v.kind != KindNumber || v.Float() != 0 {
		return
	}
	if p.zero.IsNil() {
		p.zero = *v
	}
	*v = p.zero
}

// derived returns the expression of an operator, which takes that many steps.
func (p *parser) derived(operandDepth, steps int, eval evaluator) expression {
	p.checkDepth(operandDepth + 1)
	p.noteNesting(operandDepth + 1)
	p.cost += steps
	return expression{depth: operandDepth + 1, eval: eval}
}

// single makes an expression a plain value.
func single(e expression) expression {
	e.enclosed, e.all, e.call = true, nil, nil
	return e
}

// priorities has how tightly each binary operator binds to its left and to its right.
var priorities = [tokenCount][2]int{
	tokenOr: {1, 1}, tokenAnd: {2, 2},
	'<': {3, 3}, '>': {3, 3}, tokenAtMost: {3, 3}, tokenAtLeast: {3, 3}, tokenEqual: {3, 3}, tokenUnequal: {3, 3},
	tokenConcat: {5, 4}, '+': {6, 6}, '-': {6, 6}, '*': {7, 7}, '/': {7, 7}, '%': {7, 7}, '^': {10, 9},
}

const unaryPriority = 8

func (p *parser) expression() expression { return p.bindingAbove(0) }

func (p *parser) bindingAbove(limit int) expression {
	p.descend()
	defer p.ascend()
	var e expression
	if op := p.token; op == tokenNot || op == '-' || op == '#' {
		p.next()
		e = p.unary(op, p.bindingAbove(unaryPriority))
	} else {
		e = p.simple()
	}
	for op := p.token; priorities[op][0] > limit; op = p.token {
		p.next()
		if mayFold := arithmetics[op] != nil && e.isNumeral(); !mayFold && op != tokenAnd {
			p.pool(&e)
		}
		e = p.binary(op, e, p.bindingAbove(priorities[op][1]))
	}
	return e
}

func (p *parser) simple() expression {
	var e expression
	switch p.token {
	case tokenNumber:
		e = constant(Number(p.number))
	case tokenString:
		e = constant(Key(p.text))
	case tokenNil:
		e = constant(Nil)
	case tokenTrue, tokenFalse:
		e = constant(Bool(p.token == tokenTrue))
	case tokenDots:
		e = p.dots()
	case '{':
		return p.constructor()
	case tokenFunction:
		p.next()
		return p.function(false, p.line)
	default:
		return p.suffixed()
	}
	p.next()
	return e
}

func (p *parser) dots() expression {
	if !p.vararg {
		p.fail("cannot use '...' outside a vararg function")
	}
	p.usesDots = true
	return expression{
		eval: func(t *Thread) Value {
			if varargs := t.frames[t.depth].varargs; len(varargs) > 0 {
				return varargs[0]
			}
			return Nil
		},
		all: func(t *Thread) { t.Spend(t.Return(t.frames[t.depth].varargs...) / 4) },
	}
}

func (p *parser) unary(op token, e expression) expression {
	switch {
	case op == '-' && e.isNumeral():
		return constant(Number(-e.constant.Float()))
	case op == tokenNot && e.form == formConstant:
		return constant(Bool(!e.constant.Truthy()))
	case op == tokenNot:
		eval := e.tested()
		return p.derived(e.depth, 1, func(t *Thread) Value { return Bool(!eval(t).Truthy()) })
	}
	eval, at := p.evaluator(e), &site{line: p.lastLine, left: e.name}
	if op == '#' {
		return p.derived(e.depth, 1, func(t *Thread) Value { return t.length(eval(t), at) })
	}
	return p.derived(e.depth, 1, func(t *Thread) Value {
		v := eval(t)
		return t.calculate(negation, v, v, at)
	})
}

func (p *parser) binary(op token, left, right expression) expression {
	if op == tokenAnd || op == tokenOr {
		return p.logical(op == tokenAnd, left, right)
	}
	depth := max(left.depth, right.depth)
	if calculation := arithmetics[op]; calculation != nil && left.isNumeral() && right.isNumeral() {
		p.spend(calculation.steps)
		divisor := right.constant.Float()
		result := calculation.apply(left.constant.Float(), divisor)
		if !math.IsNaN(result) && (divisor != 0 || op != '/') {
			return constant(Number(result))
		}
	}
	at := &site{line: p.lastLine, left: left.name, right: right.name}
	if op == tokenConcat {
		a, b := p.evaluator(left), p.evaluator(right)
		return p.derived(depth, 2, func(t *Thread) Value { return t.concat(a(t), b(t), at) })
	}
	second := p.operand(right)
	first := p.operand(left)
	if calculation := arithmetics[op]; calculation != nil {
		return p.derived(depth, calculation.steps, calculator(calculation, first, second, at))
	}
	return p.derived(depth, 1, comparer(op, first, second, at))
}

func (p *parser) logical(isAnd bool, left, right expression) expression {
	if left.form == formConstant && left.constant.Truthy() == isAnd {
		return single(right)
	}
	a, b, last := left.tested(), right.tested(), right.last
	if right.form == formConstant {
		last = new(right.constant)
		b = func(*Thread) Value { return *last }
	}
	e := p.derived(max(left.depth, right.depth), 1, func(t *Thread) Value {
		if v := a(t); v.Truthy() != isAnd {
			return v
		}
		return b(t)
	})
	e.last = last
	return e
}

func calculator(op *arithmetic, left, right operand, at *site) evaluator {
	return func(t *Thread) Value {
		a, b := both(t, &left, &right)
		if a.kind == KindNumber && b.kind == KindNumber {
			return Number(op.apply(a.Float(), b.Float()))
		}
		return t.calculate(op, a, b, at)
	}
}

func comparer(op token, left, right operand, at *site) evaluator {
	if op == tokenEqual || op == tokenUnequal {
		return func(t *Thread) Value {
			a, b := both(t, &left, &right)
			return Bool(t.equal(a, b, at) == (op == tokenEqual))
		}
	}
	swapped, strict := op == '>' || op == tokenAtLeast, op == '<' || op == '>'
	return func(t *Thread) Value {
		a, b := both(t, &left, &right)
		if swapped {
			a, b = b, a
		}
		t.at(at)
		if strict {
			return Bool(t.Less(a, b))
		}
		return Bool(t.atMost(a, b))
	}
}

// list compiles expressions between commas. Only the last can give several values.
func (p *parser) list() (push pusher, count int, last expression) {
	var evals []evaluator
	depth := 0
	for last = p.expression(); p.accept(','); last = p.expression() {
		evals, depth = append(evals, p.evaluator(last)), max(depth, last.depth)
	}
	count, last.depth = len(evals)+1, max(depth, last.depth)
	p.cost += count / 2
	all := last.all
	if all == nil {
		evals = append(evals, p.evaluator(last))
	}
	return func(t *Thread) {
		for _, eval := range evals {
			t.Push(eval(t))
		}
		if all != nil {
			all(t)
		}
	}, count, last
}
