package script

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// echo answers a command with its words.
type echo struct{}

func (echo) Call(args [][]byte) ([]byte, time.Duration, error) {
	return op.AppendText(nil, op.Bulk, bytes.Join(args, []byte(" "))), 0, nil
}

func run(tb testing.TB, e *Engine, source string) string {
	e.Refuel()
	job := Job{Source: []byte(source), Keys: [][]byte{[]byte("k")}, Args: wire.AppendBytes(nil, []byte("arg"))}
	reply, err := op.ParseReply(e.Run(job, echo{}, new(Recent), nil))
	if err != nil || reply.Kind == op.Error && bytes.Contains(reply.Text, []byte("inside the interpreter: runtime")) {
		tb.Fatalf("%s: %s (%v)", source, reply.Text, err)
	}
	return render(reply)
}

func render(r op.Reply) string {
	switch r.Kind {
	case op.Nil:
		return "nil"
	case op.Int:
		return fmt.Sprint(r.Int)
	case op.Error:
		return "-" + string(r.Text)
	case op.Array:
		items := make([]string, len(r.Items))
		for i, item := range r.Items {
			items[i] = render(item)
		}
		return fmt.Sprint(items)
	default:
		return string(r.Text)
	}
}

var examples = map[string]string{
	`return {KEYS[1], ARGV[1], 2.9, true, false, {ok = "OK"}, nil, 1}`:                                              "[k arg 2 1 nil OK]",
	`return redis.call("SET", KEYS[1], 0.1 + 0.2, 1799152840123456, 1e-9)`:                                          "SET k 0.30000000000000004 1799152840123456 1e-9",
	`return redis.pcall("SET", {}).err`:                                                                             "ERR Command arguments must be strings or integers",
	`return 1/3 .. "|" .. tonumber("1e-05") .. "|" .. tonumber("ff", 16)`:                                           "0.33333333333333|1e-05|255",
	`return string.format("%5.2f|%03d|%g|%q", 3.14159, 7, 1/3, 'a"')`:                                               ` 3.14|007|0.333333|"a\""`,
	`return {("12:34"):match("^(%d+):(%d+)$")}`:                                                                     "[12 34]",
	`return {("f(a(b))c"):find("%b()")}`:                                                                            "[2 7]",
	`return {("a b"):gsub("%f[%w](%w)", "<%1>")}`:                                                                   "[<a> <b> 2]",
	`local t = {} for w in ("b,a"):gmatch("[^,]+") do t[#t+1] = w end table.sort(t) return table.concat(t):upper()`: "AB",
	`return cjson.encode(cjson.decode('{"z":[1,null,{}],"a":"\\n"}'))`:                                              `{"z":[1,null,{}],"a":"\n"}`,
	`local t = {} t[5e7] = 1 return t[5e7]`:                                                                         "1",
}

func TestExamples(t *testing.T) {
	e := NewEngine()
	for _, table := range []map[string]string{examples, corners} {
		for source, want := range table {
			if got := run(t, e, source); got != want {
				t.Errorf("%s: got %s, want %s", source, got, want)
			}
		}
	}
}

const failingHandler = `local n, m = 0 local function g() xpcall(error, function(e) n, m = n + 1, e or m error() end) end `

