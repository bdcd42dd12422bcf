package script

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	maxJSONDepth = 100
	// maxSparse is how many times longer than its count of items a list may be.
	maxSparse = 10
)

// decodeJSON is cjson.decode. It goes token by token, so that an object's keys
// keep their order and the budget can stop it.
func (e *Engine) decodeJSON(state *lua.LState) int {
	text := checkText(state, 1)
	e.allocate(len(text))
	e.spend(len(text) / 8)
	if !json.Valid([]byte(text)) {
		state.RaiseError("cjson.decode: the text is not valid JSON")
	}
	return push(state, e.readJSON(json.NewDecoder(strings.NewReader(text)), 0))
}

func (e *Engine) readJSON(d *json.Decoder, depth int) lua.LValue {
	e.spend(16)
	token, err := d.Token()
	if err != nil || depth > maxJSONDepth {
		e.state.RaiseError("cjson.decode: a number is out of range, or the nesting is too deep")
	}
	switch token := token.(type) {
	case string:
		return lua.LString(token)
	case float64:
		return lua.LNumber(token)
	case bool:
		return lua.LBool(token)
	case json.Delim:
		t := e.state.CreateTable(1, 1)
		for d.More() {
			if item := e.readJSON(d, depth+1); token == '[' {
				t.Append(item)
			} else {
				t.RawSet(item, e.readJSON(d, depth+1))
			}
		}
		_, _ = d.Token() // the closing bracket of a valid text
		return t
	}
	return e.null
}

// encodeJSON is cjson.encode.
func (e *Engine) encodeJSON(state *lua.LState) int {
	out := builder{budget: &e.budget}
	e.writeJSON(&out, state.CheckAny(1), 0)
	return push(state, out.value())
}

// jsonEscaper escapes as cjson does, and so lets bytes that are not UTF-8 pass.
var jsonEscaper = func() *strings.Replacer {
	pairs := []string{`"`, `\"`, `\`, `\\`, "/", `\/`, "\b", `\b`, "\f", `\f`, "\n", `\n`, "\r", `\r`, "\t", `\t`, "\x7f", `\u007f`}
	for c := range rune(' ') {
		pairs = append(pairs, string(c), fmt.Sprintf(`\u%04x`, c))
	}
	return strings.NewReplacer(pairs...)
}()

func (e *Engine) writeJSON(out *builder, v lua.LValue, depth int) {
	text, _ := asText(v)
	number, isNumber := v.(lua.LNumber)
	switch t, isTable := v.(*lua.LTable); {
	case v == lua.LNil || v == e.null:
		out.add("null")
	case v.Type() == lua.LTBool:
		out.add(v.String())
	case v.Type() == lua.LTString:
		e.spend(len(text) / 8)
		out.add(`"` + jsonEscaper.Replace(text) + `"`)
	case isNumber && math.Abs(float64(number)) <= math.MaxFloat64:
		out.add(text)
	case isTable && depth == maxJSONDepth:
		e.state.RaiseError("cjson.encode: the nesting is too deep")
	case isTable:
		if length := e.listLength(t); length > 0 {
			e.writeList(out, t, length, depth+1)
		} else {
			e.writeObject(out, t, depth+1)
		}
	default:
		e.state.RaiseError("cjson.encode: cannot serialise this %s", v.Type())
	}
}

// listLength returns zero for a table that is not a list.
func (e *Engine) listLength(t *lua.LTable) int {
	count, length := 0, 0.0
	for key, _ := t.Next(lua.LNil); key != lua.LNil; key, _ = t.Next(key) {
		e.spend(1)
		index, ok := key.(lua.LNumber)
		if !ok || index < 1 || float64(index) != math.Floor(float64(index)) {
			return 0
		}
		count, length = count+1, max(length, float64(index))
	}
	if length > float64(maxSparse*count) {
		e.state.RaiseError("cjson.encode: cannot serialise an excessively sparse array")
	}
	return int(length)
}

func (e *Engine) writeList(out *builder, t *lua.LTable, length, depth int) {
	for i, before := 1, "["; i <= length; i, before = i+1, "," {
		out.add(before)
		e.writeJSON(out, t.RawGetInt(i), depth)
	}
	out.add("]")
}

func (e *Engine) writeObject(out *builder, t *lua.LTable, depth int) {
	out.add("{")
	before := ""
	for key, value := t.Next(lua.LNil); key != lua.LNil; key, value = t.Next(key) {
		name, ok := asText(key)
		if !ok {
			e.state.RaiseError("cjson.encode: a key must be a number or a string")
		}
		out.add(before)
		e.writeJSON(out, lua.LString(name), depth)
		out.add(":")
		e.writeJSON(out, value, depth)
		before = ","
	}
	out.add("}")
}
