package stdlib

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/regrid/regrid/internal/server/script/lua"
)

// decoder reads JSON as cjson does. Unlike a strict one, it takes any numeral of C's,
// and any bytes in a string.
type decoder struct {
	*lua.Thread
	text string
	// The current token starts at start, and the next at or after end.
	start, end int
	// token is cjson's name for it, or for what is wrong with it.
	token string
	value lua.Value
	// depth counts the lists and objects that are open.
	depth int
}

// Errorf pays for leaving what is open.
func (d *decoder) Errorf(format string, args ...any) {
	d.Unwind(d.depth)
	d.Thread.Errorf(format, args...)
}

const (
	tokenString = "T_STRING"
	tokenEnd    = "T_END"
	objectBegin = "T_OBJ_BEGIN"
	objectEnd   = "T_OBJ_END"
	listBegin   = "T_ARR_BEGIN"
	listEnd     = "T_ARR_END"
	colon       = "T_COLON"
	comma       = "T_COMMA"
)

var punctuation = [256]string{'{': objectBegin, '}': objectEnd, '[': listBegin, ']': listEnd, ':': colon, ',': comma, 0: tokenEnd}

func decodeJSON(t *lua.Thread) int {
	onlyArg(t)
	text := t.TextArg(1)
	if len(text) >= 2 && (text[0] == 0 || text[1] == 0) {
		t.Errorf("JSON parser does not support UTF-16 or UTF-32")
	}
	t.Allocate(2 * len(text))
	t.Spend(len(text) / 16)
	d := decoder{Thread: t, text: text + "\x00"}
	d.next()
	v := d.readValue()
	d.next()
	d.expect(tokenEnd, "the end")
	return t.Return(v)
}

func (d *decoder) expect(token, wanted string) {
	if d.token != token {
		d.Errorf("Expected %s but found %s at character %d", wanted, d.token, d.start+1)
	}
}

func (d *decoder) readValue() lua.Value {
	if d.token != objectBegin && d.token != listBegin {
		if d.value.IsNil() {
			d.expect("", "value")
		}
		return d.value
	}
	d.depth++
	if d.depth > maxJSONDepth {
		d.Errorf("Found too many nested data structures (%d) at character %d", d.depth, d.end)
	}
	table, closing, wanted := d.NewTable(0, 0), listEnd, "comma or array end"
	if d.token == objectBegin {
		closing, wanted = objectEnd, "comma or object end"
	}
	d.next()
	for i := 1; i > 1 || d.token != closing; i++ {
		key := lua.Int(i)
		if closing == objectEnd {
			key = d.readKey()
		}
		d.Set(table, key, d.readValue())
		d.next()
		if d.token == closing {
			break
		}
		d.expect(comma, wanted)
		d.next()
	}
	d.depth--
	return table.Value()
}

func (d *decoder) readKey() lua.Value {
	d.expect(tokenString, "object key string")
	key := d.value
	d.next()
	d.expect(colon, "colon")
	d.next()
	return key
}

func (d *decoder) next() {
	d.Spend(1)
	rest := strings.TrimLeft(d.text[d.end:], " \t\n\r")
	d.start = len(d.text) - len(rest)
	d.end, d.token, d.value = d.start+1, punctuation[rest[0]], lua.Nil
	switch {
	case d.token != "":
	case rest[0] == '"':
		d.readString()
	case strings.HasPrefix(rest, "true"):
		d.end, d.token, d.value = d.start+4, "T_BOOLEAN", lua.Bool(true)
	case strings.HasPrefix(rest, "false"):
		d.end, d.token, d.value = d.start+5, "T_BOOLEAN", lua.Bool(false)
	case strings.HasPrefix(rest, "null"):
		d.end, d.token, d.value = d.start+4, "T_NULL", lua.Null
	default:
		d.readNumber(rest)
	}
}

var numeral = regexp.MustCompile(`^(?i)[-+]?(inf(inity)?|nan(\(\w*\))?|0x([0-9a-f]+\.?[0-9a-f]*|\.[0-9a-f]+)(p[-+]?\d+)?|(\d+\.?\d*|\.\d+)(e[-+]?\d+)?)`)

func (d *decoder) readNumber(rest string) {
	text := rest[:strings.IndexAny(rest, ",]} \t\n\r\x00")]
	if strings.Trim(text, "0123456789") != "" {
		d.Spend(8 + 2*len(text))
		text = numeral.FindString(text)
	}
	number, ok := d.ToNumber(lua.String(text))
	switch {
	case ok && rest[0] != '.':
		d.end, d.token, d.value = d.start+len(text), "T_NUMBER", lua.Number(number)
	case rest[0] == '-' || rest[0] == '+':
		d.token = "invalid number"
	default:
		d.token = "invalid token"
	}
}

func (d *decoder) readString() {
	var decoded []byte
	for {
		rest := d.text[d.end:]
		plain := rest[:strings.IndexAny(rest, "\"\\\x00")]
		d.end += len(plain)
		switch d.text[d.end] {
		case 0:
			d.start, d.token = d.end, "unexpected end of string"
			return
		case '"':
			if decoded != nil {
				plain = string(append(decoded, plain...))
			}
			d.end, d.token, d.value = d.end+1, tokenString, lua.String(plain)
			return
		}
		d.Spend(1)
		r, size, problem := unescape(d.text[d.end:])
		if problem != "" {
			d.start, d.token = d.end, problem
			return
		}
		decoded, d.end = utf8.AppendRune(append(decoded, plain...), r), d.end+size
	}
}

// unescape reads the escape that a text starts with.
func unescape(text string) (r rune, size int, problem string) {
	if i := strings.IndexByte(`"\/bfnrt`, text[1]); i >= 0 {
		return rune("\"\\/\b\f\n\r\t"[i]), 2, ""
	}
	if text[1] != 'u' {
		return 0, 0, "invalid escape code"
	}
	first := codeUnit(text)
	if first >= 0 && !utf16.IsSurrogate(first) {
		return first, 6, ""
	}
	if first >= 0 {
		r = utf16.DecodeRune(first, codeUnit(text[6:]))
		if r != utf8.RuneError {
			return r, 12, ""
		}
	}
	return 0, 0, "invalid unicode escape code"
}

// codeUnit reads \uXXXX, or returns -1.
func codeUnit(text string) rune {
	if len(text) < 6 || !strings.HasPrefix(text, `\u`) {
		return -1
	}
	unit, err := strconv.ParseUint(text[2:6], 16, 16)
	if err != nil {
		return -1
	}
	return rune(unit)
}
