package lua

import (
	"math"

	"github.com/regrid/regrid/internal/server/script/libm"
)

// This file gives the operators their meaning for any operands, metamethods included.

var (
	eventIndex    = Key("__index")
	eventNewIndex = Key("__newindex")
	eventCall     = Key("__call")
	eventConcat   = Key("__concat")
	eventEqual    = Key("__eq")
	eventLess     = Key("__lt")
	eventAtMost   = Key("__le")
)

// maxChain bounds a series of tables that each defer to the next.
const maxChain = 100

// Metatable returns a value's metatable, or nil.
func (t *Thread) Metatable(v Value) *Table {
	switch v.kind {
	case KindTable:
		return v.Table().Meta
	case KindString:
		return t.StringMeta
	}
	return nil
}

// Metamethod returns a field of a value's metatable, or nil.
func (t *Thread) Metamethod(v, event Value) Value {
	if meta := t.Metatable(v); meta != nil {
		return t.Get(meta, event)
	}
	return Nil
}

func (t *Thread) eitherMetamethod(a, b, event Value) Value {
	if method := t.Metamethod(a, event); !method.IsNil() {
		return method
	}
	return t.Metamethod(b, event)
}

// Index is container[key], for a Native.
func (t *Thread) Index(container, key Value) Value { return t.indexChain(container, key, name{}) }

func (t *Thread) index(container, key Value, at *site) Value {
	if table := container.Table(); table != nil {
		if v := t.Get(table, key); !v.IsNil() || table.Meta == nil {
			return v
		}
	}
	t.at(at)
	return t.indexChain(container, key, at.left)
}

func (t *Thread) indexChain(container, key Value, n name) Value {
	for range maxChain {
		table := container.Table()
		if table != nil {
			if v := t.Get(table, key); !v.IsNil() {
				return v
			}
		}
		handler := t.Metamethod(container, eventIndex)
		switch {
		case handler.IsNil() && table != nil:
			return Nil
		case handler.IsNil():
			t.typeError(container, "index", n)
		case handler.kind == KindFunction:
			return t.Call(handler, container, key)
		}
		t.Spend(1)
		container, n = handler, name{}
	}
	t.fail("loop in gettable")
	return Nil
}

func (t *Thread) assign(container, key, value Value, at *site) {
	t.at(at)
	n := at.left
	for range maxChain {
		handler := t.Metamethod(container, eventNewIndex)
		if table := container.Table(); table != nil {
			t.CheckWritable(table)
			if cell := t.cell(table, key); !cell.IsNil() || handler.IsNil() {
				*cell = value
				return
			}
		}
		switch handler.kind {
		case KindNil:
			t.typeError(container, "index", n)
		case KindFunction:
			t.Call(handler, container, key, value)
			return
		}
		t.Spend(2)
		container, n = handler, name{}
	}
	t.fail("loop in settable")
}

// FunctionSteps is the cost of a function of package libm.
const FunctionSteps = 16

// arithmetic is an operator on numbers.
type arithmetic struct {
	event Value
	steps int
	apply func(a, b float64) float64
}

var (
	negation    = &arithmetic{Key("__unm"), 1, func(a, _ float64) float64 { return -a }}
	arithmetics = [tokenCount]*arithmetic{
		'+': {Key("__add"), 1, func(a, b float64) float64 { return a + b }},
		'-': {Key("__sub"), 1, func(a, b float64) float64 { return a - b }},
		'*': {Key("__mul"), 1, func(a, b float64) float64 { return a * b }},
		'/': {Key("__div"), 1, func(a, b float64) float64 { return a / b }},
		// The conversion keeps the compiler from fusing the product and the difference.
		'%': {Key("__mod"), 1, func(a, b float64) float64 { return a - float64(math.Floor(a/b)*b) }},
		'^': {Key("__pow"), FunctionSteps, libm.Pow},
	}
)

func (t *Thread) calculate(op *arithmetic, a, b Value, at *site) Value {
	x, leftIsNumber := t.ToNumber(a)
	y, rightIsNumber := t.ToNumber(b)
	if leftIsNumber && rightIsNumber {
		return Number(op.apply(x, y))
	}
	t.at(at)
	method := t.eitherMetamethod(a, b, op.event)
	if method.IsNil() {
		if leftIsNumber {
			t.typeError(b, "perform arithmetic on", at.right)
		}
		t.typeError(a, "perform arithmetic on", at.left)
	}
	return t.Call(method, a, b)
}

func (t *Thread) concat(a, b Value, at *site) Value {
	x, leftIsText := t.ToText(a)
	y, rightIsText := t.ToText(b)
	if leftIsText && rightIsText {
		t.Allocate(len(x) + len(y))
		return String(x + y)
	}
	t.at(at)
	method := t.eitherMetamethod(a, b, eventConcat)
	if method.IsNil() {
		if leftIsText {
			t.typeError(b, "concatenate", at.right)
		}
		t.typeError(a, "concatenate", at.left)
	}
	return t.Call(method, a, b)
}

func (t *Thread) length(v Value, at *site) Value {
	if v.kind == KindString {
		return Int(len(v.Text()))
	}
	if v.kind != KindTable {
		t.at(at)
		t.typeError(v, "get length of", at.left)
	}
	return Int(t.Len(v.Table()))
}

// compareBy calls a metamethod, if the two values have the same one.
func (t *Thread) compareBy(event, a, b Value) (result, ok bool) {
	method := t.Metamethod(a, event)
	if method.IsNil() || !t.RawEqual(method, t.Metamethod(b, event)) {
		return false, false
	}
	return t.Call(method, a, b).Truthy(), true
}

func (t *Thread) equal(a, b Value, at *site) bool {
	if a.kind != KindTable || b.kind != KindTable || a.ref == b.ref {
		return t.RawEqual(a, b)
	}
	t.at(at)
	result, _ := t.compareBy(eventEqual, a, b)
	return result
}

// Less is a < b.
func (t *Thread) Less(a, b Value) bool {
	switch {
	case a.kind != b.kind:
	case a.kind == KindNumber:
		return a.Float() < b.Float()
	case a.kind == KindString:
		t.Spend(int(min(a.bits, b.bits)) / ComparedPerStep)
		return a.Text() < b.Text()
	default:
		if result, ok := t.compareBy(eventLess, a, b); ok {
			return result
		}
	}
	return t.orderError(a, b)
}

func (t *Thread) atMost(a, b Value) bool {
	switch {
	case a.kind != b.kind:
	case a.kind == KindNumber:
		return a.Float() <= b.Float()
	case a.kind == KindString:
		return !t.Less(b, a)
	default:
		if result, ok := t.compareBy(eventAtMost, a, b); ok {
			return result
		}
		if result, ok := t.compareBy(eventLess, b, a); ok {
			return !result
		}
	}
	return t.orderError(a, b)
}

func (t *Thread) orderError(a, b Value) bool {
	if a.kind == b.kind {
		t.fail("attempt to compare two %s values", a.kind)
	}
	t.fail("attempt to compare %s with %s", a.kind, b.kind)
	return false
}
