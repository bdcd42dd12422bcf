package stdlib

import (
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/script/lua"
)

func stringLibrary() Fields {
	return Functions{
		"byte": stringByte, "char": stringChar, "sub": stringSub, "rep": stringRep, "format": stringFormat,
		"find": stringFind, "match": stringMatch, "gmatch": stringGmatch, "gfind": stringGmatch, "gsub": stringGsub,
		"len":     func(t *lua.Thread) int { return t.Return(lua.Int(len(t.TextArg(1)))) },
		"lower":   stringEditor(func(b []byte) { shiftLetters(b, 'A', 'a') }),
		"upper":   stringEditor(func(b []byte) { shiftLetters(b, 'a', 'A') }),
		"reverse": stringEditor(slices.Reverse[[]byte]),
	}.Fields("string.", "dump")
}

func stringEditor(edit func([]byte)) lua.Native {
	return func(t *lua.Thread) int {
		text := t.TextArg(1)
		t.Allocate(2 * len(text))
		t.Spend(len(text) / scannedPerStep)
		edited := []byte(text)
		edit(edited)
		return t.Return(lua.String(string(edited)))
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

func stringByte(t *lua.Thread) int {
	text := t.TextArg(1)
	first := position(t.OptionalLong(2, 1), text)
	last := min(position(t.OptionalLong(3, first), text), len(text))
	first = max(first, 1)
	for i := first; i <= last; i++ {
		t.Spend(1)
		t.Push(lua.Int(int(text[i-1])))
	}
	return max(last-first+1, 0)
}

func stringSub(t *lua.Thread) int {
	text := t.TextArg(1)
	first := max(position(t.LongArg(2), text), 1)
	last := min(position(t.OptionalLong(3, -1), text), len(text))
	return t.Return(lua.String(text[min(first-1, last):last]))
}

func stringChar(t *lua.Thread) int {
	t.Spend(len(t.Args()) / 4)
	text := make([]byte, len(t.Args()))
	for i := range text {
		code := t.IntArg(i + 1)
		text[i] = byte(code)
		if int(text[i]) != code {
			t.ArgError(i+1, "invalid value")
		}
	}
	return t.Return(lua.String(string(text)))
}

func stringRep(t *lua.Thread) int {
	text, count := t.TextArg(1), max(0, t.IntArg(2))
	t.Allocate(len(text) * count)
	return t.Return(lua.String(strings.Repeat(text, count)))
}
