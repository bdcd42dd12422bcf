package lua

import (
	"fmt"
	"strconv"
)

// ChunkName is what errors call a program.
const ChunkName = "user_script"

// name is what an error calls a value: "local" and "x", say. It may be zero.
type name struct{ class, text string }

// site is a place in the source that may call out or fail.
type site struct {
	line int
	// left and right name the operands, and callee the function of a call.
	left, right, callee name
}

// Raise raises an error that scripts can catch.
func (t *Thread) Raise(v Value) {
	t.Spend(50)
	t.Unwind(t.frames[t.depth].nesting - t.frames[t.protected].nesting)
	t.raising = true
	panic(&Error{v, t.frames[t.depth].site, t.indirect})
}

// Unwind pays for the levels of nesting that an error leaves. A Native that calls itself must
// pay for its own.
func (t *Thread) Unwind(levels int) { t.Spend(nestingSteps * levels) }

// Where returns the position of a running function as a prefix for an error. Level 0
// is the innermost. A Native has none, and nor has a function that a tail call replaced.
func (t *Thread) Where(level int) string {
	depth := t.depth
	for ; level > 0 && depth > 0; depth-- {
		level -= 1 + t.frames[depth].tails
	}
	t.Spend((t.depth - depth) / 8)
	if level != 0 {
		return ""
	}
	return t.frames[depth].site.prefix()
}

func (s *site) prefix() string {
	if s == nil {
		return ""
	}
	return ChunkName + ":" + strconv.Itoa(s.line) + ": "
}

func (t *Thread) raiseAt(level int, format string, args ...any) {
	text := t.Where(level) + fmt.Sprintf(format, args...)
	t.Allocate(len(text))
	t.Raise(String(text))
}

// fail raises an error in the running function.
func (t *Thread) fail(format string, args ...any) { t.raiseAt(0, format, args...) }

// Errorf raises a Native's error, at the position of its caller.
func (t *Thread) Errorf(format string, args ...any) { t.raiseAt(1, format, args...) }

// at notes where the running Lua function is.
func (t *Thread) at(s *site) { t.frames[t.depth].site = s }

// calleeName names what the running function is about to call.
func (t *Thread) calleeName() name { return t.frames[t.depth].callee() }

func (f *frame) callee() name {
	if f.site == nil {
		return name{}
	}
	return f.site.callee
}

func (t *Thread) typeError(v Value, action string, n name) {
	if n.class == "" {
		t.fail("attempt to %s a %s value", action, v.kind)
	}
	t.fail("attempt to %s %s '%s' (a %s value)", action, n.class, n.text, v.kind)
}

// ArgError raises an error about a Native's argument.
func (t *Thread) ArgError(n int, problem string) {
	callee := t.frames[t.depth-1].callee()
	switch callee.class {
	case "":
		callee.text = "?"
	case "method":
		n--
	}
	if n == 0 {
		t.Errorf("calling '%s' on bad self (%s)", callee.text, problem)
	}
	t.Errorf("bad argument #%d to '%s' (%s)", n, callee.text, problem)
}
