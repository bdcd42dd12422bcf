package register

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
)

const movingAverage = `
local old = tonumber(redis.call('GET', KEYS[1]) or ARGV[1])
local new = old + (tonumber(ARGV[1]) - old) * tonumber(ARGV[2])
redis.call('SET', KEYS[1], new)
return tostring(new)`

func TestScriptUnderOnce(t *testing.T) {
	o := newOwner(t)
	o.check("first", o.do("EVAL", movingAverage, "1", "k", "1", "0.25"), `"1"`)
	o.check("second", o.do("ONCE", "a:1", "EVAL", movingAverage, "1", "k", "3", "0.25"), `"1.5"`)
	sha, _ := o.scripts.Load([]byte(movingAverage))
	o.expect(
		`ONCE a:1 EVALSHA `+sha+` 1 k 3 0.25 -> "1.5"`,
		`ONCE a:1 EVALSHA `+sha+` 1 k 4 0.25 -> -IDREUSED`,
		`EVALSHA_RO `+sha+` 1 k 4 0.25 -> -ERR Write commands are not allowed`,
		`REG.GET k -> [2 "1.5"]`,
	)
}

func TestFailedScriptChangesNothing(t *testing.T) {
	for ending, want := range map[string]string{
		`error("no")`:                                               "-ERR user_script:1: no",
		`return redis.error_reply("MY no")`:                         "-MY no",
		`return {err = "LOADING riders"}`:                           "-ERR LOADING riders",
		`return {err = "TRYAGAIN later"}`:                           "-ERR script: TRYAGAIN later",
		`return {err = "TRYAGAIN"}`:                                 "-ERR script: TRYAGAIN",
		`error("CLUSTERDOWN now", 0)`:                               "-ERR script: CLUSTERDOWN now",
		`redis.call("INCR", KEYS[1])`:                               "-ERR value is not an integer",
		`redis.call("GET", "other")`:                                "-ERR a script can use only",
		`redis.call("XADD", KEYS[1], 1)`:                            "-ERR Unknown command called from script: 'XADD'",
		`redis.pcall("PFADD", KEYS[1], 1, 2) return 1`:              "-ERR Unknown command called from script: 'PFADD'",
		`redis.pcall("GET", "other") return 1`:                      "-ERR a script can use only",
		`redis.pcall("SETRANGE", KEYS[1], 2^20, "x") return 1`:      "-ERR string exceeds",
		`redis.call("EVAL", "return 1", "0")`:                       "-ERR This command is not allowed",
		`redis.call("REG.RAISEFLOOR", KEYS[1], 7 * 2^50, "IMPORT")`: "-ERR This command is not allowed",
		`while true do end`:                                         "-ERR script exceeded its time limit",
	} {
		for _, value := range []string{"small", strings.Repeat("large", 200)} {
			o := newOwner(t)
			o.do("SET", "k", value, "EX", "9")
			before := o.do("REG.DUMP", "k")
			o.open()
			o.check(ending, o.apply("EVAL", `redis.call("SETRANGE", KEYS[1], 1, "x") redis.call("PERSIST", KEYS[1]) `+ending, "1", "k"), want)
			o.check(ending, o.apply("REG.DUMP", "k"), before)
			if o.register.Changed() {
				t.Fatalf("%s left a change", ending)
			}
		}
	}
}

func TestScriptsOfATransactionShareABudget(t *testing.T) {
	o := newOwner(t)
	calls := []string{"EVAL", `for i = 1, 6000 do redis.call("INCR", KEYS[1]) end return 1`, "1", "k"}
	if got := o.multi(calls, calls); !strings.Contains(got, "-ERR script exceeded") {
		t.Fatal(got)
	}
	o.check("many", o.multi(slices.Repeat([][]string{{"EVAL", "for i = 1, 9000 do end", "1", "k"}}, op.MaxSteps)...), "-ERR script exceeded its time limit")
	o.check("afterwards", o.do("EVAL", `return redis.call("TIME")`, "0"), `["1799152840" "0"]`)
	o.check("without a key", o.do("EVAL", `return redis.call("GET", "")`, "0"), `-ERR a script can use only`)
}

