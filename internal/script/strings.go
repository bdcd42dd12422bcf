package script

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func (e *Engine) stringFunctions() functions {
	return functions{
		"byte":    stringByte,
		"find":    e.stringFind,
		"format":  e.stringFormat,
		"gmatch":  e.stringGmatch,
		"gsub":    e.stringGsub,
		"lower":   e.stringEditor(func(b []byte) { shiftLetters(b, 'A', 'a') }),
		"match":   e.stringMatch,
		"rep":     e.stringRep,
		"reverse": e.stringEditor(slices.Reverse[[]byte]),
		"upper":   e.stringEditor(func(b []byte) { shiftLetters(b, 'a', 'A') }),
	}
}

// builder builds a string within the budget.
type builder struct {
	budget *budget
	text   strings.Builder
}

func (b *builder) add(text string) {
	b.budget.spend(1)
	b.budget.allocate(len(text))
	b.text.Grow(len(text)) // doubles, where appending would grow by a quarter
	b.text.WriteString(text)
}

func (b *builder) value() lua.LString { return lua.LString(b.text.String()) }

func (e *Engine) stringEditor(edit func([]byte)) lua.LGFunction {
	return func(state *lua.LState) int {
		text := checkText(state, 1)
		e.allocate(2 * len(text))
		edited := []byte(text)
		edit(edited)
		return push(state, lua.LString(edited))
	}
}

// shiftLetters changes case in ASCII only, so that binary values survive it.
func shiftLetters(text []byte, from, to byte) {
	for i, c := range text {
		if c-from < 26 {
			text[i] = c - from + to
		}
	}
}

// position turns an index that may count from the end into one from the start.
// Both count from 1.
func position(index int, text string) int {
	if index < 0 {
		return max(len(text)+index+1, 0)
	}
	return index
}

func stringByte(state *lua.LState) int {
	text := checkText(state, 1)
	first := position(state.OptInt(2, 1), text)
	last := min(position(state.OptInt(3, first), text), len(text))
	first = max(first, 1)
	for i := first; i <= last; i++ {
		state.Push(lua.LNumber(text[i-1]))
	}
	return max(last-first+1, 0)
}

func (e *Engine) stringRep(state *lua.LState) int {
	text, count := checkText(state, 1), max(0, min(state.CheckInt(2), MaxMemory+1))
	e.allocate(len(text) * count)
	return push(state, lua.LString(strings.Repeat(text, count)))
}

// directive allows two digits of width and of precision, as Lua does.
var directive = regexp.MustCompile(`^%[-+ #0]{0,5}\d{0,2}(\.\d{0,2})?[cdiouxXeEfgGqs]`)

var quoter = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

func (e *Engine) stringFormat(state *lua.LState) int {
	format, out := checkText(state, 1), builder{budget: &e.budget}
	for arg := 2; ; {
		literal, rest, found := strings.Cut(format, "%")
		if out.add(literal); !found {
			return push(state, out.value())
		}
		if strings.HasPrefix(rest, "%") {
			out.add("%")
			format = rest[1:]
			continue
		}
		spec := directive.FindString(format[len(literal):])
		if spec == "" {
			state.RaiseError("invalid option to 'format'")
		}
		e.spend(8)
		out.add(formatArg(state, spec, arg))
		format, arg = rest[len(spec)-1:], arg+1
	}
}

// formatArg bridges the differences between C's printf and Go's.
func formatArg(state *lua.LState, spec string, arg int) string {
	flags, verb := spec[:len(spec)-1], spec[len(spec)-1]
	switch verb {
	case 's':
		return fmt.Sprintf(spec, checkText(state, arg))
	case 'q':
		return `"` + quoter.Replace(checkText(state, arg)) + `"`
	}
	number := float64(state.CheckNumber(arg))
	switch verb {
	case 'c':
		return fmt.Sprintf(flags+"s", []byte{byte(truncate(number))})
	case 'd', 'i', 'u':
		return fmt.Sprintf(flags+"d", truncate(number))
	case 'o', 'x', 'X':
		return fmt.Sprintf(spec, uint64(truncate(number)))
	}
	if !strings.Contains(flags, ".") {
		flags += ".6"
	}
	return fmt.Sprintf(flags+string(verb), number)
}
