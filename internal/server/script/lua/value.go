// Package lua is an interpreter of Lua 5.1 that counts its own work. A program is
// compiled in one pass into a tree of Go closures, which any number of threads may
// share. A run reads no clock, so whether it fits its budget depends on nothing else.
//
// Where the language leaves a result open, such as the order of a table's keys or the
// length of a list with holes, it gives that of the interpreter in Valkey.
package lua

import (
	"math"
	"unsafe"
)

// Kind is the type of a value.
type Kind uint8

// The kinds.
const (
	KindNil Kind = iota
	KindBoolean
	KindNumber
	KindString
	KindTable
	KindFunction
	KindUserdata
)

func (k Kind) String() string {
	return [...]string{"nil", "boolean", "number", "string", "table", "function", "userdata"}[k]
}

// Value is any Lua value; the zero one is nil. It is not an interface, so that numbers
// and strings need no allocation. Compare values with Thread.RawEqual.
type Value struct {
	// ref points to a string's bytes, a Table or a Function.
	ref unsafe.Pointer
	// bits is a number, a boolean or a string's length.
	bits uint64
	// hash is that of a string, or zero if it is not known yet.
	hash uint32
	kind Kind
}

// Values that there is only one of.
var (
	Nil Value
	// Null is the only userdata. It stands for JSON's null.
	Null = Value{kind: KindUserdata}
)

// Bool returns a boolean.
func Bool(b bool) Value {
	if b {
		return Value{bits: 1, kind: KindBoolean}
	}
	return Value{kind: KindBoolean}
}

// Number returns a number.
func Number(f float64) Value { return Value{bits: math.Float64bits(f), kind: KindNumber} }

// Int returns a whole number.
func Int(n int) Value { return Number(float64(n)) }

// String returns a string.
func String(s string) Value {
	return Value{ref: unsafe.Pointer(unsafe.StringData(s)), bits: uint64(len(s)), kind: KindString}
}

// Key returns a string that is quicker to look up in a table.
func Key(s string) Value {
	v := String(s)
	v.hash = hashString(s)
	return v
}

// Native is a function written in Go. It reads its arguments with Thread.Arg,
// pushes its results, and returns their number.
type Native func(*Thread) int

// Value returns the function as a value.
func (n Native) Value() Value { return (&Function{native: n}).value() }

// Function is a Native, or a Lua function with the variables that it captured.
type Function struct {
	native   Native
	proto    *prototype
	upvalues []*upvalue
	id       uint32
}

func (f *Function) value() Value { return Value{ref: unsafe.Pointer(f), kind: KindFunction} }

// Value returns the table as a value.
func (t *Table) Value() Value { return Value{ref: unsafe.Pointer(t), kind: KindTable} }

// Kind returns the type of v.
func (v Value) Kind() Kind { return v.kind }

// IsNil reports whether v is nil.
func (v Value) IsNil() bool { return v.kind == KindNil }

// Truthy reports whether v is neither nil nor false.
func (v Value) Truthy() bool { return v.kind > KindBoolean || v.bits != 0 }

// Float returns the number that v must be.
func (v Value) Float() float64 { return math.Float64frombits(v.bits) }

// Text returns the string that v is, and "" for any other value.
func (v Value) Text() string {
	if v.kind != KindString {
		return ""
	}
	return unsafe.String((*byte)(v.ref), v.bits)
}

// Table returns the table that v is, and nil for any other value.
func (v Value) Table() *Table {
	if v.kind != KindTable {
		return nil
	}
	return (*Table)(v.ref)
}

func (v Value) function() *Function {
	if v.kind != KindFunction {
		return nil
	}
	return (*Function)(v.ref)
}

// ID stands in for the address of a table or a function, and is the same in every run.
func (v Value) ID() uint32 {
	switch v.kind {
	case KindTable:
		return v.Table().id
	case KindFunction:
		return v.function().id
	}
	return 0
}

// RawEqual compares without metamethods.
func (t *Thread) RawEqual(a, b Value) bool {
	switch {
	case a.kind != b.kind:
		return false
	case a.kind == KindNumber:
		return a.Float() == b.Float()
	case a.kind != KindString:
		return a.ref == b.ref && a.bits == b.bits
	case a.bits != b.bits:
		return false
	case a.ref == b.ref:
		return true
	}
	t.Spend(int(a.bits) / ComparedPerStep)
	return a.Text() == b.Text()
}
