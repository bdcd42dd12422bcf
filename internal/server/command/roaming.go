package command

import (
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/script/lua"
)

// A script roams if it may use keys that it is not given, or may publish. Only running it shows which, so it must carry its user's rights, and wait for
// more of its connection's commands. This file spares the other scripts that: those in whose calls each key is plainly one of KEYS.
// No promise rests on it. A script that is wrongly taken to roam is slower, and one that is wrongly taken not to is refused its other keys.

// outline is a script's words, as lua.Words gives them.
type outline struct {
	words []string
	// partner gives the place of each bracket's other half.
	partner []int
	// aliases has the variables that get a value. It is true for those that only ever get one of KEYS, as they are declared.
	aliases map[string]bool
}

// roams takes time in proportion to the source. One that does not compile may give either answer.
func roams(source []byte) bool {
	o := outline{words: lua.Words(string(source)), aliases: map[string]bool{}}
	if !o.pairBrackets() {
		return false
	}
	o.findAliases()
	if _, changed := o.aliases["KEYS"]; changed {
		return true
	}
	for i, word := range o.words {
		switch isGlobal := o.at(i-1) != "."; {
		case word == "_G", word == "KEYS" && !o.onlyReads(i):
			return true
		case isGlobal && (word == "redis" || word == "server") && !o.keepsToKeys(i):
			return true
		}
	}
	return false
}

func (o *outline) at(i int) string {
	if i < 0 || i >= len(o.words) {
		return ""
	}
	return o.words[i]
}

func (o *outline) has(i int, words ...string) bool {
	return i >= 0 && i+len(words) <= len(o.words) && slices.Equal(o.words[i:i+len(words)], words)
}

func (o *outline) pairBrackets() bool {
	var open []int
	o.partner = make([]int, len(o.words))
	for i, word := range o.words {
		switch o.partner[i] = i; word {
		case "(", "[", "{":
			open = append(open, i)
		case ")", "]", "}":
			if len(open) == 0 {
				return false
			}
			first := open[len(open)-1]
			o.partner[first], o.partner[i], open = i, first, open[:len(open)-1]
		}
	}
	return len(open) == 0
}

// onlyReads reports whether a mention of KEYS passes it to nothing that could change it.
func (o *outline) onlyReads(i int) bool {
	return o.at(i+1) == "[" || o.at(i-1) == "#" || o.has(i-2, "unpack", "(") || o.has(i-2, "ipairs", "(")
}

func (o *outline) findAliases() {
	for i, word := range o.words {
		switch word {
		case "=", "in":
			o.assign(i)
		case "function":
			for i++; lua.IsName(o.at(i)) || slices.Contains([]string{".", ":", "(", ","}, o.at(i)); i++ {
				o.aliases[o.at(i)] = false
			}
		}
	}
}

// assign notes the targets before an equals sign, or before the "in" of a loop.
func (o *outline) assign(sign int) {
	first := sign - 1
	for {
		for o.at(first) == "]" {
			first = o.partner[first] - 1
		}
		if !lua.IsName(o.at(first)) || o.at(first-1) != "," && o.at(first-1) != "." {
			break
		}
		first -= 2
	}
	declares, value := o.at(first-1) == "local", sign+1
	for i := max(first, 0); i < sign; i = max(i, o.partner[i]) + 1 {
		if !lua.IsName(o.words[i]) || o.at(i-1) == "." {
			continue
		}
		end, several := o.key(value)
		was, known := o.aliases[o.words[i]]
		o.aliases[o.words[i]] = declares && end > value && (was || !known)
		if !several {
			declares, value = declares && end > value && o.at(end) == ",", end+1
		}
	}
}

// key returns the end of an expression that is KEYS[...], or else unpack(KEYS ...) as the last of its list, which gives several. For any other it returns i.
func (o *outline) key(i int) (end int, several bool) {
	if several = o.has(i, "unpack", "(", "KEYS"); !several && !o.has(i, "KEYS", "[") {
		return i, false
	}
	end = o.partner[i+1] + 1
	next := o.at(end)
	if continues := next == "and" || next == "or" || next != "" && strings.ContainsAny(next[:1], `.:[({"+-*/%^<>=~`); continues {
		return i, false
	}
	return end, several && next != ","
}

// keepsToKeys judges a mention of the library redis.
func (o *outline) keepsToKeys(i int) bool {
	if name := o.at(i + 2); o.at(i+1) != "." || name != "call" && name != "pcall" {
		return o.at(i+1) == "."
	}
	name, isLiteral := strings.CutPrefix(o.at(i+4), `"`)
	if o.at(i+3) != "(" || !isLiteral || o.at(i+5) != "," && o.at(i+5) != ")" {
		return false
	}
	s := Lookup([]byte(name))
	if s == nil {
		return !strings.EqualFold(name, "memory")
	}
	return !s.Counted && !s.right.Publishes() && o.argumentsKeep(s, i+5, o.partner[i+3])
}

// argumentsKeep judges those of a call, from the comma behind the command's name to the closing bracket.
func (o *outline) argumentsKeep(s *Spec, comma, closing int) bool {
	afterKeyWord := false
	for n := 1; comma < closing; n++ {
		start := comma + 1
		for comma = start; comma < closing && o.words[comma] != ","; {
			comma = max(comma, o.partner[comma]) + 1
		}
		isKey := afterKeyWord || n <= s.LastKey || s.LastKey < 0 && (n-1)%s.KeyStep == 0
		spreads := comma == closing && (o.words[comma-1] == ")" || o.words[comma-1] == "...")
		mayHoldKeys := spreads && (s.LastKey < 0 || s.KeyWords != nil)
		if end, _ := o.key(start); (isKey || mayHoldKeys) && end != comma && (comma != start+1 || !o.aliases[o.words[start]]) {
			return false
		}
		afterKeyWord = slices.Contains(s.KeyWords, strings.ToLower(strings.TrimPrefix(o.at(start), `"`)))
	}
	return true
}
