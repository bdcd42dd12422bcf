package script

import (
	"math"
	"strings"
	"testing"
	"time"
)

// slowestRun is how long a whole budget may take: about 100 ns for each step.
const slowestRun = 30 * time.Millisecond

// quickestRun returns the least time that a script takes in a few runs, which leaves out
// what else the machine does.
func quickestRun(b *testing.B, e *Engine, source string) time.Duration {
	least := time.Duration(math.MaxInt64)
	for tries := 0; tries < 3 && least > slowestRun/4; tries++ {
		began := time.Now()
		run(b, e, source)
		least = min(least, time.Since(began))
	}
	return least
}

// BenchmarkRunaway measures how long a script can hold its node, and fails if that is too long.
func BenchmarkRunaway(b *testing.B) {
	e := NewEngine()
	for name, source := range runaways {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run(b, e, source)
			}
			b.ReportMetric(float64(e.Work()), "ns-counted")
			if took := quickestRun(b, e, source); took > slowestRun {
				b.Errorf("it takes %v", took)
			}
		})
	}
}

// awkwardValues are those on which some function or operator is slow.
var awkwardValues = strings.Fields(`nil 1 -1e9 1e308 5e-324 0/0 ("x"):rep(1e6) ("0"):rep(1e6) ("\32"):rep(1e6) ("\255"):rep(1e6)
	("x"):rep(500) "%"..("0"):rep(1e5) "%.99f" ("(x?)"):rep(30).."y" "["..("%a"):rep(250).."]?y" list() type`)

// everyCall returns a use of each function and operator, on the variables a, b and c.
func everyCall() []string {
	uses := strings.Fields(`a+b a%b a^b a..b a<b a==b #a a[b] ({[a]=b})`)
	for function := range strings.FieldsSeq(`assert error getmetatable ipairs next pairs rawequal rawget rawset select
		setmetatable tonumber tostring type unpack xpcall
		string.byte string.char string.find string.format string.gmatch string.gsub string.len string.lower string.match
		string.rep string.reverse string.sub table.concat table.getn table.insert table.maxn table.remove table.sort
		math.acos math.atan2 math.cosh math.exp math.floor math.fmod math.frexp math.ldexp math.log math.log10 math.max
		math.modf math.sin math.sqrt math.tan bit.band bit.rol bit.tohex cjson.decode cjson.encode
		redis.error_reply redis.log redis.sha1hex redis.status_reply`) {
		uses = append(uses, function+"(a)", function+"(a,b)")
	}
	return append(uses, "a:find(b,1,true)", "a:gsub(b,a)", "a:gmatch(b)()", "table.insert(a,b,b)", "unpack(a,b,1)", "a:byte(1,b)")
}

// BenchmarkEveryStep repeats each use on each pair of awkward values until the budget ends.
// It reports the slowest, and fails if any is too slow. It takes a few minutes.
func BenchmarkEveryStep(b *testing.B) {
	const list = `local function list() local t = {} for i = 1, 4000 do t[i] = -i end return t end `
	for _, use := range everyCall() {
		b.Run(use, func(b *testing.B) {
			e, slowest, seconds := NewEngine(), time.Duration(0), awkwardValues
			if !strings.Contains(use, ",b") && strings.HasSuffix(use, "(a)") {
				seconds = seconds[:1]
			}
			for _, first := range awkwardValues {
				for _, second := range seconds {
					source := list + "local a, b = " + first + ", " + second + " local function f() return " + use + " end " +
						"if pcall(f) then while true do f() end end while true do pcall(f) end"
					took := quickestRun(b, e, source)
					slowest = max(slowest, took)
					if took > slowestRun {
						b.Errorf("on %s and %s it takes %v", first, second, took)
					}
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(slowest)/MaxSteps, "ns/step")
		})
	}
}

// BenchmarkLongRunaway measures the longest slice of a script that uses up a Long, and the memory that it takes.
func BenchmarkLongRunaway(b *testing.B) {
	for name, source := range runaways {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			longest := time.Duration(math.MaxInt64)
			for b.Loop() {
				l, slowest := NewLong(), time.Duration(0)
				l.Start(Job{Source: []byte(source), Keys: [][]byte{[]byte("k")}}, echo{})
				for reply := []byte(nil); reply == nil; {
					began := time.Now()
					reply, _ = l.Continue()
					slowest = max(slowest, time.Since(began))
				}
				longest = min(longest, slowest)
			}
			b.ReportMetric(float64(longest), "ns/slice")
		})
	}
}
