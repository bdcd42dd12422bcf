package table

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// The keys change their lives at random. With 100,000 of them the wards are crowded at times.
func TestTheCensusMatchesTheRecords(t *testing.T) {
	for _, keys := range []int{300, 100_000} {
		random := rand.New(rand.NewPCG(1, 2))
		s := (&Table{BucketRecords: 64, LifeOf: func(_, head []byte) Life { return Life(head[0]) }}).NewSlot()
		for round, lives := range [][]Life{{Lasting}, {NoKey, Lasting, Mortal}, {Mortal}, {NoKey, Lasting, Mortal}, {Lasting}} {
			var want, got [3]int64
			for key := range keys {
				life := lives[random.IntN(len(lives))]
				c := Change{Key: fmt.Append(nil, key), Ballot: Ballot{1, uint64(round + 1)}, Head: append([]byte{byte(life)}, make([]byte, random.IntN(40))...)}
				if c.Removed = random.IntN(10) == 0; !c.Removed && life != NoKey {
					want[life]++
				}
				s.Put(&c, When{})
			}
			s.DropTombstones(Ballot{1, uint64(round)})
			seen := 0
			s.WalkMortal(func(r Record) bool {
				if seen++; r.Life() == Mortal {
					got[Mortal]++
				}
				return true
			})
			if got[Lasting] = s.Lasting(); got != want {
				t.Errorf("%d keys, round %d: the census has %v, want %v", keys, round, got, want)
			}
			if keys < crowded*2 && seen > 2*int(want[Mortal]) {
				t.Errorf("round %d: %d records are looked at for %d mortal keys", round, seen, want[Mortal])
			}
		}
	}
}
