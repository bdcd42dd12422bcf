package register

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
)

// traffic is a stream of additions, whose ids are up to 2 ms old, as they are when
// many clients send them.
type traffic struct {
	name string
	// lanes is zero for single-use ids.
	lanes, perSecond uint64
	acks             bool
	// fast gives a client in a hundred a clock that is 25 s ahead.
	fast bool
}

// load drives registers with traffic, on the clocks of its owner.
type load struct {
	*owner
	traffic
	random         *rand.Rand
	count          uint64
	encoded, reply []byte
}

func newLoad(tb testing.TB, t traffic) *load {
	add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1, ID: op.ID{Time: 1}}
	if t.acks {
		add.ID.Form = op.Acking
	}
	l := &load{owner: newOwner(tb), traffic: t, random: rand.New(rand.NewPCG(1, 1)), encoded: add.Append(nil)}
	l.alone = true
	return l
}

// add applies the next addition to the open register.
func (l *load) add() {
	lane := l.random.Uint64()
	if l.lanes > 0 {
		lane, _ = bits.Mul64(lane, l.lanes)
	}
	l.count++
	// A lane that is drawn twice in a microsecond would repeat its id, which is rare enough.
	micros := startWall + int64(l.count*1e6/l.perSecond-lane%2000)
	if l.fast && lane%100 == 0 {
		micros += 25e6
	}
	binary.LittleEndian.PutUint64(l.encoded[1:], spread(lane^lane<<32))
	binary.LittleEndian.PutUint64(l.encoded[9:], uint64(micros))
	l.reply = l.register.Apply(l.encoded, l.reply[:0])
}

// catchUp brings the clocks to the time of the next addition.
func (l *load) catchUp() {
	l.pass(time.Duration(l.count*1e6/l.perSecond)*time.Microsecond - l.served)
}

// round is half a millisecond on the one register, and returns its operations.
func (l *load) round() int {
	l.catchUp()
	l.open()
	for range l.perSecond / 2000 {
		l.add()
	}
	l.seal()
	return int(l.perSecond / 2000)
}

// settled is how long the traffic takes to reach a steady state.
func (t traffic) settled() time.Duration {
	if t.acks && !t.fast || t.lanes > 0 && t.perSecond > 1e6 {
		return 20 * time.Second
	}
	return window + time.Second
}

// BenchmarkHot measures an operation in steady state, with its share of Open,
// Seal and the table's work.
func BenchmarkHot(b *testing.B) {
	for _, t := range []traffic{
		{name: "acks flat out", lanes: 4000, perSecond: 2e6, acks: true},
		{name: "lanes flat out", lanes: 4000, perSecond: 2e6},
		{name: "acks", lanes: 40_000, perSecond: 20_000, acks: true},
		{name: "lanes", lanes: 40_000, perSecond: 20_000},
		{name: "acks and fast clocks", lanes: 40_000, perSecond: 20_000, acks: true, fast: true},
		{name: "lanes and fast clocks", lanes: 40_000, perSecond: 20_000, fast: true},
		{name: "single use", perSecond: 20_000},
	} {
		b.Run(t.name, func(b *testing.B) {
			l, operations := newLoad(b, t), 0
			for l.served < t.settled() {
				l.round()
			}
			for b.Loop() {
				operations += l.round()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(operations), "ns/op")
			b.ReportMetric(float64(l.receipts()), "receipts")
		})
	}
}

// BenchmarkSpread measures Open, Apply, Seal and the table's work on so few registers
// that they stay in the processor's cache. Each gets writes as often as one of
// 2 million would, at 3 million a second or with single-use ids at 1 million.
func BenchmarkSpread(b *testing.B) {
	const registers = 2000
	for _, t := range []traffic{
		{name: "acks", lanes: 80, perSecond: 3000, acks: true},
		{name: "lanes", lanes: 16_000, perSecond: 3000},
		{name: "single use", perSecond: 1000},
	} {
		b.Run(t.name, func(b *testing.B) {
			l := newLoad(b, t)
			nextID := l.nextID
			write := func() {
				l.catchUp()
				l.key = binary.LittleEndian.AppendUint64(l.key[:1], l.random.Uint64N(registers))
				l.open()
				l.add()
				l.change.Reset()
				l.register.Seal(&l.change, nextID)
				l.propose()
			}
			for l.served < window+30*time.Second {
				write()
			}
			const sampled = 50_000
			heads, sent := 0, 0
			for range sampled {
				write()
				heads, sent = heads+len(l.change.Head), sent+len(l.change.Append(nil))
			}
			held := l.table.Bytes
			for b.Loop() {
				write()
			}
			b.ReportMetric(float64(heads)/sampled, "head-B")
			b.ReportMetric(float64(sent)/sampled, "sent-B")
			b.ReportMetric(float64(held)/registers, "held-B/register")
		})
	}
}

// BenchmarkDue measures the owner's look at a register with nothing due.
func BenchmarkDue(b *testing.B) {
	for name, words := range map[string][]string{"idle": {"INCR", "k"}, "one receipt": coldCommands["add"]} {
		b.Run(name, func(b *testing.B) {
			o := newOwner(b)
			o.do(words...)
			stored := o.stored()
			for b.Loop() {
				Due(stored, o.env)
			}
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

// coldRound returns a round of one operation on a register with one receipt, which
// is acknowledged and past its grace.
func coldRound(o *owner, words ...string) func() {
	o.pass(-time.Second)
	o.do("ONCE", o.acking("b"), "INCRBY", "k", "1000")
	o.pass(time.Second)
	o.elsewhere(o.acking("b"))
	stored, encoded, nextID := o.stored(), o.encode(words...), o.nextID
	var reply []byte
	return func() {
		o.register.Open(stored, o.env)
		reply = o.register.Apply(encoded, reply[:0])
		if o.register.Changed() {
			o.register.Seal(&o.change, nextID)
		}
	}
}

var coldCommands = map[string][]string{
	"add":  {"ONCE", "ack~a@1799152840000000", "REG.ADD", "k", "1", "MAX", "1000000"},
	"set":  {"ONCE", "ack~a@1799152840000000", "REG.SET", "k", "1.25", "PX", "5000"},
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
	benchmarkRound(b, "ONCE", "ack~a@1799152840000000", "EVAL", movingAverage, "1", "k", "1.37", "0.1")
}

// BenchmarkTakeover measures a new owner's first operation on a register with
// 2.4 million receipts, by the age of the operation's id.
func BenchmarkTakeover(b *testing.B) {
	l := newLoad(b, traffic{perSecond: 20_000})
	for l.served < window {
		l.round()
	}
	for _, age := range []time.Duration{0, time.Second, 100 * time.Second} {
		b.Run(age.String(), func(b *testing.B) {
			encoded := l.encode("ONCE", fmt.Sprintf("a:%d", l.env.Wall-age.Microseconds()), "INCR", "k")
			for b.Loop() {
				l.stored().Parts.SetCache(nil)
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
