// Package stdlib has the libraries that Valkey gives its scripts: Lua's own, bit, struct and
// cjson. Each function pays for its work from the thread's budget. Error texts are those
// of the originals, since a script can catch and return them.
package stdlib

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/script/lua"
)

// Fields is the contents of a library.
type Fields map[string]lua.Value

// Functions is the usual contents of a library.
type Functions map[string]lua.Native

// Fields returns the functions as values, and adds one that ends the script for each
// name in missing. Were those absent, a script could test for them and go another way.
func (f Functions) Fields(library, missing string) Fields {
	fields := Fields{}
	for name, function := range f {
		fields[name] = function.Value()
	}
	for name := range strings.FieldsSeq(missing) {
		fields[name] = lua.Native(func(t *lua.Thread) int { return Unsupported(t, library+name) }).Value()
	}
	return fields
}

// Unsupported ends a script that uses a part of Valkey that regrid lacks.
func Unsupported(t *lua.Thread, what string) int {
	t.Abort("script uses %s, which regrid does not have", what)
	return 0
}

// Table returns the fields as a read-only table.
func (f Fields) Table(t *lua.Thread) *lua.Table {
	table := t.NewTable(0, 2*len(f))
	for _, name := range slices.Sorted(maps.Keys(f)) {
		t.Set(table, lua.Key(name), f[name])
	}
	return table.Freeze()
}

// Open sets a thread's global variables to the libraries and to more.
func Open(t *lua.Thread, more Fields) {
	texts := stringLibrary().Table(t).Value()
	globals := baseLibrary()
	maps.Copy(globals, more)
	maps.Copy(globals, Fields{
		"string": texts, "table": tableLibrary().Table(t).Value(), "math": mathLibrary().Table(t).Value(),
		"bit": bitLibrary().Table(t).Value(), "cjson": jsonLibrary().Table(t).Value(), "struct": structLibrary().Table(t).Value(),
	})
	t.StringMeta, t.Globals = Fields{"__index": texts}.Table(t), globals.Table(t)
	t.Globals.Meta = Functions{"__index": missingGlobal}.Fields("", "").Table(t)
	t.Replace(t.Globals, lua.Key("_G"), t.Globals.Value())
}

// missingGlobals are those that only Valkey has.
var missingGlobals = []string{"coroutine", "os", "cmsgpack", "__redis__err__handler", "__server__err__handler"}

func refuseIfMissing(t *lua.Thread, global string) {
	if slices.Contains(missingGlobals, global) {
		Unsupported(t, global)
	}
}

func missingGlobal(t *lua.Thread) int {
	name := t.TextArg(2)
	refuseIfMissing(t, name)
	t.Errorf("Script attempted to access nonexistent global variable '%s'", name)
	return 0
}

// builder builds a string within the budget.
type builder struct {
	thread *lua.Thread
	// first is the whole string until there is more.
	first string
	text  strings.Builder
}

func (b *builder) add(text string) {
	b.thread.Spend(1)
	b.thread.Allocate(len(text))
	if b.first == "" {
		b.first = text
		return
	}
	if b.text.Len() == 0 {
		b.text.Grow(len(b.first) + len(text))
		b.text.WriteString(b.first)
	}
	b.text.Grow(len(text)) // doubles, where appending would grow by a quarter
	b.text.WriteString(text)
}

func (b *builder) value() lua.Value { return lua.String(cmp.Or(b.text.String(), b.first)) }