// Corners of the language, with Valkey's answers.
var corners = map[string]string{
	failingHandler + `g() return {n, m}`:                                                                "[221 C stack overflow]",
	failingHandler + `pcall(string.gsub, "a", ".", g) return n`:                                         "219",
	failingHandler + `for _ in function() return setmetatable({}, {__index = g}).x end do end return n`: "219",
	`local m = {} xpcall(error, function(e) m[#m + 1] = tostring(e) return nil + 1 end) return m[198]`:  "user_script:1: C stack overflow",

	`local a, b = 1, 2 a, b = b, a return {a, b}`:                                                                             "[2 1]",
	`local t, a = {}, 1 t.x, a = a, 2 return t.x`:                                                                             "1",
	`local x = 0 local function up() x = x + 1 end pcall(error) up() return x`:                                                "1",
	`local f xpcall(function() local v = 7 f = function() return v end error() end, type) local a, b, c = 1, 2, 3 return f()`: "7",
	`local f while true do do local v = 7 f = function() return v end break end end local a, b = 1, 2 return f()`:             "7",
	`local type = function(v) return type(v) .. "!" end return type(1)`:                                                       "number!",
	`for k, v in next, {5} do return v end`:                                                                                   "5",
	`local n = 0 for k in pairs({1, 2}) do if false then n = 9 end n = n + 1 end for k in pairs({1}) do break end return n`:   "2",
	`return #{7, x = tostring(1)}`:                                                                                            "1",
	`return {"010" + 0, -"010", math.floor("010"), ("%d"):format("010")}`:                                                     "[10 -10 10 10]",
	`local n = 0 for i = "1", "3" do n = n + i end return {n, ("abc"):sub("2"), ("x"):rep("2")}`:                              "[6 bc xx]",
	`local t = {1, 2, 3} t[3] = nil table.remove(t, 0) return {table.remove(t), #t}`:                                          "[2 1]",
	`return {table.maxn({[1e6] = 1}), unpack({[0] = "a", "b"}, 0, 1)}`:                                                        "[1000000 a b]",
	`return math.floor(math.log10(1e15))`:                                                                                     "15",
	`return ("%3s|%.2s|%f"):format("é", "éa", 1/0)`:                                                                           " é|é|inf",
	`return cjson.decode(cjson.encode("\255\n")) .. cjson.decode('"\\ud83d\\ude95"')`:                                         "\xff\n🚕",
	`return {select(2, pcall(redis.call)), select(2, pcall(error, "50%d"))}`:                                                  "[ERR Please specify at least one argument for this call 50%d]",
	`local token = 100000000000001 return {tostring(token), token .. "", ("%s"):format(token), table.concat({token})}`:        "[100000000000001 100000000000001 100000000000001 100000000000001]",
	`return cjson.encode(cjson.decode('{"token":9007199254740991}')) .. cjson.encode({[1 - 2^53] = 1})`:                       `{"token":9007199254740991}{"-9007199254740991":1}`,
	`return {tostring(2^53), tostring(1e14 + 0.5), tostring(1/3)}`:                                                            "[9.007199254741e+15 1e+14 0.33333333333333]",
	`return {double = 1.5}`: "1.5",
	`return redis.call("SET", 2^60, 1/0, 1e-7, 1e19, 123456789012345678901234)`:                             "SET 1152921504606846976 inf 1e-7 1e+19 123456789012345690000000",
	`return {123456789012345678 % 97, type(redis)}`:                                                         "[64 table]",
	`local t = {} t[5] = "x" table.insert(t, "y") return t`:                                                 "[y]",
	`return {bit.band(0xff, -2), bit.tohex(bit.lshift(1, 31)), bit.arshift(-8, 1)}`:                         "[254 80000000 -4]",
	`return redis.error_reply("UNKNOWN_USER 7")`:                                                            "-UNKNOWN_USER 7",
	`return redis.error_reply("ERR problem with LDAP service")`:                                             "-ERR ERR problem with LDAP service",
	`return redis.error_reply("UNKNOWN user")`:                                                              "-ERR UNKNOWN user",
	`return pcall(function() return cmsgpack end)`:                                                          "-ERR script uses cmsgpack, which regrid does not have",
	`local t = {a = 1, b = 2, c = 3} return {select(2, pcall(rawset, t, nil, 1)), cjson.encode(t) ~= "{}"}`: "[table index is nil 1]",
	`local t = {a = 1, b = 2, c = 3} t[ARGV[2]] = 1`:                                                        "-ERR user_script:1: table index is nil",
	`if 0 then end return tostring(-0)`:                                                                     "-0",
	`return pcall(unpack, {}, 1, 7998)`:                                                                     "-ERR script exceeded its limit of 8000 values on the stack",
	`return pcall(tonumber, "-NaN(1)")`:                                                                     "-ERR script converts a NaN that has a payload",
	`return pcall(cjson.decode, "[nan(1)]")`:                                                                "-ERR script converts a NaN that has a payload",
	`return {map = {}}`:                                                                                     "-ERR script uses a reply of the type map, which regrid does not have",
	`return 1e`:                                                                                             "-ERR Error compiling script (new function): user_script:1: malformed number near '1e'",
}

