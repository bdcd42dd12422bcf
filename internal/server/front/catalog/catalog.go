// Package catalog renders the reply to COMMAND, from which clients learn where a command's
// keys are, and whether it writes. It has no tips, since those would have clients split a
// command or send it to every node, and any one node serves it whole.
package catalog

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// catalog describes every command. It never changes.
type catalog struct {
	entries      map[string]*entry
	names        []string
	resp2, resp3 func() []byte
}

type entry struct {
	name              string
	arity             int
	flags, categories []string
	keys              keySpec
	subcommands       []*entry
}

// newCatalog returns the catalog of these commands, and of those on registers.
func newCatalog(builtins builtin.Table) *catalog {
	c := &catalog{entries: map[string]*entry{}}
	for _, spec := range command.Specs() {
		c.entries[spec.Name] = describeSpec(spec)
	}
	for name, b := range builtins {
		c.entries[name] = describeBuiltin(name, b)
	}
	c.names = slices.Sorted(maps.Keys(c.entries))
	for _, name := range c.names {
		for _, sub := range c.entries[name].subcommands {
			c.entries[sub.name] = sub
		}
	}
	c.resp2 = sync.OnceValue(func() []byte { return c.append(nil, c.names, false) })
	c.resp3 = sync.OnceValue(func() []byte { return c.append(nil, c.names, true) })
	return c
}

func describeSpec(spec *command.Spec) *entry {
	e := &entry{name: spec.Name, arity: spec.Arity}
	e.keys = keySpec{spec.FirstKey, spec.LastKey, spec.KeyStep, spec.Counted, spec.KeyWords, -spec.Arity}
	if spec.Name == "once" { // It has the rights of what it wraps, and its keys too.
		e.flags, e.categories = []string{"write", "denyoom", "noscript"}, []string{"write"}
		return e
	}
	e.describeRight(acl.Named(spec.Name))
	if spec.FirstKey == 0 {
		e.flags = append(e.flags, "no_mandatory_keys")
		if !spec.Write {
			e.flags = slices.Insert(e.flags, 0, "readonly")
		}
	}
	if spec.Counted { // KeyWords do not count: the first key gives the slot, and at this flag some clients ask for each command's keys.
		e.flags = append(e.flags, "movablekeys")
	}
	if spec.MayGrow() {
		e.flags = slices.Insert(e.flags, 1, "denyoom")
	}
	return e
}

func describeBuiltin(name string, b builtin.Command) *entry {
	e := &entry{name: name, arity: b.Arity, keys: builtinKeys[name]}
	if b.Right != 0 {
		e.describeRight(b.Right)
	}
	for word, sub := range b.Subcommands {
		e.subcommands = append(e.subcommands, describeBuiltin(name+"|"+word, sub))
	}
	slices.SortFunc(e.subcommands, func(a, b *entry) int { return strings.Compare(a.name, b.name) })
	return e
}

// describeRight sets the flags that follow from a command's categories.
func (e *entry) describeRight(right acl.Command) {
	e.categories = right.Categories()
	has := func(category string) bool { return slices.Contains(e.categories, category) }
	for _, flag := range []struct {
		name  string
		holds bool
	}{
		{"write", has("write")}, {"readonly", has("read")}, {"admin", has("admin")}, {"pubsub", has("pubsub")},
		{"noscript", !right.IsCallable() && e.name != "time" && e.name != "select"},
		{"blocking", has("blocking")}, {"fast", has("fast")}, {"no_auth", right.IsOpen()},
	} {
		if flag.holds {
			e.flags = append(e.flags, flag.name)
		}
	}
}

// whole returns the reply that describes them all. The caller must not change it.
func (all *catalog) whole(resp3 bool) []byte {
	if resp3 {
		return all.resp3()
	}
	return all.resp2()
}

// append appends the reply that describes some commands, whose names are in lower case.
func (all *catalog) append(b []byte, names []string, resp3 bool) []byte {
	b = resp.AppendArray(b, len(names))
	for _, name := range names {
		if e := all.entries[name]; e != nil {
			b = e.append(b, resp3)
		} else {
			b = resp.AppendNull(b, resp3)
		}
	}
	return b
}

func (e *entry) append(b []byte, resp3 bool) []byte {
	b = resp.AppendInt(resp.AppendBulk(resp.AppendArray(b, 10), e.name), int64(e.arity))
	b = appendWords(b, "", e.flags)
	for _, n := range []int{e.keys.first, e.keys.last, e.keys.step} {
		b = resp.AppendInt(b, int64(n))
	}
	b = resp.AppendArray(appendWords(b, "@", e.categories), 0)
	b = resp.AppendArray(e.keys.append(b, useOfKeys[e.name], resp3), len(e.subcommands))
	for _, sub := range e.subcommands {
		b = sub.append(b, resp3)
	}
	return b
}

func appendWords(b []byte, prefix string, words []string) []byte {
	b = resp.AppendArray(b, len(words))
	for _, word := range words {
		b = resp.AppendSimple(b, prefix+word)
	}
	return b
}
