package register

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"testing"
)

// probeGrammar makes single uses of operators and libraries, with awkward values. Its
// form is that of luaGrammar.
var probeGrammar = map[string][]string{
	"int": {"0|1|2|3|4|5|7|8|9|-1|-2|-5|16|33|100"},
	"num": {
		"<int>", "<int>", "0.5|-2.5|1.5|0.1|1/3|1e-7|1e16|99999999999999|123456789012345678|2^31|-2^31|2^32+1|2^53|2^63|2^64|1e100|1e308|5e-324|1/0|-1/0|0/0|zero|-zero|255|97",
	},
	"str": {
		`''|'a'|'abc'|'hello world'|'A\0b'|'\200\255'|'a,b,,c'|'#'|'\n\r"'|('x'):rep(120)`,
		`'10'|' 12 '|'0x1F'|'1e2'|'-3.5'|'1e'|'.5'|'5.'|'inf'|'nan'|'-nan'|'1 2'|'0x'|'010'|'+7'|'-ff'|'z'|'1_0'|'0x1p4'|'99999999999999999999'|'nan('`,
	},
	"key":  {"<int>", "<int>|<int>|<str>|<num>|true|false", "'id'|'name'|'lat'|'lng'|'eta'|'rider'|'zone'|'n'", "<odd>|<int>|<int>"},
	"odd":  {"nil|ARGV[9]|0/0|-zero|zero|1/0|-1/0|0.5|2^31|2^53|-1|''|false|cjson.null"},
	"zero": {"0|-0|0*-1|zero|up", "<zero> and <zero>|<zero> or <zero>|(<zero>)|not <zero>|- <zero>|<zero> + <zero>|<zero> == <zero>|nil|1"},
	"item": {"<int>|nil", "<int>|<str>|nil|false"},
	"items": {
		"<item>", "<item>, <items>", "<item>, <item>, <item>, <items>", "[<key>] = <item>, <items>|x = 1, y = <item>, <items>", "unpack({<items>})|<items>",
		"<ten><ten><items>|<ten><ten><ten><ten><ten><items>",
	},
	"ten":   {"1, 2, <item>, 4, 5, <item>, 7, 8, 9, <item>, "},
	"table": {"{}|{1, 2, 3}|{'b', 'a', 'c'}", "{<items>}", "{<items>}", "{3, 1, 2, 9, 2, 7, 5, 0}|{<table>, a = <table>}"},
	"any":   {"<int>|nil|true", "<num>", "<num>", "<str>", "<str>", "<table>|nil|false|cjson.null|meta"},
	"args":  {"<any>", "<any>, <any>", "<any>, <any>, <any>", "<num>, <num>", "<str>, <int>, <int>", "<table>, <int>, <int>", ""},
	"edit": {
		"t[<key>] = <item>", "t[<int>] = <item>|t[#t + 1] = 1|t[#t] = nil", "table.insert(t, <item>)|table.insert(t, <int>, <item>)",
		"table.remove(t)|table.remove(t, <int>)", "for i = <int>, <int> do t[i] = <item> end|for i = 20, 1, -3 do t[i] = i end", "rawset(t, <key>, <item>)",
		"for k in pairs(t) do if k ~= <key> then t[k] = nil end end|t[next(t) or 1] = nil",
	},
	"edits":  {"<edit>", "<edit> <edits>", "<edit> <edit> <edit> <edits>"},
	"binary": {"+|-|*|/|%|..|==|<|<=|>|>=|and|or"},
	"function": {
		"tostring|tonumber|tonumber|type|select|unpack|next|rawget|rawequal|assert|error|ipairs|setmetatable|pcall",
		"string.byte|string.char|string.find|string.len|string.lower|string.match|string.rep|string.reverse|string.sub|string.upper|string.gsub",
		"table.concat|table.getn|table.insert|table.maxn|table.remove|table.sort",
		"math.abs|math.ceil|math.floor|math.fmod|math.frexp|math.ldexp|math.max|math.min|math.modf|math.sqrt|math.deg|math.rad|math.log|math.exp|math.pow|math.log10",
		"bit.tobit|bit.bnot|bit.band|bit.bor|bit.bxor|bit.lshift|bit.rshift|bit.arshift|bit.rol|bit.ror|bit.bswap|bit.tohex",
		"cjson.encode|cjson.decode|redis.sha1hex|redis.status_reply|redis.error_reply|redis.log|rawset",
	},
	"flags": {"||-|0|+| |#|-0|+0|#0| +"},
	"size":  {"||5|12|.0|.2|8.3|.17|.|30.20|100"},
	"json": {
		`1|-0|1.5e3|true|null|"a"|[]|{}|12345678901234567890`, `[<json>, <json>]|[<json>,<json>,<json>]|{"id": <json>, "name":<json>}|{"a":<json>,"b":1,"a":2,"zone":<json>}`,
		`"\\u00e9\\n\\/"|"\\ud83d\\ude95"|"\\ud83d"|"\\x"|"\\u12"|"open|"\200\t"|01|+1|0x1F|.5|5.|1e|-|nan|Infinity|-inf|tru|nil|[1,]|{1:2}|{"a" 1}|[1 2]|,|}|`,
	},
	"pattern": {"a|%d|.|%s", "<pattern><pattern>", "(<pattern>)|%w+|[a-c]*|.-|()|^|$|%|[|%b|%f|%1|%0|)|\\0|[^%s,]+|%bab|%f[%a]"},
	"word":    {"'GET'|'INCR'|'INCRBY'|'INCRBYFLOAT'|'SET'|'APPEND'|'GETRANGE'|'DEL'|'STRLEN'|'MGET'|'TYPE'|'SETBIT'|'GETBIT'|'BITCOUNT'"},
	"probe": {
		"return <function>(<args>)", "return <function>(<args>)", "return <function>(<args>)", "local f = <function> local r = {f(<args>)} return r",
		"local a, b = <any>, <any> return a <binary> b|return (<any>) <binary> (<any>)|local a = {x = <any>} return a.x <binary> up",
		"local a, b = <num>, <num> return a % b, a / b, a ^ b, a .. b|local a = <any> return -a, not a|local a = <any> return #a",
		"local a = <any> return a.x|local a = <any> a.x = 1|local a = <any> return a(1)|local a = <any> return a:len()|local a = {} a[<any>] = 1",
		"local t = <table> <edits> return #t, t", "local t = <table> <edits> return cjson.encode(t)", "local t = <table> <edits> return #t, unpack(t)",
		"local t = <table> local ok, problem = pcall(function() t[<odd>] = <item> end) return ok, problem, t, t[<odd>], rawget(t, <odd>), next(t, <odd>)",
		"local t = {a = 1, b = 2, c = 3} return pcall(rawset, t, <odd>, 1), t, {x = 1, [<odd>] = 2, y = 3}|local t = {[<table>] = 1} t[next(t)] = 2 return t",
		"local t = setmetatable(<table>, {__newindex = rawset, __index = function(_, k) return k end}) t[<odd>] = <item> return t[<odd>], t",
		"if <zero> then end return <zero>, <zero>|while <zero> do break end return <zero>|repeat until <zero> or 1 return <zero>|local a = <zero> return a, <zero>",
		"return ('%<flags><size>d'):format(<num>), ('%<flags><size>x'):format(<num>), ('%<flags><size>o'):format(<num>), ('%<flags><size>X'):format(<int>)",
		"return ('%<flags><size>f'):format(<num>), ('%<flags><size>g'):format(<num>), ('%<flags><size>E'):format(<num>), ('%<flags><size>G'):format(<num>)",
		"return ('%<flags><size>s'):format(<str>), ('%q'):format(<str>), ('%<flags><size>c'):format(<num>), ('%u %i %%'):format(<num>, <any>)|return ('%<flags>y'):format(1)",
		"return cjson.decode('<json>')", "return cjson.encode(cjson.decode('<json>'))",
		"return (<str>):find('<pattern>', <int>)|return (<str>):match('<pattern>')|return (<str>):gsub('<pattern>', <any>)|return (<str>):gsub('<pattern>', '%1%')",
		"local t = {} for a, b in (<str>):gmatch('<pattern>') do t[#t + 1] = {a, b} end return t",
		"local t = {} for i = 1, 5 + <int> do t[i] = {i * <int> % 7, i} end table.sort(t, function(a, b) return a[1] < b[1] end) return t",
		"local t = <table> table.sort(t) return t|local t = {1, 2, 3, 4, 5, 6} table.sort(t, function() return <int> > 2 end) return t",
		"local t = {} for i = <any>, <num>, <num> do t[#t + 1] = i if #t > 3 then break end end return t|for k in <any> do end",
		"local function f(...) return arg, select('#', 1) end return f(<args>)|local function f(a, ...) return arg, ... end return f(<args>)",
		"local function f() error(<any>, <int>) end\nlocal function g() return f() end\nlocal function h() g() end\nh()",
		"return pcall(error, <table>)|return pcall(error, {err = <any>})|KEYS[<int>] = 1 ARGV[<int>] = 2 return KEYS, ARGV",
		"return xpcall(function() error(<any>) end, function(e) return type(e), 2 end)",
		"local a, t = 1, {5, 6, 7} local function f() a = a + 1 return a end t[a] = f() return a <binary> f(), t[a], {[a] = f()}, t",
		"redis.call('SET', KEYS[1], <num>) return redis.call('GET', KEYS[1])",
		"redis.call('SET', KEYS[1], 10) return redis.pcall(<word>, KEYS[1], <args>)|redis.call('DEL', KEYS[1]) return redis.call(<word>, KEYS[1])",
	},
}

