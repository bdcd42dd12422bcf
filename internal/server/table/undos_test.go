package table

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASlotListsExactlyTheUndosOfItsStates(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 0)), (&Table{BucketRecords: 2}).NewSlot()
	watched := 0
	s.WatchUndos(func(_ []byte, sign int) { watched += sign })
	for step := range uint64(20_000) {
		key := random.Uint64N(3)
		c := Change{Key: []byte{byte(key)}, Head: []byte{1}, Removed: random.IntN(5) == 0}
		// Each key has its own ids, which may come again.
		id := func() Ballot { return Ballot{1, 3*(step/20+random.Uint64N(5)) + key} }
		if added := id(); !c.Removed {
			c.Add, c.Drop = []Part{{added, []byte{UndoKind - byte(added.Seq%2)}}}, []Ballot{id()}
		}
		switch n := random.IntN(8); {
		case n == 0:
			s.ForkDraft(c.Key)
		case n < 5 && s.Draft().For(c.Key) && !c.Removed:
			if s.AmendDraft(&c); n == 1 {
				c.Sum = s.DraftParts().Sum()
				s.InstallDraft(&c, When{})
			}
		default:
			s.Propose(&c, When{})
		}
		if s.undos.any() && len(s.undos.list) > 100 {
			t.Fatalf("the list has grown to %d", len(s.undos.list))
		} else if step%2000 < 1000 {
			compareUndos(t, &s)
		}
		if step%4000 == 3999 {
			if s.Clear(); watched != 0 {
				t.Fatalf("the watcher counts %d in an empty slot", watched)
			}
		}
	}
}

func TestALongListOfUndosStaysExact(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 0)), (&Table{BucketRecords: 32}).NewSlot()
	for step := range uint64(6000) {
		c := Change{Key: []byte{byte(random.IntN(200))}, Head: []byte{1}, Removed: random.IntN(10) < []int{2, 10}[step/1500%2]}
		if !c.Removed {
			c.Add = []Part{{Ballot{1, step}, []byte{UndoKind}}}
		}
		if s.Propose(&c, When{}); step%500 == 499 {
			compareUndos(t, &s)
		}
	}
}

func compareUndos(t *testing.T, s *Slot) {
	var got, want []Ballot
	for _, undo := range s.Undos {
		got = append(got, undo.ID)
	}
	s.Walk(0, End, func(r Record) bool {
		s.Parts(r).DescendFrom(LastID, func(part Part) bool {
			if part.IsUndo() {
				want = append(want, part.ID)
			}
			return true
		})
		return true
	})
	if slices.SortFunc(want, Ballot.Compare); !slices.Equal(got, want) {
		t.Fatalf("it lists %v, not %v", got, want)
	}
}
