package register

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
)

// load offers a register 20,000 additions a second, ten to a round. Ids are up
// to 2 ms old, as they are when many clients send them.
type load struct {
	*owner
	random         *rand.Rand
	lanes          uint64
	count          int
	fast           bool // a client in a hundred has a clock 25 s ahead
	encoded, reply []byte
}

func newLoad(tb testing.TB, lanes uint64) *load {
	l := &load{owner: newOwner(tb), random: rand.New(rand.NewPCG(1, 1)), lanes: lanes}
	l.alone = true
	l.open()
	return l
}

func (l *load) step() {
	add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1, ID: op.ID{Lane: l.random.Uint64N(l.lanes)}}
	add.ID.Time = l.env.Wall + int64(l.count%10) - int64(add.ID.Lane%2000)
	if l.fast && add.ID.Lane%100 == 0 {
		add.ID.Time += 25e6
	}
	l.encoded = add.Append(l.encoded[:0])
	l.reply = l.register.Apply(l.encoded, l.reply[:0])
	if l.count++; l.count%10 == 0 {
		l.seal()
		l.pass(500 * time.Microsecond)
		l.open()
	}
}

func (l *load) fill() {
	for l.served < window+time.Second {
		l.step()
	}
}

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkHot measures an operation in steady state, with its share of Open,
// Seal and the table's work.
func BenchmarkHot(b *testing.B) {
	for _, test := range []struct {
		name  string
		lanes uint64
		fast  bool
	}{{"1000 lanes", 1000, false}, {"40000 lanes", 40_000, false}, {"fast clocks", 40_000, true}, {"single use", 1 << 63, false}} {
		b.Run(test.name, func(b *testing.B) {
			empty, l := heapBytes(), newLoad(b, test.lanes)
			l.fast = test.fast
			l.fill()
			for b.Loop() {
				l.step()
			}
			b.ReportMetric((heapBytes()-empty)/1e6, "MB")
			b.ReportMetric(float64(l.receipts()), "receipts")
		})
	}
}

// BenchmarkApply measures Apply alone, in rounds of 1,000.
func BenchmarkApply(b *testing.B) {
	o := newOwner(b)
	var ops [1000][]byte
	for i := range ops {
		ops[i] = o.encode("ONCE", o.id(i), "REG.ADD", "k", "1", "MAX", "1000000")
	}
	var reply []byte
	for i := 0; b.Loop(); i++ {
		if i%len(ops) == 0 {
			o.open()
		}
		reply = o.register.Apply(ops[i%len(ops)], reply[:0])
	}
}

// coldRound returns a round of one operation on a register with three receipts.
func coldRound(o *owner, words ...string) func() {
	for i := range 3 {
		o.do("ONCE", o.id(i), "INCRBY", "k", "1000")
	}
	stored, encoded, nextID := o.stored(), o.encode(words...), o.nextID
	var reply []byte
	return func() {
		o.register.Open(stored, o.env)
		if reply = o.register.Apply(encoded, reply[:0]); o.register.Changed() {
			o.register.Seal(&o.change, nextID)
		}
	}
}

var coldCommands = map[string][]string{
	"add":  {"ONCE", "a:1799152840000000", "REG.ADD", "k", "1", "MAX", "1000000"},
	"set":  {"ONCE", "a:1799152840000000", "REG.SET", "k", "1.25", "PX", "5000"},
	"read": {"REG.GET", "k"},
}

func TestSmallOperationsDoNotAllocate(t *testing.T) {
	for name, words := range coldCommands {
		if allocations := testing.AllocsPerRun(100, coldRound(newOwner(t), words...)); allocations > 0 {
			t.Errorf("%s allocates %v times", name, allocations)
		}
	}
}

func benchmarkRound(b *testing.B, words ...string) {
	round := coldRound(newOwner(b), words...)
	b.ReportAllocs()
	for b.Loop() {
		round()
	}
}

func BenchmarkCold(b *testing.B) {
	for name, words := range coldCommands {
		b.Run(name, func(b *testing.B) { benchmarkRound(b, words...) })
	}
}

func BenchmarkScript(b *testing.B) {
	benchmarkRound(b, "ONCE", "a:1799152840000000", "EVAL", movingAverage, "1", "k", "1.37", "0.1")
}

// BenchmarkTakeover measures a new owner's first operation on a register with
// 2.4 million receipts, by the age of the operation's id.
func BenchmarkTakeover(b *testing.B) {
	l := newLoad(b, 1<<63)
	l.fill()
	for _, age := range []time.Duration{0, time.Second, 100 * time.Second} {
		b.Run(age.String(), func(b *testing.B) {
			encoded := l.encode("ONCE", fmt.Sprintf("a:%d", l.env.Wall-age.Microseconds()), "INCR", "k")
			for b.Loop() {
				l.stored().Parts.Cache = nil
				l.open()
				l.register.Apply(encoded, nil)
			}
		})
	}
}

// BenchmarkLarge measures a round of one write to a 64 KB value.
func BenchmarkLarge(b *testing.B) {
	d, noise := newDocument(freeLayout), make([]byte, largeSize)
	source := rand.NewChaCha8([32]byte{})
	for name, next := range map[string]func(i int) []string{
		"patch":   func(i int) []string { return []string{"REG.PATCH", "k", fmt.Sprint(i % 64 * 1000), fmt.Sprint(i)} },
		"edit":    func(int) []string { return []string{"REG.SET", "k", d.edit(1)} },
		"rewrite": func(int) []string { _, _ = source.Read(noise); return []string{"REG.SET", "k", string(noise)} },
	} {
		b.Run(name, func(b *testing.B) {
			o, sent := newOwner(b), 0
			o.do("SET", "k", d.edit(0))
			var ops [128][]byte
			for i := range ops {
				ops[i] = o.encode(next(i)...)
			}
			for i := 0; b.Loop(); i++ {
				o.open()
				o.register.Apply(ops[max(i%254-127, 127-i%254)], nil) // to and fro, so each step is small
				o.seal()
				sent += o.sent
			}
			b.ReportMetric(float64(sent)/float64(b.N), "sent-B/op")
		})
	}
}
