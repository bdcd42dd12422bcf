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
	readOnly, isParent bool
	spans              []span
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
}

// ParseCatalog takes the reply to COMMAND.
func ParseCatalog(reply resp.Value) (Catalog, bool) {
	c := Catalog{}
	c.add(reply.Elems)
	return c, reply.Kind == resp.Array
}

func (c Catalog) add(entries []resp.Value) {
	for _, entry := range entries {
		subcommands := elem(entry, 9).Elems
		c[string(elem(entry, 0).Bytes)] = description{hasWord(elem(entry, 2), "readonly"), len(subcommands) > 0, spansOf(entry)}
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
	_, known := c[strings.ToLower(name)]
	return known
}

// KeysOf reports false for a command that the node does not have.
func (c Catalog) KeysOf(words []string) (Keys, bool) {
	name := strings.ToLower(words[0])
	d, known := c[name]
	if d.isParent && len(words) > 1 {
		d, known = c[name+"|"+strings.ToLower(words[1])]
	}
	keys := Keys{Written: -1, Splits: slices.Equal(d.spans, []span{{first: 1, last: -1, step: 1}})}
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
	for at := max(s.first, 1); at < min(end, len(words)); at += max(s.step, 1) {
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
