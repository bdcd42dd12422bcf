package table

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
)

type partsModel map[Ballot][]byte

func (m partsModel) ids() []Ballot { return slices.SortedFunc(maps.Keys(m), Ballot.Compare) }

// change adds and drops a few parts at random, in the model too.
func (m partsModel) change(random *rand.Rand, adds, drops int) *Change {
	c := &Change{Key: []byte("k"), Sum: 1}
	ids := m.ids()
	for range min(drops, len(ids)) {
		id := ids[random.IntN(len(ids))]
		c.Drop = append(c.Drop, id)
		delete(m, id)
	}
	for range adds {
		id := Ballot{random.Uint32N(3), random.Uint64N(5000)}
		if random.IntN(2) == 0 && len(ids) > 0 {
			id = ids[len(ids)-1]
			id.Seq += random.Uint64N(50)
		}
		size := []int{0, 40, 48, 2048, 2049}[id.Seq%5]
		m[id] = bytes.Repeat([]byte{byte(random.Uint32())}, size)
		c.Add = append(c.Add, Part{id, m[id]})
	}
	return c
}

func (m partsModel) check(t *testing.T, parts *Parts, from Ballot) {
	t.Helper()
	var visited []Ballot
	visit := func(part Part) bool {
		if data, _ := parts.Get(part.ID); !bytes.Equal(data, m[part.ID]) || !bytes.Equal(part.Data, data) {
			t.Fatalf("part %v has other bytes than were stored", part.ID)
		}
		visited = append(visited, part.ID)
		return true
	}
	want := m.ids()
	if i, found := slices.BinarySearchFunc(want, from, Ballot.Compare); found {
		want = slices.Insert(want, i, from)
	}
	parts.DescendFrom(from, visit)
	slices.Reverse(visited)
	parts.Ascend(from, visit)
	if !slices.Equal(visited, want) || parts.Len() != len(m) {
		t.Fatalf("from %v, visited %d of %d parts, want %d", from, len(visited), parts.Len(), len(want))
	}
}

// A register and its draft share cells, so a change of one must not show in the other.
func TestPartsAndDraftsMatchMaps(t *testing.T) {
	random, key := rand.New(rand.NewPCG(3, 4)), []byte("k")
	s := (&Table{BucketRecords: 8}).NewSlot()
	held, drafted := partsModel{}, partsModel(nil)
	for step := range 1200 {
		adds, drops := 40, 10
		if step%400 >= 200 {
			adds, drops = 2, 40
		}
		s.Put(held.change(random, adds, drops), When{})
		s.table.Compact(1 + step%16)
		switch choice := random.IntN(20); {
		case choice == 0:
			s.ForkDraft(key)
			drafted = maps.Clone(held)
		case drafted == nil:
		case choice == 1:
			s.InstallDraft(&Change{Key: key, Sum: 1}, When{})
			held, drafted = drafted, nil
		default:
			s.AmendDraft(drafted.change(random, adds, drops))
			drafted.check(t, s.DraftParts(), Ballot{1, random.Uint64N(5000)})
		}
		held.check(t, s.Parts(s.Get(key)), Ballot{random.Uint32N(4), random.Uint64N(5000)})
	}
	s.Clear()
	if used := s.table.Memory().Used; used != 0 || s.table.Bytes != 0 {
		t.Fatalf("%d bytes of memory and %d of data are left after the slot was cleared", used, s.table.Bytes)
	}
}

func TestReplacingPartsMakesNoGarbage(t *testing.T) {
	const held = 5000
	s, c, seq := (&Table{BucketRecords: 8}).NewSlot(), Change{}, uint64(0)
	key, data := []byte("k"), make([]byte, 270)
	replaceAll := func() {
		for range held {
			c.Reset()
			seq++
			c.Key, c.Add = key, append(c.Add, Part{Ballot{1, seq + held}, append(c.PartRoom(len(data)), data...)})
			c.Drop = append(c.Drop, Ballot{1, seq})
			s.Propose(&c, When{})
		}
	}
	replaceAll()
	if allocs := testing.AllocsPerRun(5, replaceAll); allocs > 0 || s.Parts(s.Get(key)).Len() != held {
		t.Errorf("%v allocations, and %d parts are held", allocs, s.Parts(s.Get(key)).Len())
	}
}

func TestManySmallSetsAreOutOfTheCollectorsSightAndCompact(t *testing.T) {
	const registers, each = 20_000, 6
	s, c := (&Table{BucketRecords: 512}).NewSlot(), Change{}
	data := func(register int, seq uint64) []byte { return fmt.Appendf(nil, "%0100d", register*each+int(seq)) }
	objects := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapObjects)
	}
	before := objects()
	for seq := range uint64(each) {
		for register := range registers {
			c.Reset()
			c.Key, c.Add = fmt.Append(nil, register), append(c.Add, Part{Ballot{1, seq}, data(register, seq)})
			s.Propose(&c, When{})
		}
	}
	if added := objects() - before; added > registers/10 {
		t.Errorf("%d sets take %d objects of Go's heap", registers, added)
	}
	for register := range registers {
		if register%8 != 0 {
			s.Propose(&Change{Key: fmt.Append(nil, register), Removed: true}, When{})
		}
	}
	full := s.table.Memory().Held
	for s.table.Compact(1) {
		continue
	}
	if held := s.table.Memory().Held; held > full/2 {
		t.Errorf("%d of %d bytes are still held", held, full)
	}
	for register := 0; register < registers; register += 8 {
		model := partsModel{}
		for seq := range uint64(each) {
			model[Ballot{1, seq}] = data(register, seq)
		}
		model.check(t, s.Parts(s.Get(fmt.Append(nil, register))), Ballot{})
	}
}

func TestASearchFromAnyGuessEndsInTheSamePlace(t *testing.T) {
	for n := range 20 {
		sorted := make([]int, n)
		for i := range sorted {
			sorted[i] = i
		}
		for want := range n + 1 {
			for guess := range n + 3 {
				if got := searchNear(n, guess, func(i int) bool { return sorted[i] >= want }); got != want {
					t.Fatalf("among %d, from %d: found %d, want %d", n, guess, got, want)
				}
			}
		}
	}
}
