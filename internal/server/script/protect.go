package script

import (
	"errors"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// maxProtected bounds the depth of pcall within pcall.
const maxProtected = 16

// raise is error. It names a line only if the function at that level has one.
func raise(state *lua.LState) int {
	raised, level := state.Get(1), optInt(state, 2, 1)
	if text, ok := raised.(lua.LString); ok && level > 0 {
		if where := state.Where(level); strings.HasPrefix(where, chunkName) {
			raised = lua.LString(where) + " " + text
		}
	}
	state.Error(raised, 0)
	return 0
}

func (e *Engine) pcall(state *lua.LState) int {
	state.CheckAny(1)
	raised := e.protect(state)
	if raised == nil {
		return state.GetTop()
	}
	// Redis gives pcall the text of a command's error, not its table.
	if text, ok := errorField(raised); ok {
		raised = text
	}
	return push(state, lua.LFalse, raised)
}

func (e *Engine) xpcall(state *lua.LState) int {
	handler := state.CheckAny(2)
	state.SetTop(1)
	raised := e.protect(state)
	if raised == nil {
		return state.GetTop()
	}
	push(state, handler, raised)
	if raised = e.protect(state); raised == nil {
		raised = state.Get(2)
	}
	return push(state, lua.LFalse, raised)
}

// protect takes a function and its arguments off the stack and calls it. It leaves
// true and the results there, or nothing and returns what was raised.
//
// The call gets a thread of its own because an error makes the interpreter close
// all upvalues of its thread. The callers that go on would then no longer share
// their variables with their closures.
func (e *Engine) protect(caller *lua.LState) (raised lua.LValue) {
	thread := e.enterThread()
	defer func() { e.state, e.depth = caller, e.depth-1 }()
	args := caller.GetTop() - 1
	caller.XMoveTo(thread, args+1)
	err := thread.PCall(args, lua.MultRet, nil)
	if e.exceeded != nil {
		e.stop(e.exceeded)
	}
	if failure, ok := errors.AsType[*lua.ApiError](err); ok {
		return failure.Object
	}
	caller.Push(lua.LTrue)
	thread.XMoveTo(caller, thread.GetTop())
	return nil
}

func (e *Engine) enterThread() *lua.LState {
	if e.depth == maxProtected {
		e.state.RaiseError("pcall is nested more than %d deep", maxProtected)
	}
	if e.depth == len(e.protected) {
		// A new thread would ask its parent's context for a channel.
		e.state.RemoveContext()
		thread, _ := e.state.NewThread()
		e.state.SetContext(&e.budget)
		thread.SetContext(&e.budget)
		e.protected = append(e.protected, thread)
	}
	e.state = e.protected[e.depth]
	e.state.SetTop(0)
	e.depth++
	return e.state
}

// errorField returns the text of an error reply as Lua holds it.
func errorField(v lua.LValue) (lua.LString, bool) {
	t, ok := v.(*lua.LTable)
	if !ok {
		return "", false
	}
	text, ok := t.RawGetString("err").(lua.LString)
	return text, ok
}
