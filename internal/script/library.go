package script

import (
	"math"
	"slices"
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
		"_VERSION assert error getmetatable ipairs next pairs pcall rawequal rawget rawset select type unpack xpcall",
		functions{concatName: e.concat, "setmetatable": setMetatable, "tonumber": toNumber, "tostring": toString})
	numbers := e.library(lua.OpenMath,
		"abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp ldexp log log10 max min modf pi pow rad sin sinh sqrt tan tanh", nil)
	numbers.RawSetString("huge", lua.LNumber(math.Inf(1)))
	tables := e.library(lua.OpenTable, "getn insert maxn remove", functions{"concat": e.tableConcat, "sort": e.tableSort})
	texts := e.library(lua.OpenString, "char len sub", e.stringFunctions())
	json := state.SetFuncs(state.NewTable(), functions{"encode": e.encodeJSON, "decode": e.decodeJSON})
	json.RawSetString("null", e.null)
	redis := e.readOnly(e.redisLibrary())

	e.globals.RawSetString("math", e.readOnly(numbers))
	e.globals.RawSetString("table", e.readOnly(tables))
	e.globals.RawSetString("string", e.readOnly(texts))
	e.globals.RawSetString("cjson", e.readOnly(json))
	e.globals.RawSetString("redis", redis)
	e.globals.RawSetString("server", redis)
	state.SetMetatable(lua.LString(""), e.guard(texts))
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

// toNumber replaces a stock function that cannot read "1e-05".
func toNumber(state *lua.LState) int {
	const maxNumeral = 512
	base := state.OptInt(2, 10)
	if n, ok := state.CheckAny(1).(lua.LNumber); ok && base == 10 {
		return push(state, n)
	}
	text, _ := asText(state.Get(1))
	if text = strings.TrimSpace(text); len(text) > maxNumeral || strings.Contains(text, "_") {
		return push(state, lua.LNil)
	}
	if len(text) > 2 && strings.EqualFold(text[:2], "0x") && (base == 10 || base == 16) {
		text, base = text[2:], 16
	}
	if base == 10 {
		if f, err := strconv.ParseFloat(text, 64); err == nil {
			return push(state, lua.LNumber(f))
		}
	} else if n, err := strconv.ParseUint(text, base, 64); err == nil {
		return push(state, lua.LNumber(n))
	}
	return push(state, lua.LNil)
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

func (e *Engine) tableConcat(state *lua.LState) int {
	t, separator := state.CheckTable(1), state.OptString(2, "")
	out := builder{budget: &e.budget}
	for i, last := state.OptInt(3, 1), state.OptInt(4, t.Len()); i <= last; i++ {
		text, ok := asText(t.RawGetInt(i))
		if !ok {
			state.RaiseError("invalid value (at index %d) in table for 'concat'", i)
		}
		if out.add(text); i < last {
			out.add(separator)
		}
	}
	return push(state, out.value())
}

func (e *Engine) tableSort(state *lua.LState) int {
	t, custom := state.CheckTable(1), state.OptFunction(2, nil)
	e.spend(t.Len())
	items := make([]lua.LValue, t.Len())
	for i := range items {
		items[i] = t.RawGetInt(i + 1)
	}
	slices.SortFunc(items, func(a, b lua.LValue) int {
		if e.less(custom, a, b) {
			return -1
		}
		return 1
	})
	for i, item := range items {
		t.RawSetInt(i+1, item)
	}
	return 0
}

func (e *Engine) less(custom *lua.LFunction, a, b lua.LValue) bool {
	e.spend(2)
	if custom == nil {
		return e.state.LessThan(a, b)
	}
	push(e.state, custom, a, b)
	e.state.Call(2, 1)
	defer e.state.Pop(1)
	return e.state.ToBool(-1)
}
