package register

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/need"
	"github.com/regrid/regrid/internal/resp"
)

// valkey is a real server, started for one test.
type valkey struct {
	t      *testing.T
	conn   net.Conn
	reader *resp.Reader
}

func startValkey(t *testing.T) *valkey {
	program := need.Program(t, "valkey-server")
	socket := filepath.Join(t.TempDir(), "s")
	server := exec.Command(program, "--port", "0", "--unixsocket", socket, "--save", "", "--dir", t.TempDir())
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
		if conn, err := net.Dial("unix", socket); err == nil {
			t.Cleanup(func() { conn.Close() })
			v := &valkey{t, conn, resp.NewReader(conn)}
			if v.do("DELIFEQ", "k", "x") != "0" {
				need.Missing(t, "valkey-server 9 or later")
			}
			return v
		}
	}
	t.Fatal("valkey-server did not start")
	return nil
}

func (v *valkey) do(words ...string) string { return v.reply(words...).String() }

func (v *valkey) reply(words ...string) resp.Value {
	if _, err := v.conn.Write(resp.AppendCommand(nil, words...)); err != nil {
		v.t.Fatal(err)
	}
	reply, err := v.reader.Read()
	if err != nil {
		v.t.Fatal(err)
	}
	return reply
}

// In a template, a word that starts with $ is drawn from choices, and one that
// starts with * is drawn up to three times.
var templates = []string{
	"GET k", "MGET k", "STRLEN k", "EXISTS k", "TYPE k", "GETRANGE k $index $index", "SUBSTR k $index $index",
	"SET k $value", "SET k $value *set", "SET k $value *set", "SET k $value *set", "SETNX k $value", "GETSET k $value",
	"SETEX k $ttl $value", "PSETEX k $ttl $value", "MSET k $value", "MSETNX k $value", "MSET k $value k",
	"APPEND k $value", "SETRANGE k $index $value",
	"GETBIT k $offset", "SETBIT k $offset $bit", "SETBIT k $offset $bit", "BITCOUNT k *index", "BITCOUNT k $index $index *unit",
	"BITPOS k $bit *index", "BITPOS k $bit $index $index *unit",
	"INCR k", "DECR k", "INCRBY k $value", "DECRBY k $value", "INCRBYFLOAT k $value",
	"DEL k", "UNLINK k", "GETDEL k", "DELIFEQ k $value",
	"EXPIRE k $ttl *expire", "PEXPIRE k $ttl *expire", "EXPIREAT k $seconds *expire", "PEXPIREAT k $millis *expire",
	"PERSIST k", "GETEX k *getex", "TTL k", "PTTL k", "EXPIRETIME k", "PEXPIRETIME k",
	"GET", "GET k k", "SET k", "INCR k 1", "EXPIRE k", "DEL",
}

// No expiry ends during the test, and no two are within a minute of each other.
var choices = map[string][]string{
	"value": {
		"", "a", "0", "1", "-1", "17", "007", "+3", " 4", "-0", "1.5", "0.1", "-2.25e3", "1e-30", "1e400", "1e5000", ".5", "5.", "1e", "0x1p4", "inf", "-Infinity", "nan",
		"9223372036854775807", "-9223372036854775808", "9223372036854775808", strings.Repeat("long", 100), "\xff\xff", "\x00\x00",
	},
	"index":   {"0", "1", "2", "5", "300", "-1", "-2", "-5", "-999", "x"},
	"offset":  {"0", "1", "7", "8", "21", "3000", "-1", "4294967296", "x"},
	"bit":     {"0", "1", "0", "1", "2", "x"},
	"unit":    {"BIT", "bit", "BYTE", "WORD"},
	"ttl":     {"0", "-5", "600000", "9000000", "x", "9223372036854775807", "-9223372036854775808"},
	"seconds": {"0", "-5", "1000", "4000000000", "4000000100", "x", "9223372036854775807"},
	"millis":  {"0", "-5", "1000", "4000000000000", "4000000200499", "4000000300500", "x"},
	"set":     {"NX", "xx", "GET", "KEEPTTL", "IFEQ $value", "EX $ttl", "PX $ttl", "EXAT $seconds", "PXAT $millis", "EX", "PERSIST"},
	"getex":   {"PERSIST", "EX $ttl", "px $ttl", "EXAT $seconds", "PXAT $millis", "KEEPTTL", "NX"},
	"expire":  {"NX", "XX", "gt", "LT", "LT", "bad"},
}

