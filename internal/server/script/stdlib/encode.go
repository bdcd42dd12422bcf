package stdlib

import (
	"fmt"
	"math"
	"strings"

	"github.com/regrid/regrid/internal/server/script/lua"
)

const (
	maxJSONDepth = 1000
	// A list longer than shortList must have at least every other item.
	shortList = 10
)

func jsonLibrary() Fields {
	fields := Functions{"encode": encodeJSON, "decode": decodeJSON}.Fields("cjson.", `new encode_sparse_array encode_keep_buffer
		encode_invalid_numbers encode_max_depth encode_number_precision decode_invalid_numbers decode_max_depth`)
	fields["null"], fields["_NAME"], fields["_VERSION"] = lua.Null, lua.String("cjson"), lua.String("2.1.0")
	return fields
}

func onlyArg(t *lua.Thread) lua.Value {
	if len(t.Args()) != 1 {
		t.ArgError(1, "expected 1 argument")
	}
	return t.Arg(1)
}

type encoder struct {
	builder
	// depth counts the tables that are open.
	depth int
}

func encodeJSON(t *lua.Thread) int {
	e := encoder{builder: builder{thread: t}}
	e.write(onlyArg(t))
	return t.Return(e.value())
}

// jsonEscaper escapes as cjson does, and so lets bytes that are not UTF-8 pass.
var jsonEscaper = func() *strings.Replacer {
	pairs := []string{`"`, `\"`, `\`, `\\`, "/", `\/`, "\b", `\b`, "\f", `\f`, "\n", `\n`, "\r", `\r`, "\t", `\t`, "\x7f", `\u007f`}
	for c := range rune(' ') {
		pairs = append(pairs, string(c), fmt.Sprintf(`\u%04x`, c))
	}
	return strings.NewReplacer(pairs...)
}()

// fail pays for leaving what is open.
func (e *encoder) fail(format string, args ...any) {
	e.thread.Unwind(2 * e.depth)
	e.thread.Errorf(format, args...)
}

func (e *encoder) refuse(v lua.Value, reason string) {
	e.fail("Cannot serialise %s: %s", v.Kind(), reason)
}

func (e *encoder) write(v lua.Value) {
	switch v.Kind() {
	case lua.KindNil, lua.KindUserdata:
		e.add("null")
	case lua.KindBoolean:
		e.add(fmt.Sprint(v.Truthy()))
	case lua.KindString:
		e.thread.Spend(1 + len(v.Text())/8)
		e.add(`"` + jsonEscaper.Replace(v.Text()) + `"`)
	case lua.KindNumber:
		if !(math.Abs(v.Float()) <= math.MaxFloat64) {
			e.refuse(v, "must not be NaN or Inf")
		}
		text, _ := e.thread.ToText(v)
		e.add(text)
	case lua.KindTable:
		e.depth++
		e.writeTable(v.Table())
		e.depth--
	default:
		e.refuse(v, "type not supported")
	}
}

func (e *encoder) writeTable(table *lua.Table) {
	if e.depth > maxJSONDepth {
		e.fail("Cannot serialise, excessive nesting (%d)", e.depth)
	}
	length := e.listLength(table)
	if length == 0 {
		e.writeObject(table)
		return
	}
	for i, before := 1, "["; i <= length; i, before = i+1, "," {
		e.add(before)
		e.write(e.thread.Get(table, lua.Int(i)))
	}
	e.add("]")
}

// listLength returns zero for a table that is not a list.
func (e *encoder) listLength(table *lua.Table) int {
	t, count, length := e.thread, 0, 0.0
	for key, _ := t.Next(table, lua.Nil); !key.IsNil(); key, _ = t.Next(table, key) {
		if key.Kind() != lua.KindNumber || key.Float() < 1 || key.Float() != math.Floor(key.Float()) {
			return 0
		}
		count, length = count+1, max(length, key.Float())
	}
	if length > math.MaxInt32 {
		t.Abort("script encodes a list with an index of 2^31 or more")
	}
	if int(length) > max(2*count, shortList) {
		e.refuse(table.Value(), "excessively sparse array")
	}
	return int(length)
}

func (e *encoder) writeObject(table *lua.Table) {
	t, before := e.thread, ""
	e.add("{")
	for key, value := t.Next(table, lua.Nil); !key.IsNil(); key, value = t.Next(table, key) {
		e.add(before)
		switch key.Kind() {
		case lua.KindString:
			e.write(key)
		case lua.KindNumber:
			e.add(`"`)
			e.write(key)
			e.add(`"`)
		default:
			e.refuse(key, "table key must be a number or string")
		}
		e.add(":")
		e.write(value)
		before = ","
	}
	e.add("}")
}
