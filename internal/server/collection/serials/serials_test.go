package serials

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnIndexAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, spacing := range []uint32{1, 60 << 10, 200 << 10, 4 << 20} {
		model := map[uint32]uint32{}
		x := New(0, maps.All(model))
		for step := range uint32(30_000) {
			hash, growing := spacing*random.Uint32N(1000), step/5000%2 == 0
			if x.Get(hash) != model[hash] {
				t.Fatalf("step %d: %d has %d, not %d", step, hash, x.Get(hash), model[hash])
			}
			if _, held := model[hash]; held && !growing {
				x.Remove(hash)
				delete(model, hash)
			} else if !held && growing {
				model[hash] = step + 1
				x.Add(hash, step+1)
			}
			if step%3300 == 0 {
				x = New(len(model), maps.All(model))
			} else if step%100 == 0 {
				var listed []uint32
				for hash, serial := x.Next(0); serial != 0; hash, serial = x.Next(hash + 1) {
					listed = append(listed, hash)
				}
				if !slices.Equal(listed, slices.Sorted(maps.Keys(model))) {
					t.Fatalf("step %d: it lists %d of %d, or not in order", step, len(listed), len(model))
				}
			}
		}
	}
}