func expand(random *rand.Rand, template string) (words []string) {
	for word := range strings.FieldsSeq(template) {
		list := choices[word[1:]]
		switch word[0] {
		case '$':
			words = append(words, list[random.IntN(len(list))])
		case '*':
			for range random.IntN(4) {
				words = append(words, expand(random, list[random.IntN(len(list))])...)
			}
		default:
			words = append(words, word)
		}
	}
	return words
}

// agree lets times differ by up to a minute, since the two clocks are not one.
func agree(name, got, want string) bool {
	a, _ := strconv.ParseInt(got, 10, 64)
	b, _ := strconv.ParseInt(want, 10, 64)
	slack := map[string]int64{"TTL": 60, "EXPIRETIME": 60, "PTTL": 60_000, "PEXPIRETIME": 60_000}[name]
	return got == want || (a > 0 && b > 0 && max(a-b, b-a) <= slack)
}

func TestAgainstValkey(t *testing.T) {
	v, o, random := startValkey(t), newOwner(t), rand.New(rand.NewPCG(1, 1))
	for i := range 100_000 {
		words := expand(random, templates[random.IntN(len(templates))])
		line := strings.Join(words, " ")
		if words[0] == "INCRBYFLOAT" && runtime.GOARCH != "amd64" {
			continue // its long double is another type
		}
		if strings.HasSuffix(words[0], "EXPIRE") && (strings.Contains(line, "gt") || strings.Contains(line, "LT")) {
			// Whether the same span ends later depends on the millisecond, so start afresh.
			reset := []string{"PEXPIREAT", "k", fmt.Sprint(time.Now().UnixMilli() + 5e6), "XX"}
			v.do(reset...)
			o.do(reset...)
		}
		o.pass(time.Duration(time.Now().UnixMicro()-o.env.Wall) * time.Microsecond)
		before := o.do("REG.DUMP", "k")
		for _, words := range [][]string{words, {"GET", "k"}, {"PEXPIRETIME", "k"}} {
			if got, want := o.do(words...), v.do(words...); !agree(words[0], got, want) {
				t.Fatalf("command %d, %q on %.99s: %s gives %.99s, and Valkey %.99s", i, line, before, words[0], got, want)
			}
		}
	}
}

func TestScriptsAgainstValkey(t *testing.T) {
	v, o := startValkey(t), newOwner(t)
	for _, source := range portableScripts {
		words := []string{"EVAL", source, "1", "k", "5", "two words"}
		if got, want := o.do(words...), v.do(words...); got != want {
			t.Errorf("%s\ngives  %s\nValkey %s", source, got, want)
		}
	}
	random := rand.New(rand.NewPCG(2, 2))
	pieces := strings.Fields(`a b 1 . %a %d %S %. [ab] [^a] [a-c1] []a] * + - ? ( ) (a*) (.-) () %1 ^ $ %bab %f[%w]`)
	for range 20_000 {
		var pattern, text string
		for range random.IntN(6) {
			pattern += pieces[random.IntN(len(pieces))]
		}
		for range random.IntN(8) {
			text += string("aab1 .]"[random.IntN(7)])
		}
		words := []string{"EVAL", patternScript, "0", text, pattern}
		if got, want := o.do(words...), v.do(words...); got != want {
			t.Fatalf("%q in %q\ngives  %s\nValkey %s", pattern, text, got, want)
		}
	}
}

const patternScript = `
local text, pattern = ARGV[1], ARGV[2]
local function try(f) local r = {pcall(f)} return r[1] and r or "error" end
return {
	try(function() return text:find(pattern) end),
	try(function() return text:match(pattern, 2) end),
	try(function() return text:gsub(pattern, "<%0%1>") end),
	try(function() return text:gsub(pattern, {a = "A", b = false}, 2) end),
	try(function() local all = {} for m in text:gmatch(pattern) do all[#all+1] = m end return all end),
}`

