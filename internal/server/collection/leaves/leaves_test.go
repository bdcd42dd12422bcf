package leaves

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/table"
)

// The leaves are tiny, so that they fill dozens of shelves. The keys share long prefixes, and differ in trailing zeros.
func TestAMapOfManyLeavesAgreesWithASortedList(t *testing.T) {
	random, registers, name := rand.New(rand.NewPCG(1, 2)), (&table.Table{BucketRecords: 8}).NewSlot(), []byte("k")
	newKey := func() []byte {
		return append(fmt.Appendf(nil, "%0*d", 4+9*random.IntN(3), random.IntN(3000)), make([]byte, random.IntN(3))...)
	}
	var want [][]byte
	var m Map
	var id table.Ballot
	stored := Stored{Directory: new(Directory), LeafBytes: 40}
	for round := range 300 {
		if round%20 == 0 {
			stored.Directory = new(Directory)
		}
		if stored.Parts = registers.Parts(registers.Get(name)); !m.Open(stored) {
			t.Fatal("the map is not whole")
		}
		mark, before := m.Mark(), slices.Clone(want)
		for range 100 {
			key := newKey()
			rank, found := slices.BinarySearchFunc(want, key, bytes.Compare)
			if m.Rank(key) != rank || m.Find(key).Found != found {
				t.Fatalf("round %d: %q has rank %d, not %d", round, key, m.Rank(key), rank)
			}
			if m.Put(m.Find(key), key, nil); !found {
				want = slices.Insert(want, rank, key)
			}
		}
		from := random.IntN(len(want))
		to := min(from+random.IntN([]int{3, 30, 30, 30, 600}[round%5]), len(want))
		m.Cut(from, to)
		if want = slices.Delete(want, from, to); round == 30 || round == 62 {
			m.Clear()
			m.Put(m.Find(want[0]), want[0], nil)
			want = want[:1]
		}
		if round%7 == 6 {
			m.Undo(mark)
			want = before
		}
		var got [][]byte
		m.Descend(0, m.Len(), func(key, _ []byte) bool {
			got = append(got, key)
			return true
		})
		if slices.Reverse(got); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("round %d: the keys differ", round)
		}
		change := table.Change{Key: name}
		change.Head = m.Seal(nil, true, &change, func() table.Ballot { id.Seq++; return id })
		change.Ballot, change.FirstBallot, stored.Root = table.Ballot{Epoch: 1, Seq: id.Seq}, table.Ballot{Epoch: 1, Seq: id.Seq}, change.Head
		registers.Propose(&change, table.When{})
		if parts := registers.Parts(registers.Get(name)).Len(); parts > m.length {
			t.Fatalf("round %d: %d parts are left for %d leaves", round, parts, m.length)
		}
		m.Close()
	}
	if shelves := len(stored.Directory.shelves); shelves < 20 {
		t.Errorf("only %d shelves were used", shelves)
	}
}
