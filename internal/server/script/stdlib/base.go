package stdlib

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/regrid/regrid/internal/server/script/lua"
)

var (
	keyErr       = lua.Key("err")
	keyMetatable = lua.Key("__metatable")
	keyToString  = lua.Key("__tostring")
)

func baseLibrary() Fields {
	eachKey, eachItem := lua.Native(next).Value(), lua.Native(nextItem).Value()
	fields := Functions{
		"assert": assert, "error": raise, "getmetatable": getMetatable, "next": next, "pcall": pcall, "xpcall": xpcall,
		"select": selectArgs, "setmetatable": setMetatable, "tonumber": toNumber, "tostring": toString, "unpack": unpack,
		"type":     func(t *lua.Thread) int { return t.Return(lua.String(t.AnyArg(1).Kind().String())) },
		"pairs":    func(t *lua.Thread) int { return t.Return(eachKey, t.TableArg(1).Value(), lua.Nil) },
		"ipairs":   func(t *lua.Thread) int { return t.Return(eachItem, t.TableArg(1).Value(), lua.Int(0)) },
		"rawequal": func(t *lua.Thread) int { return t.Return(lua.Bool(t.RawEqual(t.AnyArg(1), t.AnyArg(2)))) },
		"rawget":   rawGet,
		"rawset": func(t *lua.Thread) int {
			t.Set(t.TableArg(1), t.AnyArg(2), t.AnyArg(3))
			return t.Return(t.Arg(1))
		},
	}.Fields("", "load loadstring collectgarbage gcinfo")
	fields["_VERSION"] = lua.String("Lua 5.1")
	return fields
}

func optionalText(t *lua.Thread, n int, absent string) string {
	if t.Arg(n).IsNil() {
		return absent
	}
	return t.TextArg(n)
}

func assert(t *lua.Thread) int {
	if !t.AnyArg(1).Truthy() {
		t.Errorf("%s", lua.BeforeZero(optionalText(t, 2, "assertion failed!")))
	}
	return len(t.Args())
}

func raise(t *lua.Thread) int {
	raised, level := t.Arg(1), t.OptionalInt(2, 1)
	if text, ok := t.ToText(raised); ok && level > 0 {
		t.Allocate(len(text))
		raised = lua.String(t.Where(level) + text)
	}
	t.Raise(raised)
	return 0
}

// protect calls a function, and leaves true and its results on the stack.
func protect(t *lua.Thread, function lua.Value, args ...lua.Value) (results int, raised *lua.Error) {
	t.Push(lua.Bool(true))
	base := t.Top()
	t.Spend(t.Return(args...) / 8)
	raised = t.Protect(function, base)
	return 1 + t.Top() - base, raised
}

func pcall(t *lua.Thread) int {
	if len(t.Args()) == 0 {
		return t.Return(lua.Bool(false), lua.String("attempt to call a boolean value")) // as Valkey does
	}
	results, raised := protect(t, t.Arg(1), t.Args()[1:]...)
	if raised == nil {
		return results
	}
	// Valkey gives pcall the text of a command's error, not its table.
	if raised.Value.Table() != nil {
		text := t.Index(raised.Value, keyErr)
		if text.Kind() == lua.KindString || text.Kind() == lua.KindNumber {
			return t.Return(lua.Bool(false), text)
		}
		return t.Return(lua.Bool(false), raised.Value, text)
	}
	return t.Return(lua.Bool(false), raised.Value)
}

func xpcall(t *lua.Thread) int {
	handler := t.AnyArg(2)
	results, raised := protect(t, t.Arg(1))
	if raised == nil {
		return results
	}
	base := t.Top()
	if handler.Kind() != lua.KindFunction || t.Handle(handler, raised) != nil {
		return t.Return(lua.Bool(false), lua.String("error in error handling"))
	}
	t.Push(lua.Nil) // in case it returned nothing
	return t.Return(lua.Bool(false), t.At(base))
}

