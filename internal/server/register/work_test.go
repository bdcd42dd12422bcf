package register

import (
	"math"
	"strings"
	"testing"
	"time"
)

var manyDigits = strings.Repeat("9", 4900)

// repeatCall returns a script that calls a command until it is stopped. Each word A of the command stands for arg.
func repeatCall(line, arg string) []string {
	words := []string{"EVAL", "while true do redis.pcall(unpack(ARGV)) end", "1", "k"}
	for word := range strings.FieldsSeq(line) {
		words = append(words, strings.Replace(word, "A", arg, 1))
	}
	return words
}

// The limit on commands must not be what stops these: a thousand of them take a quarter of a second.
func TestAScriptPaysForBoundsThatAreParsedInVain(t *testing.T) {
	for setUp, line := range map[string]string{"SET k 1": "increx k byfloat 1 lbound A ubound 1", "LEASE.ACQUIRE k me 9000": "increx k byfloat 1 ubound A"} {
		o := newOwner(t)
		o.do(strings.Fields(setUp)...)
		if got := o.do(repeatCall(line, manyDigits)...); !strings.Contains(got, "steps") {
			t.Errorf("%s: %s", line, got)
		}
	}
}

// BenchmarkEveryCommand has a script repeat each command, with awkward arguments on awkward states, until the
// budget ends. It fails if that takes too long.
func BenchmarkEveryCommand(b *testing.B) {
	const slowest = 30 * time.Millisecond
	args := []string{"1", manyDigits, "0." + manyDigits, "1e4900", "1e-4900", "1e999999999", "0x" + manyDigits[:4000], "8000000", strings.Repeat("0", 1<<20)}
	states := []string{"SET k 1", "SET k " + manyDigits, "SET k 1e4900", "SET k 1e-4900", "SETRANGE k 1048575 x", "LEASE.ACQUIRE k me 9000"}
	for line := range strings.SplitSeq(`get k,getrange k 0 A,strlen k,set k A,set k A get,set k 1 ifeq A,set k 1 ex A,append k A,setrange k A 1,setrange k 1 A,
		incrby k A,incrbyfloat k A,increx k byint A,increx k byfloat A,increx k byfloat 1 lbound A ubound 1,increx k byfloat 1 ubound A saturate,
		increx k byfloat A lbound A ubound A,increx k A,delex k ifeq A,getex k px A,expire k A,setbit k A 1,getbit k A,bitcount k 0 A,bitpos k 1 0 A,
		reg.get k,reg.set k A,reg.add k A,reg.dump k,reg.restore k 1 A,lease.acquire k A 1,lease.renew k A 1,A k`, ",") {
		b.Run(strings.TrimSpace(line), func(b *testing.B) {
			o, worst := newOwner(b), time.Duration(0)
			for _, state := range states {
				for _, arg := range args {
					took := time.Duration(math.MaxInt64)
					for tries := 0; tries < 3 && took > slowest/4; tries++ {
						o.startOver()
						o.do(strings.Fields(state)...)
						began := time.Now()
						o.do(repeatCall(line, arg)...)
						took = min(took, time.Since(began))
					}
					if worst = max(worst, took); took > slowest {
						b.Errorf("with %.12s after %.20s it takes %v", arg, state, took)
					}
				}
			}
			b.ReportMetric(float64(worst), "ns/op")
		})
	}
}
