package lanetable

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/regrid/regrid/internal/op"
)

func TestNoIDRunsTwice(t *testing.T) {
	var table Table
	for i := range int64(1000) {
		table.Save(op.ID{Lane: uint64(i % 700), Time: i + 1}, 0, []byte{byte(i)}, max(i-100, 0))
	}
	for i := range int64(1000) {
		e, fault := table.Check(op.ID{Lane: uint64(i % 700), Time: i + 1})
		if e == nil && (fault == 0 || i >= 900) || e != nil && e.Reply()[0] != byte(i) {
			t.Fatalf("id %d: %v, %v", i, e, fault)
		}
	}
}

// BenchmarkSpread offers writes from 40,000 lanes for longer than the window. Of many
// units it keeps 256, with their share of the writes, and scales the memory up.
func BenchmarkSpread(b *testing.B) {
	const lanes, window = 40_000, 120e6
	for _, units := range []int64{20, 64, 16384} {
		for _, perSecond := range []int64{300_000, 3_000_000} {
			b.Run(fmt.Sprint(units, " units at ", perSecond), func(b *testing.B) {
				tables, random := make([]Table, min(units, 256)), rand.New(rand.NewPCG(1, 1))
				scale := units / int64(len(tables))
				var count, now int64
				reply := make([]byte, 8)
				write := func() {
					count++
					now = count * 1e6 * scale / perSecond
					t, id := &tables[random.IntN(len(tables))], op.ID{Lane: random.Uint64N(lanes), Time: now + 1}
					if e, fault := t.Check(id); e == nil && fault == 0 {
						t.Save(id, 0, reply, max(now-window, 0))
					}
				}
				for now < 2*window && count < 20e6 {
					write()
				}
				for b.Loop() {
					write()
				}
				var bytes, receipts int
				for i := range tables {
					bytes, receipts = bytes+tables[i].Bytes(), receipts+tables[i].Len()
				}
				b.ReportMetric(float64(bytes)*float64(scale)/1e6, "MB")
				b.ReportMetric(float64(receipts)*float64(scale)/1e6, "M-receipts")
			})
		}
	}
}