func TestNothingOutsideIsReachable(t *testing.T) {
	e := NewEngine()
	for name := range strings.FieldsSeq("os io debug package coroutine require dofile loadfile load loadstring print getfenv setfenv collectgarbage newproxy") {
		if got := run(t, e, "return "+name+"()"); !strings.Contains(got, "nonexistent global") && !strings.Contains(got, "does not have") {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestScriptsLeaveNothingBehind(t *testing.T) {
	e := NewEngine()
	for _, source := range []string{
		`leak = 1`, `function leak() end`, `tostring = 1`, `string.len = 1`, `redis.call = 1`, `rawset(math, "pi", 3)`,
		`getmetatable("").__index = {}`, `setmetatable("", {})`, `setmetatable(string, {})`, `table.insert(cjson.null, 1)`,
		`("").__index.len = 1`, `_G.leak = 1`, `rawset(_G, "leak", 1)`, `getmetatable(_G).__index = nil`, `table.insert(math, 1)`,
	} {
		if got := run(t, e, source); !strings.HasPrefix(got, "-ERR") {
			t.Errorf("%s: %s", source, got)
		}
	}
	run(t, e, `KEYS.leak = 1 ARGV[2] = 1`)
	if got := run(t, e, `return {KEYS.leak or 0, #ARGV, ("ab"):len()}`); got != "[0 1 2]" {
		t.Error(got)
	}
}

const megabyte = `local s = ("x"):rep(2^20) `

func nested(before, inner, after string) string {
	return strings.Repeat(before, 190) + inner + strings.Repeat(after, 190)
}

// hashedList makes a list whose items lie outside the table's array.
const hashedList = `local t = {} for i = 1, 4097 do t[-i] = 1 end for i = 1, 4000 do t[i] = 1 end `

// To look a number up outside the array takes as long as a step, in whichever function.
func TestAListOutsideTheArrayCostsAStepForEachItem(t *testing.T) {
	e := NewEngine()
	run(t, e, hashedList)
	before := e.Work()
	for _, use := range []string{`table.insert(t, 1, 0)`, `table.remove(t, 1)`, `unpack(t)`} {
		if run(t, e, hashedList+use); e.Work()-before < 4000*stepTime {
			t.Errorf("%s counts as %v", use, e.Work()-before)
		}
	}
}

var runaways = map[string]string{
	"loop":          `while true do end`,
	"caught loop":   `while true do pcall(function() while true do end end) end`,
	"handler loop":  `local function f() while true do end end xpcall(f, f)`,
	"nested pcall":  `local function f() while true do pcall(f) end end f()`,
	"tail calls":    `local function f() return f() end return pcall(f)`,
	"doubling":      `local s = "x" while true do s = s .. s end`,
	"rep":           `return ("x"):rep(2^30)`,
	"tables":        `local all = {} while true do all[#all+1] = {} all[#all].x = 1 end`,
	"sparse tables": `local all = {} while true do all = {all, [65000] = 1} end`,
	"collisions":    `local t = {} for i = 1, 1e6 do t[2^52 + i * (2^32 - 1)] = 1 end`,
	"hashed list":   hashedList + `while true do table.insert(t, 1, 0) table.remove(t, 1) end`,
	"hashed unpack": hashedList + `while true do unpack(t) end`,
	"rehashing":     `local t = {} for i = 1, 8192 do t[i] = i end while true do t.a = 1 t.a = nil t.b = 1 t.b = nil end`,
	"emptied table": `local t = {} for i = 1, 8192 do t[-i] = i end for i = 1, 8192 do t[-i] = nil end while true do next(t) end`,
	"hard numerals": `while true do tonumber("4.9e-324") end`,
	"hard format":   `while true do ("%.99e"):format(5e-324) end`,
	"powers":        `local x = 1.1 while true do x = x^0.999 end`,
	"remainders":    `while true do math.fmod(1e300, 3) end`,
	"errors":        `local function f(n) if n == 0 then error("x") end f(n - 1) end while true do pcall(f, 150) end`,
	"closures":      `local a, b while true do local c local f = function() return a, b, c end end`,
	"recursion":     `local function f() return 1 + f() end return pcall(f)`,
	"long set":      megabyte + `return s:find("[" .. ("a"):rep(500) .. "x]*y")`,
	"long find":     megabyte + `while true do s:find(("x"):rep(100) .. "y", 1, true) end`,
	"long gsub":     `local s = ("x"):rep(1000) while true do s:gsub(".", "%0") end`,
	"float json":    `local s = "[" .. ("1.5,"):rep(100) .. "1]" while true do cjson.decode(s) end`,
	"many args":     `local t = {} for i = 1, 2000 do t[i] = i end local function f(...) return ... end while true do f(unpack(t)) end`,
	"number text":   `local x = 1/3 while true do local s = x .. "" end`,
	"long compares": megabyte + `local t = s:upper():lower() while s <= t do end`,
	"long keys":     megabyte + `local t = {} while true do t[s] = 1 end`,
	"long sort":     megabyte + `local t = {} for i = 1, 5000 do t[i] = s end table.sort(t)`,
	"table.concat":  megabyte + `return table.concat({s, s, s, s, s, s, s, s, s})`,
	"format":        megabyte + `while true do string.format("%s%q", s, s) end`,
	"gsub":          megabyte + `return s:sub(1, 100):gsub(".", s)`,
	"backtracking":  `return ("a"):rep(40):match(("a*"):rep(40) .. "b")`,
	"long scan":     megabyte + `return s:find("x-y")`,
	"commands":      `while true do redis.call("GET") end`,
	"wide reply":    `local t = {} for i = 1, 30 do t = {t, t} end return t`,
	"cyclic reply":  `local t = {} t[1] = t return t`,
	"wide json":     `local t = {} for i = 1, 30 do t = {t, t} end return cjson.encode(t)`,
	"long json":     `while true do cjson.decode("[" .. ("1,"):rep(50000) .. "1]") end`,
	"long error":    megabyte + `while true do pcall(error, s) end`,
	"long sha1":     megabyte + `while true do redis.sha1hex(s) end`,
	"long stack":    `while true do local t = {} t[60000] = 1 t[60000] = nil for i = 1, 100 do table.insert(t, 1) end end`,
	"unpack":        `while true do pcall(unpack, {}, 1, 1e9) end`,
	"quick find":    `local a, b = ("x"):rep(1e6), ("x"):rep(1e6) while a:find(b, 1, true) do end`,
	"periodic find": `local unit = "xx" .. ("y"):rep(30) return unit:rep(1e5):find(unit:rep(5e4) .. "z", 1, true)`,
	"format flags":  `local f = "%" .. ("0"):rep(2e5) while true do pcall(string.format, f, 1) end`,
	"nested calls":  `local function f(n) if n == 0 then error() end return ` + nested("f(", "n - 1", ")") + ` end while true do pcall(f, 190) end`,
	"nested error":  `local function f() return ` + nested("type(", "error()", ")") + ` end while true do pcall(f) end`,
	"nested sums":   `local function f() return error()` + nested("", "", " + 1") + ` end while true do pcall(f) end`,
	"nested blocks": `local function f() ` + nested("while 1 do ", "error()", " end") + ` end while true do pcall(f) end`,
	"nested tables": `local function f() return ` + nested("{", "error()", "}") + ` end while true do pcall(f) end`,
	"deep pattern":  `local s = ("x"):rep(500) local p = s .. "%" while true do pcall(s.find, s, p) end`,
	"deep decode":   `local s = ("["):rep(2000) while true do pcall(cjson.decode, s) end`,
	"deep encode":   `local t = {} t.t = t while true do pcall(cjson.encode, t) end`,
	"deep level":    `local function f(n) if n > 0 then f(n - 1) end while true do pcall(error, "", 150) end end f(150)`,
}

func TestRunawayScriptsAreStopped(t *testing.T) {
	e := NewEngine()
	for name, source := range runaways {
		if got := run(t, e, source); !strings.HasPrefix(got, "-ERR script") {
			t.Errorf("%s: %.100s", name, got)
		}
		if got := run(t, e, `return 1`); got != "1" {
			t.Errorf("after %s: %s", name, got)
		}
	}
}

func TestCheck(t *testing.T) {
	for _, source := range []string{"return (", "local x return " + strings.Repeat("x+", 8000) + "1", "return {" + strings.Repeat("5e-324,", 2000) + "}", "break", strings.Repeat(" ", MaxSource+1), "return " + strings.Repeat("a..", 4000) + "a"} {
		if err := Check([]byte(source)); err == nil || !strings.HasPrefix(err.Error(), "ERR ") || strings.Contains(err.Error(), "\n") {
			t.Errorf("%.20q: %v", source, err)
		}
	}
}

func FuzzRun(f *testing.F) {
	for _, table := range []map[string]string{examples, corners} {
		for source := range table {
			f.Add(source)
		}
	}
	for _, source := range runaways {
		f.Add(source)
	}
	e := NewEngine()
	f.Fuzz(func(t *testing.T, source string) {
		if got := run(t, e, source); Check([]byte(source)) != nil && !strings.HasPrefix(got, "-ERR") {
			t.Fatalf("a script that does not compile gave %s", got)
		}
		if got := run(t, e, `return ARGV[1]:len()`); got != "3" {
			t.Fatalf("the next script gave %s", got)
		}
	})
}

// Sources that are slow to compile, each nearly as long as a script may be.
func longSources() map[string]string {
	fill := func(before string, piece func(i int) string, after string) string {
		source := before
		for i := 0; len(source) < MaxSource-100; i++ {
			source += piece(i)
		}
		return source + after
	}
	same := func(piece string) func(int) string { return func(int) string { return piece } }
	return map[string]string{
		"constants": fill("if false then local t = {", func(i int) string { return fmt.Sprint(i, ",") }, "} end return 1"),
		"globals":   fill("if false then local t = {", same("a,"), "} end return 1"),
		"calls":     fill("if false then ", same("a()"), " end return 1"),
		"functions": fill("if false then ", same("function a()end "), " end return 1"),
		"usual":     fill("if false then ", same("do local n = tonumber(redis.call('GET', KEYS[1]) or '0') + 1 end\n"), " end return 1"),
	}
}

func TestCompilingIsCountedTheSameWhateverIsCached(t *testing.T) {
	e := NewEngine()
	work := func(source string, recent *Recent) int {
		e.Refuel()
		if reply := e.Run(Job{Source: []byte(source)}, echo{}, recent, nil); !bytes.Equal(reply, op.AppendInt(nil, 1)) {
			t.Fatalf("%q", reply)
		}
		return int(e.Work())
	}
	for name, source := range longSources() {
		var recent Recent
		first, again, elsewhere := work(source, &recent), work(source, &recent), work(source, new(Recent))
		if first != elsewhere || first < 20*len(source) || again > first/100 {
			t.Errorf("%s: counted %d ns, then %d, and %d for another caller", name, first, again, elsewhere)
		}
	}
}

func TestAnOperationCompilesOnlySoMuch(t *testing.T) {
	e, source, ran := NewEngine(), longSources()["constants"], 0
	for i := range 100 {
		reply, _ := op.ParseReply(e.Run(Job{Source: fmt.Appendf(nil, "%s --%d", source, i)}, echo{}, new(Recent), nil))
		if reply.Err() == nil {
			ran++
		}
	}
	if ran < 2 || ran > 10 {
		t.Errorf("%d of 100 long scripts ran", ran)
	}
}

func TestTheCacheIsBoundedAndOutlastsARunaway(t *testing.T) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	for name, source := range longSources() {
		c, before := cache{bySource: map[string]*compiled{}}, heap()
		for i := range 40 {
			c.get(fmt.Appendf(nil, "%s --%d", source, i))
		}
		if held := heap() - before; held > 32*cachedSteps || len(c.bySource) != len(c.oldest) || len(c.oldest) < 2 {
			t.Errorf("%s: %d scripts take %d bytes", name, len(c.oldest), held)
		}
	}
	e := NewEngine()
	run(t, e, "return 17")
	run(t, e, runaways["loop"])
	if !Cached([]byte("return 17")) {
		t.Error("a runaway emptied the cache")
	}
}

func BenchmarkCompile(b *testing.B) {
	for name, source := range longSources() {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				compile(source)
			}
			b.ReportMetric(float64(compile(source).steps*int(stepTime)), "ns-counted")
		})
	}
}

func TestOnlyAScriptsOwnErrorIsNoRefusal(t *testing.T) {
	for source, want := range map[string]bool{
		"return redis.error_reply('SOLDOUT')": false, "error(string.rep('x', 200))": false, "return {err=''}": false, "return (": false, "return 1": false,
		"while true do end": true, "pcall(math.random) return redis.error_reply('SOLDOUT')": true, "#!lua\nreturn 1": true,
	} {
		const before = "earlier"
		reply := NewEngine().Run(Job{Source: []byte(source)}, echo{}, new(Recent), []byte(before))[len(before):]
		if _, err := op.ParseReply(reply); err != nil || op.IsRefusal(reply) != want {
			t.Errorf("%s gave %q", source, reply)
		}
	}
}
