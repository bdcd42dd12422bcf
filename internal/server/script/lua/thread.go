package lua

import (
	"fmt"
	"slices"
	"testing"
	"unsafe"
)

const (
	// MaxDepth bounds the calls in progress.
	MaxDepth = 200
	// MaxStack bounds their variables, arguments and results. The reference interpreter lets a
	// library function have no more, so none succeeds here that would fail there.
	MaxStack = 8000
	// cleanStack is the part of the stack that every run is taken to use.
	cleanStack = 32
	// freeNesting is the nesting for which a run need not pay.
	freeNesting = 64

	// ComparedPerStep and hashedPerStep are the bytes of a string that can be handled for one step.
	ComparedPerStep = 256
	hashedPerStep   = 32
	// nestingSteps is the cost of unwinding one level of nesting after an error.
	nestingSteps = 12
)

// Budget is what a thread may still use.
type Budget struct {
	// Steps counts operators, calls and like work. One takes 10 to 40 ns.
	Steps int
	// Bytes counts all the strings that are made.
	Bytes int
}

// Error is a value that a script raised, and that it can catch.
type Error struct {
	Value Value
	// at and indirect say where it was raised.
	at       *site
	indirect int
}

func (e *Error) Error() string { return e.Value.Text() }

// Abort ends a run, and cannot be caught. It is for whatever the reference interpreter
// would have done without an error, so that no script goes on to another result.
type Abort string

func (a Abort) Error() string { return string(a) }

// The ends of a budget.
const (
	OutOfSteps Abort = "out of steps"
	OutOfBytes Abort = "out of bytes"
)

// Thread runs one program at a time. It is not safe for concurrent use.
type Thread struct {
	Budget
	// Refill, unless nil, is called once the Steps are overdrawn. It may raise them, and reports whether the run goes on.
	Refill func() bool
	// Globals holds the global variables, and StringMeta is the metatable of strings.
	Globals, StringMeta *Table

	// The running function's variables, or a Native's arguments, start at base. Values
	// on their way into or out of a call lie above them, up to top. Nothing from touched
	// on has been used in this run.
	stack              [MaxStack]Value
	base, top, touched int
	frames             [MaxDepth + 1]frame
	depth              int
	// protected is the depth of the innermost Protect, and paidNesting the most that this run has reached.
	protected, paidNesting int
	// indirect counts the calls in progress that a Native, a metamethod's event or a for has made.
	indirect int
	// open has the captured variables that are still on the stack, by rising index.
	open []*upvalue
	// results is where a return statement has put its values, or the arguments for tail.
	results int
	tail    Value
	// raising is set while an *Error is on its way out.
	raising bool
	// outside is set during Outside.
	outside bool
	objects uint32
	scratch scratch
}

type frame struct {
	function *Function
	// site is the last place from which a Lua function called out or failed.
	site    *site
	varargs []Value
	// tails counts the functions that this one has replaced by tail calls.
	tails int
	// args is a Native's number of arguments.
	args int
	// nesting is the most that this function and its callers can have between them.
	nesting int
}

type upvalue struct {
	// at points into the stack, and to closed once the variable's block has ended.
	at     *Value
	closed Value
	index  int
}

// Spend takes steps from the budget.
func (t *Thread) Spend(steps int) {
	t.Steps -= steps
	if t.Steps < 0 {
		t.runDry()
	}
}

//go:noinline
func (t *Thread) runDry() {
	if t.Refill == nil || !t.Refill() {
		panic(OutOfSteps)
	}
}

// Allocate takes bytes from the budget. It must come before they are allocated.
func (t *Thread) Allocate(bytes int) {
	t.Bytes -= bytes
	if t.Bytes < 0 {
		panic(OutOfBytes)
	}
	if t.Refill != nil { // Filling them takes time, for which it may have to pause.
		t.Spend(bytes / hashedPerStep)
	}
}

// The sizes of what hold counts.
const (
	valueBytes, nodeBytes, tableBytes = int(unsafe.Sizeof(Value{})), int(unsafe.Sizeof(node{})), int(unsafe.Sizeof(Table{}))
	functionBytes, upvalueBytes       = int(unsafe.Sizeof(Function{})), int(unsafe.Sizeof(upvalue{}))
)

// hold is Allocate for a table or a function. Without a Refill, the steps bound those well enough.
func (t *Thread) hold(bytes int) {
	if t.Refill != nil {
		t.Allocate(bytes)
	}
}

