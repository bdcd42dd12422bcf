package script

import (
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

type functions = map[string]lua.LGFunction

// openLibraries builds all that a script can reach. It takes from the
// interpreter's libraries by name, and replaces each function that could run
// long or allocate without asking, or that strays from Lua 5.1.
func (e *Engine) openLibraries() {
	state := e.state
	e.null = e.readOnly(state.NewTable())
	e.globals = e.library(lua.OpenBase,
		"_VERSION assert getmetatable ipairs next pairs rawequal rawget rawset type",
		functions{
			concatName: e.concat, numberName: forNumber, "error": raise, "pcall": e.pcall, "xpcall": e.xpcall, "select": selectArgs,
			"setmetatable": setMetatable, "tonumber": toNumber, "tostring": toString, "unpack": e.unpack,
		})
	numbers := e.mathLibrary()
	tables := e.library(lua.OpenTable, "getn", e.tableFunctions())
	texts := state.SetFuncs(state.NewTable(), e.stringFunctions())
	json := state.SetFuncs(state.NewTable(), functions{"encode": e.encodeJSON, "decode": e.decodeJSON})
	json.RawSetString("null", e.null)
	redis := e.readOnly(e.redisLibrary())

	e.globals.RawSetString("math", e.readOnly(numbers))
	e.globals.RawSetString("table", e.readOnly(tables))
	e.globals.RawSetString("string", e.readOnly(texts))
	e.globals.RawSetString("cjson", e.readOnly(json))
	e.globals.RawSetString("redis", redis)
	e.globals.RawSetString("server", redis)
	state.SetMetatable(lua.LString(""), state.SetFuncs(e.guard(texts), stringArithmetic()))
	e.globals.Metatable = e.guard(state.NewFunction(missingGlobal))
	e.environment = state.NewTable()
	e.environment.Metatable = e.guard(e.globals)
}

func (e *Engine) library(open lua.LGFunction, taken string, own functions) *lua.LTable {
	e.state.Push(e.state.NewFunction(open))
	e.state.Call(0, 1)
	stock, library := e.state.CheckTable(-1), e.state.NewTable()
	e.state.Pop(1)
	for name := range strings.FieldsSeq(taken) {
		library.RawSetString(name, stock.RawGetString(name))
	}
	return e.state.SetFuncs(library, own)
}

// readOnly wraps a library in userdata, which unlike a table has no raw access
// by which one script could change it for the next.
func (e *Engine) readOnly(library *lua.LTable) *lua.LUserData {
	proxy := e.state.NewUserData()
	proxy.Metatable = e.guard(library)
	return proxy
}

// guard returns a hidden metatable that reads from index and refuses writes.
func (e *Engine) guard(index lua.LValue) *lua.LTable {
	meta := e.state.SetFuncs(e.state.NewTable(), functions{"__newindex": refuseWrite})
	meta.RawSetString("__index", index)
	meta.RawSetString("__metatable", lua.LFalse)
	return meta
}

func refuseWrite(state *lua.LState) int {
	state.RaiseError("Attempt to modify a readonly table")
	return 0
}

func missingGlobal(state *lua.LState) int {
	state.RaiseError("Script attempted to access nonexistent global variable '%s'", state.ToString(2))
	return 0
}

func push(state *lua.LState, values ...lua.LValue) int {
	for _, v := range values {
		state.Push(v)
	}
	return len(values)
}

// setMetatable takes only a table. The stock one would change all strings.
func setMetatable(state *lua.LState) int {
	t := state.CheckTable(1)
	if meta, ok := t.Metatable.(*lua.LTable); ok && meta.RawGetString("__metatable") != lua.LNil {
		state.RaiseError("cannot change a protected metatable")
	}
	state.SetMetatable(t, state.CheckAny(2))
	return push(state, t)
}

// asText converts a string or a number as Lua does, to 14 digits.
func asText(v lua.LValue) (string, bool) {
	switch v := v.(type) {
	case lua.LString:
		return string(v), true
	case lua.LNumber:
		if math.IsInf(float64(v), 0) || math.IsNaN(float64(v)) {
			return strings.TrimPrefix(strings.ToLower(v.String()), "+"), true
		}
		return strconv.FormatFloat(float64(v), 'g', 14, 64), true
	}
	return "", false
}

func checkText(state *lua.LState, n int) string {
	text, ok := asText(state.Get(n))
	if !ok {
		state.TypeError(n, lua.LTString)
	}
	return text
}

func toString(state *lua.LState) int {
	if text, ok := asText(state.CheckAny(1)); ok {
		return push(state, lua.LString(text))
	}
	return push(state, state.ToStringMeta(state.Get(1)))
}

func selectArgs(state *lua.LState) int {
	count := state.GetTop() - 1
	if state.Get(1) == lua.LString("#") {
		return push(state, lua.LNumber(count))
	}
	first := checkInt(state, 1)
	if first < 0 {
		first += count + 1
	}
	if first < 1 {
		state.ArgError(1, "index out of range")
	}
	return max(count-first+1, 0)
}

// concat is the .. operator.
func (e *Engine) concat(state *lua.LState) int {
	left, right := state.Get(1), state.Get(2)
	a, okLeft := asText(left)
	b, okRight := asText(right)
	if okLeft && okRight {
		e.allocate(len(a) + len(b))
		return push(state, lua.LString(a+b))
	}
	method := state.GetMetaField(left, "__concat")
	if method == lua.LNil {
		method = state.GetMetaField(right, "__concat")
	}
	if method == lua.LNil {
		state.RaiseError("attempt to concatenate a %s and a %s", left.Type(), right.Type())
	}
	push(state, method, left, right)
	state.Call(2, 1)
	return 1
}
