package register

import (
	"flag"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

var programs = flag.Int("programs", 3000, "the number of random Lua programs to compare with Valkey")

// In luaGrammar, <name> is drawn from that rule. Past a depth, only a rule's first
// line is used, which ends the expansion. Every program ends, and logs what it sees.
var luaGrammar = map[string][]string{
	"var":   {"a|b|c|d"},
	"const": {"0|1|2|7|-3|0.5"},
	"place": {"<var>", "<var>", "t.x|t.y|t[1]|t[2]|t[<var> > 1 and 1 or 2]|u.x"},
	"num": {
		"<var>|<var>|<const>", "<place>", "(<num> + <num>)|(<num> - <num>)|(<num> * <const>)|(- <num>)|(<num> + '010')",
		"(<test> and <num> or <num>)|((<any>) and <num> or <num>)", "id(<num>)|(two(<nums>, 1))|o:m(<num>)|count(<anys>)|#{<nums>}",
		"(function(<var>) <stmt> return <num> end)(<num>)|({<num>, x = <call>}).x|#(<var> .. 'x' .. <const>)",
	},
	"call": {"two(<var>, <var>)", "id(<num>)|two(<num>, <num>)|o:m(<num>)|select(1, <nums>)|unpack({<nums>})|math.max(<nums>)"},
	"nums": {"<num>", "<num>, <nums>", "<call>"},
	"any":  {"<var>|nil|false|true|'s'", "<num>|<test>", "<any> and <any>|<any> or <any>|(<any> or <any>)|not <var>"},
	"anys": {"<any>", "<any>, <anys>", "<call>|none()"},
	"test": {"<var> < <var>|<var> >= <const>", "<num> == <num>|<num> <= <num>|<num> ~= <num>", "not (<any>)|(<test> or <test>)|<test> and <test>"},
	"body": {"<stmt>", "<stmt> <body>", "<stmt> <stmt> <body>"},
	"loop": {"<body>", "break|if false then <body> end <body>", "<body> if <test> then <body> break end <body>", "<body> if <test> then break end <keep>", "do <local> <keep> if <test> then break end end"},
	"keep": {"fs[#fs + 1] = function() <var> = <var> + 1 return <var> end"},
	"local": {
		"local <var> = <num>", "local <var>, <var> = <num>, <nums>|local <var>, <var> = two(<num>, <num>)",
		"local v, w = <anys> log(v, w)|local v log(v) v = <any> log(v)|local v, w v, w = <anys> log(v, w)",
	},
	"stmt": {
		"log(a, b, c, d)|<var> = <var> + 1", "log(<anys>)", "<local>", "<local>", "<keep>", "<keep>",
		"<place> = <num>|<place> = <call>|<var> = (<any>) and <call> or <call>",
		"<place>, <place> = <num>, <nums>|<place>, <place> = two(<num>, <num>)|<place>, <place>, <place> = <num>, <num>, <num>|do local p = t p, p.x = u, <num> end",
		"if <any> then <body> end|if <test> then <body> elseif <any> then <body> else <body> end|do <body> end",
		"for <var> = 1, 2 do <loop> end|for i = '2', id(1), -1 do <loop> end",
		"for _, <var> in ipairs({<num>, <const>}) do <loop> end|for <var> in next, {5, 6} do <loop> end|for <var>, <var> in next, {5, 6} do <loop> end",
		"do local n = 0 while n < 2 do n = n + 1 <loop> end end|do local n = 0 repeat n = n + 1 local last = n > 1 <loop> until last end",
		"log(pcall(function() <body> if <test> then error('e', 0) end <body> return <anys> end))",
		"log(xpcall(function() <body> error(<test>) end, function(e) <stmt> return e end))",
		"local function f(<var>, <var>) <body> return <anys> end log(f(<num>, <nums>))",
		"local function f(<var>, ...) <body> return count(...), ... end log(f(<nums>))",
		"local id = function(x) return id(x) + 1 end",
		"log(unpack({<num>, x = <call>, <nums>, y = <call>}))|log(unpack({[1] = <num>, x = <call>}))",
	},
}

const (
	programDepth = 7
	programStart = `local out, fs, o = {}, {}, {}
local function log(...) for i = 1, select('#', ...) do out[#out + 1] = tostring((select(i, ...))) end end
local function id(x) return x end
local function two(x, y) return x, y end
local function none() end
local function count(...) return select('#', ...) end
function o:m(x) return x + 1 end
local t, u, a, b, c, d = {3, 4, x = 5, y = 6}, {1, 2, x = 8, y = 9}, 1, 2, 3, 4
`
	programEnd = `
log(a, b, c, d, t[1], t[2], t.x, t.y, u.x)
for _, f in ipairs(fs) do log(f()) end
return table.concat(out, ' ')`
)

var luaRule = regexp.MustCompile(`<[a-z]+>`)

func randomLua(grammar map[string][]string, random *rand.Rand, text string, depth int) string {
	return luaRule.ReplaceAllStringFunc(text, func(name string) string {
		lines := grammar[name[1:len(name)-1]]
		if depth >= programDepth {
			lines = lines[:1]
		}
		forms := strings.Split(lines[random.IntN(len(lines))], "|")
		return randomLua(grammar, random, forms[random.IntN(len(forms))], depth+1)
	})
}

func TestProgramsAgainstValkey(t *testing.T) {
	v, o, random := startValkey(t), newOwner(t), rand.New(rand.NewPCG(3, 3))
	shortest := ""
	for range *programs {
		body := randomLua(luaGrammar, random, "<body>", random.IntN(programDepth))
		words := []string{"EVAL", programStart + body + programEnd, "0"}
		if got, want := o.do(words...), v.do(words...); got != want && (shortest == "" || len(body) < len(shortest)) {
			shortest = body
			t.Errorf("%s\ngives  %s\nValkey %s", body, got, want)
		}
	}
}
