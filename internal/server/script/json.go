package script

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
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
	if !jsontext.Value(text).IsValid(lenientJSON...) {
		state.RaiseError("cjson.decode: the text is not valid JSON")
	}
	return push(state, e.readJSON(jsontext.NewDecoder(bytes.NewBufferString(text), lenientJSON...), 0))
}

var lenientJSON = []jsontext.Options{jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true)}

// readJSON ignores the decoder's errors, since the text is valid.
func (e *Engine) readJSON(d *jsontext.Decoder, depth int) lua.LValue {
	e.spend(16)
	kind := d.PeekKind()
	if kind == '[' || kind == '{' {
		return e.readJSONTable(d, kind, depth+1)
	}
	raw, _ := d.ReadValue()
	switch kind {
	case '"':
		return lua.LString(jsonEscapes.ReplaceAllFunc(raw[1:len(raw)-1], e.unescape))
	case '0':
		number, _ := strconv.ParseFloat(string(raw), 64) // out of range is infinite
		return lua.LNumber(number)
	case 't', 'f':
		return lua.LBool(kind == 't')
	}
	return e.null
}

func (e *Engine) readJSONTable(d *jsontext.Decoder, kind jsontext.Kind, depth int) *lua.LTable {
	if depth > maxJSONDepth {
		e.state.RaiseError("cjson.decode: the nesting is too deep")
	}
	t := e.state.CreateTable(1, 1)
	for _, _ = d.ReadToken(); d.PeekKind() != ']' && d.PeekKind() != '}'; {
		if first := e.readJSON(d, depth); kind == '[' {
			t.Append(first)
		} else {
			t.RawSet(first, e.readJSON(d, depth))
		}
	}
	_, _ = d.ReadToken()
	return t
}

// jsonEscapes finds what the library may decode. It would replace the bytes
// between them that are not UTF-8, which cjson lets pass.
var jsonEscapes = regexp.MustCompile(`\\u[dD][89abAB]..\\u....|\\u....|\\.`)

func (e *Engine) unescape(escape []byte) []byte {
	e.spend(2)
	text, err := jsontext.AppendUnquote(nil, `"`+string(escape)+`"`)
	if err != nil {
		e.state.RaiseError("cjson.decode: invalid unicode escape code")
	}
	return text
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
		e.writeJSON(out, item(t, i), depth)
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
