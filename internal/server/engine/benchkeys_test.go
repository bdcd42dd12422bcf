package engine

import (
	"strconv"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// transfer submits two additions in one slot: as a transaction, or apart.
func (g *rig) transfer(number int, slot uint16, keys [2]int, apart bool) {
	var name, others, items, encoded [64]byte
	add := op.Op{Code: op.Add, Number: 1, Shape: op.Sum}
	o, count := add, len(keys)
	if !apart {
		o, count = op.Op{Code: op.Multi, Items: items[:0], Keys: wire.AppendBytes(others[:0], strconv.AppendInt(name[:0], int64(keys[1]), 10))}, 1
		for add.At = 0; add.At < 2; add.At++ {
			o.Items = wire.AppendBytes(o.Items, add.Append(encoded[:0]))
		}
	}
	for i, key := range keys[:count] {
		if len(g.spare) == 0 {
			g.spare = append(g.spare, &Request{})
		}
		r, owner := g.spare[len(g.spare)-1], g.runOf(slot)/4
		o.ID = op.ID{Lane: laneOf((2*number + i) % rigLanes), Time: rigEpoch.Add(g.now).UnixMicro(), Form: op.Acking}
		r.Slot, r.Kind, r.Key, r.Op = slot, WriteOnce, strconv.AppendInt(append(r.Key[:0], UserSpace), int64(key), 10), o.Append(r.Op[:0])
		g.spare, g.batches[owner] = g.spare[:len(g.spare)-1], append(g.batches[owner], r)
	}
}

// BenchmarkTransactions runs 400,000 a second of the nodes' time, and the tidying after them.
func BenchmarkTransactions(b *testing.B) {
	for _, load := range []struct {
		name string
		pick func(g *rig, number int) (slot uint16, keys [2]int)
	}{
		{"hot pair", func(*rig, int) (uint16, [2]int) { return 1, [2]int{0, 1} }},
		{"hot and new", func(_ *rig, number int) (uint16, [2]int) { return 1, [2]int{0, number + 1} }},
		{"spread", func(g *rig, _ int) (uint16, [2]int) {
			return uint16(g.random.IntN(Slots)), [2]int{g.random.IntN(30), 30 + g.random.IntN(30)}
		}},
		{"100,000 pairs", func(g *rig, _ int) (uint16, [2]int) {
			pair := g.random.IntN(100_000)
			return uint16(pair % Slots), [2]int{2 * pair, 2*pair + 1}
		}},
	} {
		for _, form := range []string{"apart", "atomic"} {
			b.Run(load.name+"/"+form, func(b *testing.B) {
				g := newRig(b, false, Slots)
				g.peerBytes = 0
				b.ResetTimer()
				for i := range b.N {
					slot, keys := load.pick(g, i)
					if g.transfer(i, slot, keys, form == "apart"); i%400 == 0 {
						g.step(b)
					}
				}
				for end := g.now + 3*time.Second; g.now < end; {
					g.step(b)
				}
				b.ReportMetric(float64(g.peerBytes)/4/float64(b.N), "B/member")
			})
		}
	}
}