func rawGet(t *lua.Thread) int {
	table, key := t.TableArg(1), t.AnyArg(2)
	if table == t.Globals {
		refuseIfMissing(t, key.Text())
	}
	return t.Return(t.Get(table, key))
}

func next(t *lua.Thread) int {
	key, value := t.Next(t.TableArg(1), t.Arg(2))
	if key.IsNil() {
		return t.Return(lua.Nil)
	}
	return t.Return(key, value)
}

func nextItem(t *lua.Thread) int {
	index := lua.Int(t.IntArg(2) + 1)
	if value := t.Get(t.TableArg(1), index); !value.IsNil() {
		return t.Return(index, value)
	}
	return 0
}

func getMetatable(t *lua.Thread) int {
	meta := t.Metatable(t.AnyArg(1))
	if meta == nil {
		return t.Return(lua.Nil)
	}
	if shown := t.Get(meta, keyMetatable); !shown.IsNil() {
		return t.Return(shown)
	}
	return t.Return(meta.Value())
}

func setMetatable(t *lua.Thread) int {
	table, meta := t.TableArg(1), t.Arg(2)
	if len(t.Args()) < 2 || !meta.IsNil() && meta.Table() == nil {
		t.ArgError(2, "nil or table expected")
	}
	if !t.Metamethod(table.Value(), keyMetatable).IsNil() {
		t.Errorf("cannot change a protected metatable")
	}
	t.CheckWritable(table)
	table.Meta = meta.Table()
	return t.Return(table.Value())
}

func selectArgs(t *lua.Thread) int {
	count := len(t.Args())
	if strings.HasPrefix(t.Arg(1).Text(), "#") {
		return t.Return(lua.Int(count - 1))
	}
	first := t.IntArg(1)
	if first < 0 {
		first += count
	}
	if first < 1 {
		t.ArgError(1, "index out of range")
	}
	return max(count-first, 0)
}

func toString(t *lua.Thread) int {
	v := t.AnyArg(1)
	if method := t.Metamethod(v, keyToString); !method.IsNil() {
		return t.Return(t.Call(method, v))
	}
	text, _ := t.ToText(v)
	switch v.Kind() {
	case lua.KindNil:
		text = "nil"
	case lua.KindBoolean:
		text = strconv.FormatBool(v.Truthy())
	case lua.KindUserdata:
		text = "userdata: (nil)"
	case lua.KindTable, lua.KindFunction:
		t.Spend(8)
		text = fmt.Sprintf("%s: 0x%012x", v.Kind(), v.ID())
	}
	return t.Return(lua.String(text))
}

func toNumber(t *lua.Thread) int {
	var (
		number float64
		ok     bool
	)
	if base := t.OptionalInt(2, 10); base == 10 {
		number, ok = t.ToNumber(t.AnyArg(1))
	} else {
		text := t.TextArg(1)
		if base < 2 || base > 36 {
			t.ArgError(2, "base out of range")
		}
		t.Spend(4 + len(text)/4)
		number, ok = parseInBase(text, base)
	}
	if !ok {
		return t.Return(lua.Nil)
	}
	return t.Return(lua.Number(number))
}

// parseInBase reads a number as C's strtoul does.
func parseInBase(text string, base int) (float64, bool) {
	text, negative := strings.CutPrefix(strings.ToLower(strings.Trim(lua.BeforeZero(text), lua.Spaces)), "-")
	if !negative {
		text = strings.TrimPrefix(text, "+")
	}
	if base == 16 {
		text = strings.TrimPrefix(text, "0x")
	}
	if strings.Trim(text, "0123456789abcdefghijklmnopqrstuvwxyz"[:base]) != "" {
		return 0, false
	}
	number, err := strconv.ParseUint(text, base, 64)
	if errors.Is(err, strconv.ErrRange) {
		return math.MaxUint64, true
	}
	if negative {
		number = -number
	}
	return float64(number), err == nil
}
