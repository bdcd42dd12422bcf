package stdlib

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/script/lua"
)

// structLibrary packs values into bytes. Its sizes and its default byte order are those of x86-64, on any machine.
func structLibrary() Fields {
	return Functions{"pack": packStruct, "unpack": unpackStruct, "size": structSize}.Fields("struct.", "")
}

const maxIntegerBytes = 32

var fixedSizes = [256]int{'b': 1, 'B': 1, 'x': 1, 'h': 2, 'H': 2, 'f': 4, 'l': 8, 'L': 8, 'T': 8, 'd': 8}

// layout goes through a format, one field at a time.
type layout struct {
	thread    *lua.Thread
	rest      string
	bigEndian bool
	alignment int
	// lenient passes over unknown letters and digits, as struct.size does.
	lenient bool
	// The present field has this letter. Its size is zero if that depends on its value.
	letter byte
	size   int
}

func newLayout(t *lua.Thread) layout {
	format := lua.BeforeZero(t.TextArg(1))
	t.Spend(2 * len(format))
	return layout{thread: t, rest: format, alignment: 1}
}

// next reports whether there is another field.
func (l *layout) next() bool {
	for l.rest != "" {
		l.letter, l.rest = l.rest[0], l.rest[1:]
		switch l.size = fixedSizes[l.letter]; l.letter {
		case ' ':
			continue
		case '<', '>':
			l.bigEndian = l.letter == '>'
			continue
		case '!':
			if l.alignment = l.number(8); l.alignment == 0 || l.alignment&(l.alignment-1) != 0 {
				l.thread.Errorf("alignment %d is not a power of 2", l.alignment)
			}
			continue
		case 'c':
			l.size = l.number(1)
		case 'i', 'I':
			if l.size = l.number(4); l.size > maxIntegerBytes {
				l.thread.Errorf("integral size %d is larger than limit of %d", l.size, maxIntegerBytes)
			}
		default:
			if l.size == 0 && l.letter != 's' && (!l.lenient || !escapeHas('w', l.letter)) {
				l.thread.ArgError(1, fmt.Sprintf("invalid format option '%s'", []byte{l.letter}))
			}
		}
		return true
	}
	return false
}

func (l *layout) number(absent int) int {
	rest := strings.TrimLeft(l.rest, "0123456789")
	digits, n := l.rest[:len(l.rest)-len(rest)], 0
	if l.rest = rest; digits == "" {
		return absent
	}
	for _, digit := range digits {
		if n = 10*n + int(digit-'0'); n > math.MaxInt32 {
			l.thread.Errorf("integral size overflow")
		}
	}
	return n
}

func (l *layout) kind() lua.Kind {
	if l.letter == 'c' || l.letter == 's' {
		return lua.KindString
	}
	return lua.KindNumber
}

// padding returns the bytes that align the present field, if it comes after so many.
func (l *layout) padding(offset int) int {
	if l.size == 0 || l.letter == 'c' {
		return 0
	}
	size := min(l.size, l.alignment)
	return (size - offset&(size-1)) & (size - 1)
}

// ordered turns a field's bytes from little-endian to the format's order, or back.
func (l *layout) ordered(field []byte) []byte {
	if l.bigEndian {
		slices.Reverse(field)
	}
	return field
}

// unsigned converts as C does on x86-64.
func unsigned(n float64) uint64 {
	if n >= 1<<63 {
		return uint64(lua.Truncate(n-(1<<63))) ^ 1<<63
	}
	return uint64(lua.Truncate(n))
}

func (l *layout) appendNumber(dst []byte, n float64) []byte {
	var bits uint64
	switch l.letter {
	case 'f':
		bits = uint64(math.Float32bits(float32(n)))
	case 'd':
		bits = math.Float64bits(n)
	default:
		bits = unsigned(n)
	}
	var field [maxIntegerBytes]byte
	binary.LittleEndian.PutUint64(field[:], bits)
	return append(dst, l.ordered(field[:l.size])...)
}

func (l *layout) readNumber(data string) float64 {
	var field [maxIntegerBytes]byte
	l.ordered(field[:copy(field[:l.size], data)])
	switch bits := binary.LittleEndian.Uint64(field[:]); {
	case l.letter == 'f':
		return float64(math.Float32frombits(uint32(bits)))
	case l.letter == 'd':
		return math.Float64frombits(bits)
	case l.letter >= 'a':
		unused := max(64-8*l.size, 0)
		return float64(int64(bits<<unused) >> unused)
	default:
		return float64(bits)
	}
}

func packStruct(t *lua.Thread) int {
	var packed []byte
	for l, arg := newLayout(t), 2; l.next(); arg++ {
		padding := l.padding(len(packed))
		t.Allocate(padding + min(l.size, maxIntegerBytes))
		if arg > len(t.Args()) && l.letter != 'x' {
			t.ArgError(arg, l.kind().String()+" expected, got nil")
		}
		switch packed = append(packed, make([]byte, padding)...); l.letter {
		case 'x':
			packed, arg = append(packed, 0), arg-1
		case 'c', 's':
			text := t.TextArg(arg)
			if len(text) < l.size {
				t.ArgError(arg+1, "string too short") // The original names the next argument too.
			} else if l.size > 0 {
				text = text[:l.size]
			}
			t.Allocate(len(text))
			if packed = append(packed, text...); l.letter == 's' {
				packed = append(packed, 0)
			}
		default:
			packed = l.appendNumber(packed, t.NumberArg(arg))
		}
	}
	return t.Return(lua.String(string(packed)))
}

func unpackStruct(t *lua.Thread) int {
	l, data, at := newLayout(t), t.TextArg(2), t.OptionalLong(3, 1)-1
	if at == -1 {
		t.ArgError(3, "offset must be 1 or greater")
	}
	take := func(size int) string {
		if at < 0 || size < 0 || size > len(data)-at {
			t.ArgError(2, "data string too short")
		}
		at += size
		return data[at-size : at]
	}
	if strings.IndexAny(l.rest, " <>!") == 0 {
		take(0) // What is no field checks the offset too.
	}
	var values []lua.Value
	for l.next() {
		at += l.padding(at)
		switch field := take(l.size); {
		case l.letter == 'x':
		case l.letter == 's':
			text := lua.BeforeZero(data[at:])
			t.Spend(len(text) / 256)
			if at += len(text) + 1; at > len(data) {
				t.Errorf("unfinished string in data")
			}
			values = append(values, lua.String(text))
		case l.letter != 'c':
			values = append(values, lua.Number(l.readNumber(field)))
		case l.size > 0:
			values = append(values, lua.String(field))
		default:
			size := previousSize(t, values)
			values[len(values)-1] = lua.String(take(size))
		}
	}
	return t.Return(append(values, lua.Int(at+1))...)
}

func previousSize(t *lua.Thread, values []lua.Value) int {
	if len(values) > 0 {
		if size, ok := t.ToNumber(values[len(values)-1]); ok {
			return int(unsigned(size))
		}
	}
	t.Errorf("format 'c0' needs a previous size")
	return 0
}

func structSize(t *lua.Thread) int {
	l, size := newLayout(t), 0
	for l.lenient = true; l.next(); size += l.padding(size) + l.size {
		if l.letter == 's' {
			t.ArgError(1, "option 's' has no fixed size")
		} else if l.letter == 'c' && l.size == 0 {
			t.ArgError(1, "option 'c0' has no fixed size")
		}
	}
	return t.Return(lua.Int(size))
}
