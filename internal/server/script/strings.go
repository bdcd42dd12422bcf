package script

import (
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func (e *Engine) stringFunctions() functions {
	return functions{
		"byte":    stringByte,
		"char":    stringChar,
		"len":     func(state *lua.LState) int { return push(state, lua.LNumber(len(checkText(state, 1)))) },
		"sub":     stringSub,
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
	first := position(optInt(state, 2, 1), text)
	last := min(position(optInt(state, 3, first), text), len(text))
	first = max(first, 1)
	for i := first; i <= last; i++ {
		state.Push(lua.LNumber(text[i-1]))
	}
	return max(last-first+1, 0)
}

func stringSub(state *lua.LState) int {
	text := checkText(state, 1)
	last := min(position(optInt(state, 3, -1), text), len(text))
	first := max(position(checkInt(state, 2), text), 1)
	return push(state, lua.LString(text[min(first-1, last):last]))
}

func stringChar(state *lua.LState) int {
	text := make([]byte, state.GetTop())
	for i := range text {
		code := checkInt(state, i+1)
		if text[i] = byte(code); int(text[i]) != code {
			state.ArgError(i+1, "invalid value")
		}
	}
	return push(state, lua.LString(text))
}

func (e *Engine) stringRep(state *lua.LState) int {
	text, count := checkText(state, 1), max(0, min(checkInt(state, 2), MaxMemory+1))
	e.allocate(len(text) * count)
	return push(state, lua.LString(strings.Repeat(text, count)))
}