// BenchmarkScriptInARound measures one run, with an id, of the script that regrid bench sends.
func BenchmarkScriptInARound(b *testing.B) {
	const add = `local n = tonumber(redis.call('GET', KEYS[1]) or '0') + tonumber(ARGV[1])
redis.call('SET', KEYS[1], string.format('%d', n))
return n`
	o := newOwner(b)
	o.alone = true
	words := [][]byte{[]byte("EVAL"), []byte(add), []byte("1"), []byte("k"), []byte("1")}
	parsed, err := command.Lookup(words[0]).Parse(words, nil, &o.scripts)
	if err != nil {
		b.Fatal(err)
	}
	var encoded, reply []byte
	b.ReportAllocs()
	o.open()
	for i := int64(0); b.Loop(); i++ {
		encoded = op.AppendWithID(encoded[:0], op.ID{Lane: uint64(i % 1024), Time: startWall + i, Form: op.Acking}, parsed.Op)
		reply = o.register.Apply(encoded, reply[:0])
		if i%256 == 0 {
			o.seal()
			o.pass(256 * time.Microsecond)
			o.open()
		}
	}
	if last, _ := op.ParseReply(reply); last.Int != int64(b.N) {
		b.Fatalf("%d runs gave %v", b.N, last)
	}
}

// longTransactions each repeat some commands, which are slow on the value that the first one sets.
var longTransactions = map[string][]string{
	"counting bits":   {"SETRANGE k 1048575 x", "BITCOUNT k"},
	"finding a bit":   {"SETRANGE k 1048575 x", "BITPOS k 1"},
	"padding":         {"SET k x", "DEL k", "SETRANGE k 1048575 x"},
	"checkpoints":     {"SETRANGE k 1048575 x", "EVAL return(1) 1 k"},
	"undoing":         {"SETRANGE k 1048575 x", "EVAL redis.call('SETBIT',KEYS[1],0,1)error() 1 k"},
	"dropped replies": {"LEASE.ACQUIRE k " + strings.Repeat("x", 1<<20) + " 9000", "GETSET k x"},
	"long floats":     {"SET k 1e4900", "INCRBYFLOAT k 1"},
}

// repeated sets the value, and returns a transaction that is as long as any may be.
func (o *owner) repeated(lines []string) (commands [][]string) {
	o.do(strings.Fields(lines[0])...)
	commands = [][]string{{"SETBIT", "k", "0", "0"}}
	for i := 1; i < op.MaxSteps; i++ {
		words := strings.Fields(lines[1+i%len(lines[1:])])
		words[1] = strings.ReplaceAll(words[1], "/", " ")
		commands = append(commands, words)
	}
	return commands
}

func TestALongTransactionIsStoppedAndUndone(t *testing.T) {
	for name, lines := range longTransactions {
		o := newOwner(t)
		commands := o.repeated(lines)
		before := o.do("REG.GET", "k")
		o.check(name, o.multi(commands...), "-ERR the transaction exceeded its time limit")
		o.check(name, o.do("REG.GET", "k"), before)
	}
}

func TestTheBudgetSufficesForAThousandUsualCommands(t *testing.T) {
	for _, line := range []string{"INCRBYFLOAT k 0.25", "APPEND k " + strings.Repeat("x", 1000), "SETBIT k 8000000 1"} {
		o := newOwner(t)
		if got := o.multi(o.repeated([]string{"SET k 1.5", line})...); strings.Contains(got, "ERR") {
			t.Errorf("%.20s in a transaction: %.100s", line, got)
		}
		o.do("DEL", "k")
		words := append([]string{"EVAL", "for i = 1, 1000 do redis.call(unpack(ARGV)) end return 1", "1", "k"}, strings.Fields(line)...)
		o.check(line, o.do(words...), "1")
	}
}

// BenchmarkLongTransaction sets the time for which a transaction can hold its node beside what is counted.
func BenchmarkLongTransaction(b *testing.B) {
	for name, lines := range longTransactions {
		b.Run(name, func(b *testing.B) {
			o := newOwner(b)
			joined, err := o.join(o.repeated(lines)...)
			if err != nil {
				b.Fatal(err)
			}
			var counted time.Duration
			for b.Loop() {
				o.open()
				o.register.Apply(joined.Op, nil)
				counted = o.register.TakeWork(0)
			}
			b.ReportMetric(float64(counted), "ns-counted")
		})
	}
}
