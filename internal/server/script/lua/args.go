package lua

// This file reads a Native's arguments, which count from 1.

// Args returns the running Native's arguments.
func (t *Thread) Args() []Value { return t.stack[t.base:][:t.frames[t.depth].args] }

// Arg returns an argument, or nil.
func (t *Thread) Arg(n int) Value {
	if n > t.frames[t.depth].args {
		return Nil
	}
	return t.stack[t.base+n-1]
}

// AnyArg returns an argument that must be there, if only as nil.
func (t *Thread) AnyArg(n int) Value {
	if n > len(t.Args()) {
		t.ArgError(n, "value expected")
	}
	return t.Arg(n)
}

// WrongArg raises the error for an argument of another kind than is wanted.
func (t *Thread) WrongArg(n int, wanted Kind) {
	got := t.Arg(n).kind.String()
	if n > len(t.Args()) {
		got = "no value"
	}
	t.ArgError(n, wanted.String()+" expected, got "+got)
}

// TableArg returns an argument that must be a table.
func (t *Thread) TableArg(n int) *Table {
	table := t.Arg(n).Table()
	if table == nil {
		t.WrongArg(n, KindTable)
	}
	return table
}

// TextArg returns an argument that must be a string or a number.
func (t *Thread) TextArg(n int) string {
	text, ok := t.ToText(t.Arg(n))
	if !ok {
		t.WrongArg(n, KindString)
	}
	return text
}

// NumberArg returns an argument that must be a number or a numeral.
func (t *Thread) NumberArg(n int) float64 {
	number, ok := t.ToNumber(t.Arg(n))
	if !ok {
		t.WrongArg(n, KindNumber)
	}
	return number
}

// LongArg is NumberArg cut to a whole number.
func (t *Thread) LongArg(n int) int { return int(Truncate(t.NumberArg(n))) }

// IntArg is the low 32 bits of LongArg, for the functions that C declares with an int.
func (t *Thread) IntArg(n int) int { return int(int32(t.LongArg(n))) }

// OptionalLong is LongArg with a default.
func (t *Thread) OptionalLong(n, absent int) int {
	if t.Arg(n).IsNil() {
		return absent
	}
	return t.LongArg(n)
}

// OptionalInt is IntArg with a default.
func (t *Thread) OptionalInt(n, absent int) int { return int(int32(t.OptionalLong(n, absent))) }