// probeStart has show, which spells all that a script can tell of a value.
const (
	probeStart = `local zero, up = tonumber('0'), nil
local events = {}
for _, e in ipairs{'add', 'sub', 'mul', 'div', 'mod', 'unm', 'concat', 'lt', 'eq', 'call', 'index', 'tostring'} do events['__' .. e] = function() return e end end
local meta = setmetatable({}, events)
local function show(v)
  if type(v) == 'number' then return ('%.17g'):format(v) end
  if type(v) == 'function' then return 'function' end
  if type(v) ~= 'table' then return type(v) .. ':' .. tostring(v):gsub('0x%x%x%x%x%x+', 'address') end
  local parts = {#v}
  for key, item in pairs(v) do parts[#parts + 1] = show(key) .. '=' .. show(item) end
  return '{' .. table.concat(parts, ' ') .. '}'
end
return show{pcall(function()
`
	probeEnd = "\nend)}"
)

// refused reports whether a script was ended for something that only Valkey can do.
func refused(reply string) bool {
	return strings.HasPrefix(reply, "-ERR script ") && !strings.Contains(reply, "inside the interpreter") || strings.HasPrefix(reply, "-ERR string exceeds") ||
		strings.HasPrefix(reply, "-ERR a script can use only")
}

func isCompileError(reply string) bool { return strings.HasPrefix(reply, "-ERR Error compiling") }

