package serials

import (
	"math/rand/v2"
	"testing"
)

// Few hashes, which all start at the end of one segment, make long runs that wrap round.
func TestAnIndexAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, hashes := range []uint64{3, 40, 1 << 63} {
		x, model := New(0, func(func(Hash, uint32) bool) {}), map[uint32]Hash{}
		for step := range 6000 {
			serial, growing := 1+random.Uint32N(400), step/1500%2 == 0
			if h, held := model[serial]; held && !growing {
				x.Remove(h, serial)
				delete(model, serial)
			} else if !held && growing {
				model[serial] = ^Hash(random.Uint64N(hashes))
				x.Add(model[serial], serial)
			}
			if step%20 != 0 {
				continue
			}
			for serial, h := range model {
				found := x.Find(h, func(other uint32) bool {
					if model[other] != h {
						t.Fatalf("step %d: %d is offered for another's hash, or after its removal", step, other)
					}
					return other == serial
				})
				if !found {
					t.Fatalf("step %d: %d is lost", step, serial)
				}
			}
		}
	}
}