// Abort ends the run.
func (t *Thread) Abort(format string, args ...any) { panic(Abort(fmt.Sprintf(format, args...))) }

// internalFault makes a bug of the interpreter's fail one script, not every owner in turn. It fails any test that meets it.
func internalFault(raised any) Abort {
	if testing.Testing() {
		panic(raised)
	}
	return Abort(fmt.Sprint("script failed inside the interpreter: ", raised))
}

// Outside runs code that is not the interpreter's. Run passes its panics on, since only the thread's own state can be put in order.
func (t *Thread) Outside(body func()) {
	t.outside = true
	body()
	t.outside = false
}

// Run calls body, which may use the thread as a Native does, and leaves nothing of the
// run behind. The error is an Abort, or an *Error whose value lasts until another
// run makes a table or a string.
func (t *Thread) Run(body func()) (err error) {
	t.objects, t.touched, t.protected, t.indirect, t.paidNesting = 0, cleanStack, 0, 0, freeNesting
	t.scratch.renew()
	defer func() {
		if t.outside {
			return
		}
		switch raised := recover().(type) {
		case nil:
		case *Error:
			err = raised
		case Abort:
			err = raised
		default:
			err = internalFault(raised)
		}
		t.unwind(0, 0)
		t.scratch.close()
		clear(t.stack[:t.touched])
		t.base, t.tail, t.raising = 0, Nil, false
	}()
	body()
	return nil
}

func (t *Thread) unwind(depth, top int) {
	t.closeFrom(top)
	clear(t.frames[depth+1 : t.depth+1])
	t.depth, t.top = depth, top
}

// Load returns a program as a function.
func (t *Thread) Load(p *Program) Value { return p.main.value() }

// NewNative returns a function that a Native makes during a run.
func (t *Thread) NewNative(n Native) Value {
	t.Spend(4)
	t.hold(2 * functionBytes) // with what its closure keeps
	t.objects++
	return (&Function{native: n, id: t.objects}).value()
}

// Top returns the height of the stack.
func (t *Thread) Top() int { return t.top }

// At returns the value above a height of the stack.
func (t *Thread) At(height int) Value { return t.stack[height] }

// Push puts a value on the stack.
func (t *Thread) Push(v Value) {
	if t.top >= t.touched {
		t.reserve(t.top + 1)
	}
	t.stack[t.top] = v
	t.top++
}

// Return pushes a Native's results, and counts them.
func (t *Thread) Return(values ...Value) int {
	for _, v := range values {
		t.Push(v)
	}
	return len(values)
}

func (t *Thread) reserve(top int) {
	if top > MaxStack {
		t.Abort("script exceeded its limit of %d values on the stack", MaxStack)
	}
	t.touched = max(t.touched, min(2*top, MaxStack))
}

// setTop cuts the stack, or fills it with nil.
func (t *Thread) setTop(top int) {
	for t.top < top {
		t.Push(Nil)
	}
	t.top = top
}

// Call calls a function and returns its first result.
func (t *Thread) Call(function Value, args ...Value) Value {
	base := t.top
	t.Return(args...)
	return t.CallFrom(function, base)
}

// CallFrom is Call with the arguments that were pushed since the stack had that height.
func (t *Thread) CallFrom(function Value, base int) Value {
	t.indirect++
	result := t.callForOne(function, base)
	t.indirect--
	return result
}

func (t *Thread) callForOne(function Value, base int) Value {
	t.call(function, base)
	if t.top == base {
		return Nil
	}
	t.top = base
	return t.stack[base]
}

// Protect replaces the arguments from base on by the function's results. If it raises
// an error, they are removed.
func (t *Thread) Protect(function Value, base int) (raised *Error) {
	return t.protectAt(t.indirect+1, function, base)
}

// Handle is Protect for an error's handler, which is given its own errors too. It returns the last, once
// the reference interpreter would give up. That runs each try on top of the one before.
func (t *Thread) Handle(handler Value, raised *Error) *Error {
	const overflow, hopeless = 200, 225
	for raised != nil && raised.indirect+1 < hopeless {
		if raised.indirect+1 == overflow {
			raised = &Error{Value: String(raised.at.prefix() + "C stack overflow"), indirect: overflow}
		}
		t.Push(raised.Value)
		raised = t.protectAt(raised.indirect+1, handler, t.top-1)
	}
	return raised
}