func TestProbesAgainstValkey(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("Valkey converts numbers out of range as its processor does")
	}
	v, o, random := startValkey(t), newOwner(t), rand.New(rand.NewPCG(4, 4))
	differed, ended, probes := 0, 0, 5**programs
	for i := 0; i < probes && differed < 25; i++ {
		probe := strings.ReplaceAll(randomLua(probeGrammar, random, "<probe>", 2), ", )", ")")
		words := []string{"EVAL", probeStart + probe + probeEnd, "1", "k"}
		got := o.do(words...)
		if refused(got) {
			ended++
			continue // Valkey may take gigabytes for it
		}
		if want := v.do(words...); got != want && (!isCompileError(got) || !isCompileError(want)) {
			differed++
			t.Errorf("%s\ngives  %.300s\nValkey %.300s", probe, got, want)
		}
	}
	t.Logf("%d of %d probes were ended by a limit", ended, probes)
	if ended > probes/50 {
		t.Error("that is too many")
	}
}

// compareNumbers runs a script on many numbers, and counts those for which Valkey differs by
// more than so many units of the last place.
func compareNumbers(t *testing.T, v *valkey, expression string, units int64, draw func() float64) (differed, of int) {
	const batch = 200
	o := newOwner(t)
	source := `local out = {} for i = 1, #ARGV - 1 do local x, y = tonumber(ARGV[i]), tonumber(ARGV[i + 1])
		redis.call('SET', KEYS[1], ` + expression + `) out[i] = redis.call('GET', KEYS[1]) end return table.concat(out, ' ')`
	for range *programs / 100 {
		words := []string{"EVAL", source, "1", "k"}
		for range batch + 1 {
			words = append(words, strconv.FormatFloat(draw(), 'g', -1, 64))
		}
		got, want := strings.Fields(o.do(words...)), strings.Fields(v.do(words...))
		if len(got) != batch || len(want) != batch {
			t.Fatalf("%s gives %.200s, and Valkey %.200s", expression, fmt.Sprint(got), fmt.Sprint(want))
		}
		for i := range batch {
			of++
			if got[i] != want[i] && (units == 0 || unitsApart(got[i], want[i]) > units) {
				differed++
				if differed == 1 {
					t.Logf("%s of %s gives %s, and Valkey %s", expression, words[4+i:6+i], got[i], want[i])
				}
			}
		}
	}
	return differed, of
}