var portableScripts = []string{
	`return {1, 2.9, -2.9, "x", true, false, {KEYS[1], ARGV[2]}, nil, 7}`,
	`return {redis.status_reply("FINE"), {err = "MY error"}, redis.sha1hex("a"), #KEYS, #ARGV}`,
	`return redis.error_reply("oops")`,
	`return {pcall(pcall)}`,
	`return {{xpcall(error, error)}, {xpcall(error, 5)}}`,
	`return {xpcall(function() error("a", 0) end, function(e) if #e < 3 then error(e .. "b", 0) end return e end)}`,
	`return redis.error_reply("MY oops")`,
	`return {redis.call("get", KEYS[1]) == false, redis.call("set", KEYS[1], 10), redis.call("incrby", KEYS[1], ARGV[1])}`,
	`redis.call("set", KEYS[1], 0.1 + 0.2) return redis.call("mget", KEYS[1])`,
	`redis.call("set", KEYS[1], 1799152840123456) return redis.call("get", KEYS[1])`,
	`redis.call("set", KEYS[1], "x") return redis.pcall("incr", KEYS[1]).err`,
	`redis.call("set", KEYS[1], 1e15) return {redis.call("get", KEYS[1]), 1e14, 1e15, ("%d|%g|%.14g|%.17g|%x"):format(1e15, 1e14, 1e15, 1e14, 1e15)}`,
	`return {tostring(1/3), tostring(1e16), tostring(2^53), tostring(-0.5), 1 .. 2, 0.1 + 0.2 .. "", tostring(1/0), tostring(nil)}`,
	`return {tostring(tonumber("1e-05")), tonumber(" 12 "), tonumber("0x10"), tonumber("z", 36), tonumber("010"), tonumber("x") or "no", tonumber(false) or "no"}`,
	`return string.format("%5d|%-5s|%05.2f|%x|%g|%g|%e|%q|%c|%%|%s|%d", 42, "ab", 3.14159, 255, 1/3, 1e20, 5, 'a"\n', 65, 1.5, "7")`,
	`return {("aB\200"):upper(), ("aB\200"):lower(), ("abc"):reverse(), ("ab"):rep(3), ("ab"):rep(-1), ("abc"):sub(-2), ("abc"):byte(), ("abc"):byte(-2, 9)}`,
	`return {("a.b"):find(".", 1, true), ("abc"):find("", 9), ("abc"):gsub("%w", function(c) return c:byte() end)}`,
	`local t = {3, 1, 2, 2} table.sort(t) table.insert(t, 1, 9) table.remove(t) return table.concat(t, ",")`,
	`local t = {"b", "c", "a"} table.sort(t, function(x, y) return x > y end) return {unpack(t)}`,
	`local function two() return "a", "b" end return {"x" .. two(), (function(...) return "y" .. ... end)("c", "d")}`,
	`local t = setmetatable({}, {__concat = function(a, b) return "meta" end}) return "a" .. t .. "b"`,
	`return {cjson.encode({1, "a/\n\1", true, {}, 0.5}), cjson.encode({a = {b = cjson.null}}), cjson.encode({[1] = 1, [3] = 3})}`,
	`local v = cjson.decode('{"a": [1, null, "\\u00e9"], "b": false}') return {v.a[1], v.a[2] == cjson.null, v.a[3], v.b == false}`,
	`return {math.floor(-1.5), math.max(1, 9), tostring(math.huge), select("#", 1, 2), 7 % -3, (pcall(error, "x"))}`,
}

// A script must not find anything missing that Valkey has, and then go another way.
func TestEveryGlobalOfValkeyIsThereOrEndsTheScript(t *testing.T) {
	v, o := startValkey(t), newOwner(t)
	const list = `local paths = {}
for name, value in pairs(_G) do
  paths[#paths + 1] = ("rawget(_G, '%s')"):format(name)
  if type(value) == 'table' and name ~= '_G' then
    for field in pairs(value) do paths[#paths + 1] = ("rawget(%s, '%s')"):format(name, field) end
  end
end
return table.concat(paths, '|')`
	paths := strings.Split(strings.Trim(v.do("EVAL", list, "0"), `"`), "|")
	if len(paths) < 150 {
		t.Fatalf("Valkey lists only %q", paths)
	}
	for _, path := range paths {
		words := []string{"EVAL", "local v = " + path + " return {type(v), type(v) == 'string' and v, type(v) == 'number' and tostring(v)}", "0"}
		if got, want := o.do(words...), v.do(words...); got != want && !strings.HasPrefix(got, "-ERR script uses") {
			t.Errorf("%s gives %s, and Valkey %s", path, got, want)
		}
	}
}
