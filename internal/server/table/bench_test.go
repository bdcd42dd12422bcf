package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/wire"
)

const benchSlots = 16384

// acceptor does the table's share of an acceptor's work.
type acceptor struct {
	table   Table
	slots   []Slot
	targets []Target
	changes [32]Change
}

func newAcceptor() *acceptor {
	a := &acceptor{table: Table{BucketRecords: 512}, slots: make([]Slot, benchSlots)}
	for i := range a.slots {
		a.slots[i] = a.table.NewSlot()
	}
	return a
}

// accept takes changes, each after its slot's number.
func (a *acceptor) accept(b *testing.B, encoded []byte, warm bool) {
	for r := wire.NewReader(encoded); r.Len() > 0; {
		a.targets = a.targets[:0]
		for r.Len() > 0 && len(a.targets) < len(a.changes) {
			s, c := &a.slots[r.Below(benchSlots)], &a.changes[len(a.targets)]
			c.Read(&r)
			a.targets = append(a.targets, Target{Slot: s, Hash: HashOf(c.Key)})
		}
		if warm {
			var ahead prefetch.List
			a.table.Warm(&ahead, a.targets)
			ahead.Fetch()
		}
		for i, target := range a.targets {
			s, c := target.Slot, &a.changes[i]
			place := s.Find(c.Key, target.Hash)
			if !place.Record().Ballot().Less(c.Ballot) || !s.Applies(place.Record(), c) {
				b.Fatal("a change was refused")
			}
			s.PutAt(place, c, When{})
		}
	}
}

// workload encodes changes to numbered registers. As in the register package, a value of
// over 256 bytes is a part.
type workload struct {
	keyBytes, valueBytes int
	seq                  uint64
	parts                map[int]Ballot
	change               Change
	key, value           []byte
}

// headBytes is what a head holds beside the value: flags, a version and a horizon.
const headBytes = 14

func (w *workload) append(dst []byte, register int) []byte {
	if w.value == nil {
		w.value, w.parts = bytes.Repeat([]byte{7}, max(headBytes+w.valueBytes, w.keyBytes)), map[int]Ballot{}
	}
	w.seq++
	w.key = strconv.AppendInt(append(w.key[:0], w.value[:w.keyBytes-8]...), int64(10_000_000+register), 10)
	c, ballot := &w.change, Ballot{1, w.seq}
	c.Reset()
	c.Key, c.Ballot, c.FirstBallot, c.Head = w.key, ballot, ballot, w.value[:headBytes+w.valueBytes]
	if w.valueBytes > 256 {
		c.Head, c.Add = w.value[:headBytes+8], append(c.Add, Part{ballot, w.value[:w.valueBytes]})
		c.Sum = c.Add[0].hash()
		if old, ok := w.parts[register]; ok {
			c.Drop = append(c.Drop, old)
		}
		w.parts[register] = ballot
	}
	return c.Append(binary.AppendUvarint(dst, uint64(HashOf(w.key))%benchSlots))
}

// run times the acceptor alone, on changes that are encoded a frame at a time.
func (w *workload) run(b *testing.B, a *acceptor, changes int, warm bool, register func(int) int) {
	var encoded []byte
	for done := 0; done < changes; {
		b.StopTimer()
		for encoded = encoded[:0]; done < changes && len(encoded) < 512<<10; done++ {
			encoded = w.append(encoded, register(done))
		}
		b.StartTimer()
		a.accept(b, encoded, warm)
	}
}

func inOrder(i int) int { return i }

func BenchmarkAccept(b *testing.B) {
	for _, load := range []struct {
		registers, keyBytes, valueBytes int
		warm                            bool
	}{
		{100, 12, 8, true}, {2e6, 12, 8, true}, {2e6, 12, 8, false}, {2e7, 12, 8, true},
		{2e6, 8, 8, true}, {2e6, 40, 64, true}, {2e6, 200, 8, true}, {2e6, 12, 256, true}, {2e6, 12, 1024, true},
	} {
		var a *acceptor
		w := workload{keyBytes: load.keyBytes, valueBytes: load.valueBytes}
		name := fmt.Sprintf("registers=%d/key=%d/value=%d/warm=%t", load.registers, load.keyBytes, load.valueBytes, load.warm)
		b.Run(name, func(b *testing.B) {
			if a == nil {
				a = newAcceptor()
				w.run(b, a, load.registers, true, inOrder)
			}
			b.ResetTimer()
			w.run(b, a, b.N, load.warm, func(int) int { return rand.IntN(load.registers) })
			b.ReportMetric(float64(a.table.Memory().Held)/float64(load.registers), "B/register")
		})
	}
}

// BenchmarkLoad fills an empty table with 2 million registers: in no order, and slot by
// slot in order of position, which is how a disk and a catch-up bring most of them.
func BenchmarkLoad(b *testing.B) {
	w, source := workload{keyBytes: 12, valueBytes: 8}, newAcceptor()
	var shuffled, sorted []byte
	for register := range 2_000_000 {
		shuffled = w.append(shuffled, register)
	}
	source.accept(b, shuffled, true)
	for i := range source.slots {
		source.slots[i].Walk(0, End, func(r Record) bool {
			r.Describe(&w.change)
			sorted = w.change.Append(binary.AppendUvarint(sorted, uint64(i)))
			return true
		})
	}
	for name, encoded := range map[string][]byte{"shuffled": shuffled, "sorted": sorted} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				newAcceptor().accept(b, encoded, true)
			}
		})
	}
}

// BenchmarkWalk reads each of 2 million records, and encodes it as the carrying does.
func BenchmarkWalk(b *testing.B) {
	w, a := workload{keyBytes: 12, valueBytes: 8}, newAcceptor()
	w.run(b, a, 2e6, true, inOrder)
	var out []byte
	for name, visit := range map[string]func(Record) bool{
		"read": func(r Record) bool { return r.Live() },
		"encode": func(r Record) bool {
			r.Describe(&w.change)
			out = w.change.Append(out[:0])
			return true
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for i := range a.slots {
					a.slots[i].Walk(0, End, visit)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/2e6, "ns/record")
		})
	}
}
