package routing

import (
	"slices"
	"strconv"
	"strings"

	"github.com/regrid/regrid/internal/resp"
)

// Catalog says where each command has its keys, as a node's reply to COMMAND does. It never changes.
type Catalog map[string]description

type description struct {
	writes, readOnly, isStep, isParent bool
	// tells is set if it gives out or moves what a key holds, and varies if that depends on a GET among its options.
	tells, varies bool
	spans         []span
}

// span gives the positions of some keys. last counts from the end if it is negative. If counter is set, the word there
// gives their number. If keyword is set, a key follows that word, which comes no earlier than first.
type span struct {
	first, last, step, counter int
	keyword                    string
	readOnly                   bool
}

// Keys are those of one command. Its id belongs to the first.
type Keys struct {
	All []string
	// Written is the index of the first that the command may change, or -1.
	Written int
	// Splits is set if all its arguments are keys. In several slots, it then runs key by key.
	Splits bool
	// Writes and ReadOnly are the command's flags. IsStep is set if it can be part of a transaction.
	Writes, ReadOnly, IsStep bool
	// Tells is set if it gives out or moves what a key holds.
	Tells bool
	// Keyless is set if no spelling of it has keys.
	Keyless bool
}

// ParseCatalog takes the reply to COMMAND.
func ParseCatalog(reply resp.Value) (Catalog, bool) {
	c := Catalog{}
	c.add(reply.Elems)
	return c, reply.Kind == resp.Array
}

func (c Catalog) add(entries []resp.Value) {
	for _, entry := range entries {
		flags, specs, subcommands := elem(entry, 2), elem(entry, 8), elem(entry, 9).Elems
		c[string(elem(entry, 0).Bytes)] = description{
			writes: hasWord(flags, "write"), readOnly: hasWord(flags, "readonly"), isStep: !hasWord(flags, "noscript"), isParent: len(subcommands) > 0,
			tells:  slices.ContainsFunc(specs.Elems, func(spec resp.Value) bool { return hasWord(field(spec, "flags"), "access") }),
			varies: hasWord(field(elem(specs, 0), "flags"), "variable_flags"), spans: spansOf(entry),
		}
		c.add(subcommands)
	}
}

func spansOf(entry resp.Value) (spans []span) {
	for _, spec := range elem(entry, 8).Elems {
		begin, find := field(field(spec, "begin_search"), "spec"), field(field(spec, "find_keys"), "spec")
		at := int(field(begin, "index").Int)
		s := span{first: at, last: int(field(find, "lastkey").Int), step: int(field(find, "keystep").Int), readOnly: hasWord(field(spec, "flags"), "RO")}
		switch {
		case hasWord(begin, "keyword"):
			s.first, s.keyword = int(field(begin, "startfrom").Int), string(field(begin, "keyword").Bytes)
		case hasWord(find, "keynumidx"):
			s.first, s.counter = at+int(field(find, "firstkey").Int), at+int(field(find, "keynumidx").Int)
		case s.last >= 0:
			s.last += at
		}
		spans = append(spans, s)
	}
	return spans
}

// Has reports whether the node has a command of that name.
func (c Catalog) Has(name string) bool {
	_, known := c.find(name)
	return known
}

// find allocates nothing for a command's name, in whatever case.
func (c Catalog) find(name string) (description, bool) {
	lower := append(make([]byte, 0, 64), name...)
	for i, letter := range lower {
		if 'A' <= letter && letter <= 'Z' {
			lower[i] += 'a' - 'A'
		}
	}
	d, known := c[string(lower)]
	return d, known
}

// KeysOf reports false for a command that the node does not have. The keys may share memory with the words.
func (c Catalog) KeysOf(words []string) (Keys, bool) {
	d, known := c.find(words[0])
	if d.isParent && len(words) > 1 {
		d, known = c.find(words[0] + "|" + words[1])
	}
	isGet := func(word string) bool { return strings.EqualFold(word, "get") }
	keys := Keys{
		Written: -1, Splits: len(d.spans) == 1 && d.spans[0] == span{first: 1, last: -1, step: 1},
		Writes: d.writes, ReadOnly: d.readOnly, IsStep: d.isStep, Keyless: len(d.spans) == 0,
		Tells: d.tells && (!d.varies || slices.ContainsFunc(words[min(3, len(words)):], isGet)),
	}
	for _, s := range d.spans {
		before := len(keys.All)
		keys.All = s.appendKeys(keys.All, words)
		if keys.Written < 0 && len(keys.All) > before && !d.readOnly && !s.readOnly {
			keys.Written = before
		}
	}
	return keys, known
}

func (s span) appendKeys(keys, words []string) []string {
	end := s.last + 1
	switch {
	case s.keyword != "":
		for at := max(s.first, 1); at+1 < len(words); at++ {
			if strings.EqualFold(words[at], s.keyword) {
				keys = append(keys, words[at+1])
			}
		}
		return keys
	case s.counter > 0 && s.counter < len(words):
		number, _ := strconv.ParseInt(words[s.counter], 10, 24) // the node refuses a bad one
		end = s.first + s.step*int(number)
	case s.last < 0:
		end += len(words)
	}
	start, end := max(s.first, 1), min(end, len(words))
	if keys == nil && s.step <= 1 && start < end {
		return words[start:end:end]
	}
	for at := start; at < end; at += max(s.step, 1) {
		keys = append(keys, words[at])
	}
	return keys
}

// elem gives the zero value for what is not there, and so does field.
func elem(v resp.Value, position int) resp.Value {
	if position >= len(v.Elems) {
		return resp.Value{}
	}
	return v.Elems[position]
}

func field(v resp.Value, name string) resp.Value {
	for i := 0; i < len(v.Elems); i += 2 {
		if string(v.Elems[i].Bytes) == name {
			return elem(v, i+1)
		}
	}
	return resp.Value{}
}

func hasWord(v resp.Value, word string) bool {
	return slices.ContainsFunc(v.Elems, func(e resp.Value) bool { return string(e.Bytes) == word })
}