func unitsApart(a, b string) int64 {
	x, _ := strconv.ParseFloat(a, 64)
	y, _ := strconv.ParseFloat(b, 64)
	units := int64(math.Float64bits(x) - math.Float64bits(y))
	return max(units, -units)
}

func TestStoredNumbersAgainstValkey(t *testing.T) {
	v, random := startValkey(t), rand.New(rand.NewPCG(5, 5))
	for _, draw := range []func() float64{
		func() float64 { return math.Float64frombits(random.Uint64() &^ (1 << 52)) },
		func() float64 { return random.NormFloat64() * math.Pow10(random.IntN(40)-12) },
		func() float64 { return float64(random.IntN(100_000)) * math.Pow10(random.IntN(40)-15) },
		func() float64 { return math.Ldexp(1, random.IntN(2098)-1074) },
	} {
		if differed, of := compareNumbers(t, v, "x", 0, draw); differed > 0 {
			t.Errorf("%d of %d numbers are spelled otherwise", differed, of)
		}
	}
}

// C's own results are not always the nearest, so a few must differ in the last place.
func TestFunctionsAgainstValkey(t *testing.T) {
	v, random := startValkey(t), rand.New(rand.NewPCG(6, 6))
	draw := func() float64 { return 20 * random.Float64() }
	for expression := range strings.FieldsSeq("x^y x^-3 10^math.floor(x) math.exp(x-y) math.log(x)") {
		if differed, of := compareNumbers(t, v, expression, 0, draw); differed > of/100 {
			t.Errorf("%s: %d of %d differ", expression, differed, of)
		}
	}
	for expression := range strings.FieldsSeq(`math.sin(x) math.cos(x) math.tan(x) math.atan(x) math.atan2(x,y)
		math.asin(x/20) math.acos(x/20) math.acos(1-x/1e9)
		math.sin(math.floor(x*y)*math.pi) math.cos(math.rad(90*math.floor(x*y))) math.tan(math.floor(x*1e4)*math.pi/2)
		math.sin(x*1e9) math.cos(-x*1e11) math.tan(x*5e13) math.sinh(x-y) math.sinh(-709-x/10) math.cosh(709+x/10) math.tanh(x/y)`) {
		if differed, of := compareNumbers(t, v, expression, 3, draw); differed > 0 {
			t.Errorf("%s: %d of %d differ by more than the last digit", expression, differed, of)
		}
	}
}
