package script

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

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
		text := checkText(state, arg)
		if _, precision, cut := strings.Cut(flags, "."); cut {
			most, _ := strconv.Atoi(precision) // none means 0
			text = text[:min(most, len(text))]
		}
		return pad(text, flags)
	case 'q':
		return `"` + quoter.Replace(checkText(state, arg)) + `"`
	}
	number := checkNumber(state, arg)
	switch verb {
	case 'c':
		return pad(string([]byte{byte(truncate(number))}), flags)
	case 'd', 'i':
		return fmt.Sprintf(flags+"d", truncate(number))
	case 'u':
		return fmt.Sprintf(flags+"d", uint64(truncate(number)))
	case 'o', 'x', 'X':
		return fmt.Sprintf(spec, uint64(truncate(number)))
	}
	if math.IsInf(number, 0) || math.IsNaN(number) {
		text, _ := asText(lua.LNumber(number))
		return pad(text, flags)
	}
	if !strings.Contains(flags, ".") {
		flags += ".6"
	}
	return fmt.Sprintf(flags+string(verb), number)
}

// pad fills a directive's width counting bytes, where Go would count runes.
func pad(text, flags string) string {
	digits, _, _ := strings.Cut(strings.TrimLeft(flags, "%-+ #0"), ".")
	width, _ := strconv.Atoi(digits) // none means 0
	spaces := strings.Repeat(" ", max(width-len(text), 0))
	if strings.Contains(flags, "-") {
		return text + spaces
	}
	return spaces + text
}