func (t *Thread) protectAt(indirect int, function Value, base int) (raised *Error) {
	depth, callerBase, outer := t.depth, t.base, t.protected
	t.Spend(2)
	t.protected = depth
	t.indirect, indirect = indirect, t.indirect
	defer func() {
		t.protected, t.indirect = outer, indirect
		// An Abort is left to go on: to recover and raise it again would take quadratic time.
		if t.raising {
			raised, t.raising = recover().(*Error), false
			t.unwind(depth, base)
			t.base = callerBase
		}
	}()
	t.call(function, base)
	return nil
}

// call replaces the arguments from base on by the function's results.
func (t *Thread) call(callee Value, base int) {
	f := callee.function()
	if f == nil {
		f = t.callHandler(callee, base)
	}
	if t.depth == MaxDepth {
		t.Abort("script exceeded its limit of %d nested calls", MaxDepth)
	}
	t.depth++
	fr, callerBase := &t.frames[t.depth], t.base
	var from int
	if f.native != nil {
		t.Spend(1)
		t.base, fr.args, fr.nesting = base, t.top-base, t.frames[t.depth-1].nesting+1
		count := f.native(t)
		from = t.top - count
	} else {
		from = t.interpret(f, fr, base)
		*fr = frame{}
	}
	t.moveDown(from, base)
	t.base = callerBase
	t.depth--
}

// moveDown moves the top of the stack.
func (t *Thread) moveDown(from, to int) {
	if count := t.top - from; count == 1 {
		t.stack[to] = t.stack[from]
	} else {
		t.Spend(count / 8)
		copy(t.stack[to:], t.stack[from:t.top])
	}
	t.top -= from - to
}

// callHandler returns a value's __call, and makes the value its first argument.
func (t *Thread) callHandler(callee Value, base int) *Function {
	handler := t.Metamethod(callee, eventCall).function()
	if handler == nil {
		t.typeError(callee, "call", t.calleeName())
	}
	t.Spend((t.top - base) / 8)
	t.Push(Nil)
	copy(t.stack[base+1:t.top], t.stack[base:])
	t.stack[base] = callee
	return handler
}

// interpret runs a Lua function, and returns where its results start.
func (t *Thread) interpret(f *Function, fr *frame, base int) int {
	for {
		t.enter(f, fr, base)
		how := f.proto.body(t)
		t.closeFrom(base)
		switch how {
		case returned:
			return t.results
		case tailCalled:
			f = t.tail.function()
			fr.tails++
			t.moveDown(t.results, base)
		default:
			return t.top
		}
	}
}

func (t *Thread) enter(f *Function, fr *frame, base int) {
	p := f.proto
	t.Spend(1 + p.params/8)
	fr.function, fr.nesting = f, t.frames[t.depth-1].nesting+p.nesting
	if fr.nesting > t.paidNesting {
		// Go's stack has to grow, and to be unwound if the run is aborted.
		t.Spend(2 * nestingSteps * (fr.nesting - t.paidNesting))
		t.paidNesting = fr.nesting
	}
	if p.vararg {
		t.setTop(max(t.top, base+p.params))
		params := t.stack[base : base+p.params]
		fr.varargs, base = t.stack[base+p.params:t.top], t.top
		t.Return(params...)
		t.Push(t.argTable(p, fr.varargs))
	} else {
		t.setTop(base + p.params)
	}
	t.base, t.top = base, base+p.slots
	if t.top > t.touched {
		t.reserve(t.top)
	}
}

var keyCount = Key("n")

// argTable is the variable arg, which a function has in place of an unused "...".
func (t *Thread) argTable(p *prototype, varargs []Value) Value {
	if !p.usesArg || p.usesDots {
		return Nil
	}
	table := t.NewTable(len(varargs), 1)
	copy(table.array, varargs)
	t.Set(table, keyCount, Int(len(varargs)))
	return table.Value()
}

// capture returns the upvalue that all closures of a variable share.
func (t *Thread) capture(index int) *upvalue {
	at, found := slices.BinarySearchFunc(t.open, index, func(u *upvalue, index int) int { return u.index - index })
	if !found {
		t.Spend(2)
		t.open = slices.Insert(t.open, at, &upvalue{at: &t.stack[index], index: index})
	}
	return t.open[at]
}

// closeFrom moves captured variables off the stack.
func (t *Thread) closeFrom(index int) {
	for last := len(t.open) - 1; last >= 0 && t.open[last].index >= index; last-- {
		u := t.open[last]
		u.closed = *u.at
		u.at = &u.closed
		t.open[last], t.open = nil, t.open[:last]
	}
}
