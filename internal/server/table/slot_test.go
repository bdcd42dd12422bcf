package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/wire"
)

func keysOf(s *Slot, pageSize int) map[string]string {
	heads := map[string]string{}
	for at := Position(0); at < End; {
		seen := 0
		at = s.Walk(at, End, func(r Record) bool {
			if r.Live() {
				heads[string(r.Key())] += string(r.Head())
			}
			seen++
			return seen < pageSize
		})
	}
	return heads
}

// Two slots with different bucket sizes take the same random changes. Both must
// agree with a map, and with each other on every digest.
func TestSlotMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	small, large := &Table{BucketRecords: 4}, &Table{BucketRecords: 512}
	a, b, model := small.NewSlot(), large.NewSlot(), map[string]string{}
	for seq := uint64(1); seq <= 20000; seq++ {
		ballot := Ballot{1, seq}
		c := Change{Key: fmt.Appendf(nil, "k%d", random.IntN(300)), Ballot: ballot, FirstBallot: ballot}
		c.Removed = random.IntN(10) < int(seq/2500)
		if c.Removed {
			delete(model, string(c.Key))
		} else {
			c.Head = bytes.Repeat([]byte{byte(seq)}, 1+random.IntN(200))
			model[string(c.Key)] = string(c.Head)
		}
		a.Propose(&c, When{})
		b.Put(&c, When{})
		if seq%100 != 0 {
			continue
		}
		a.DropTombstones(ballot)
		if !reflect.DeepEqual(keysOf(&a, 3), model) || !reflect.DeepEqual(keysOf(&b, 1000), model) {
			t.Fatalf("after %d changes the slots differ from the model", seq)
		}
		var from Position
		for _, r := range a.Ranges() {
			if got := b.DigestOf(from, r.To); got != r.Digest {
				t.Fatalf("digest of %d..%d is %v, want %v", from, r.To, got, r.Digest)
			}
			from = r.To
		}
		if a.Digest() != b.Digest() || small.Records != int64(len(model)) {
			t.Fatalf("digests %v and %v; %d records, want %d", a.Digest(), b.Digest(), small.Records, len(model))
		}
	}
	a.Clear()
	if small.Records != 0 || small.Bytes != 0 {
		t.Errorf("a cleared slot leaves %d records and %d bytes", small.Records, small.Bytes)
	}
}

func TestOnlyTombstonesUpToTheFloorGo(t *testing.T) {
	const keys = 3000
	table := &Table{BucketRecords: 64}
	s, seq := table.NewSlot(), uint64(0)
	write := func(key int, removed bool) {
		seq++
		s.Put(&Change{Key: fmt.Append(nil, key), Ballot: Ballot{1, seq}, FirstBallot: Ballot{1, seq}, Removed: removed}, When{})
	}
	for key := range keys {
		write(key, true)
	}
	for key := 0; key < keys; key += 3 { // These come back, and every other one goes again.
		if write(key, false); key%2 == 0 {
			write(key, true)
		}
	}
	for _, sweep := range []struct {
		floor uint64
		left  int64
	}{{keys / 2, keys - keys/3}, {keys, keys / 3}, {seq, keys / 6}} {
		if s.DropTombstones(Ballot{1, sweep.floor}); table.Records != sweep.left {
			t.Errorf("a floor of %d leaves %d records, want %d", sweep.floor, table.Records, sweep.left)
		}
	}
	for key := range keys {
		if held := s.Get(fmt.Append(nil, key)) != nil; held != (key%6 == 3) {
			t.Errorf("key %d is held: %t", key, held)
		}
	}
	if len(s.graves) > 0 {
		t.Errorf("%d tombstones are still listed", len(s.graves))
	}
}

func TestDifferenceAppliesOnlyToItsBase(t *testing.T) {
	table := &Table{BucketRecords: 8}
	owner, current, behind := table.NewSlot(), table.NewSlot(), table.NewSlot()
	key := []byte("k")
	first := Change{Key: key, Head: []byte("1"), Add: []Part{{Ballot{1, 1}, []byte("one")}, {Ballot{1, 2}, []byte("two")}}}
	owner.Propose(&first, When{})
	current.Put(&first, When{})
	second := Change{Key: key, Head: []byte("2"), Add: []Part{{Ballot{2, 1}, []byte("three")}}, Drop: []Ballot{{1, 1}}}
	owner.Propose(&second, When{})

	if !current.Applies(current.Get(key), &second) || behind.Applies(behind.Get(key), &second) {
		t.Fatal("the second change must apply after the first, and only then")
	}
	current.Put(&second, When{})
	var got []Ballot
	current.Parts(current.Get(key)).Ascend(Ballot{}, func(part Part) bool {
		got = append(got, part.ID)
		return true
	})
	if !reflect.DeepEqual(got, []Ballot{{1, 2}, {2, 1}}) {
		t.Errorf("parts are %v", got)
	}
	behind.Put(&second, When{})
	if behind.Whole() || !current.Whole() {
		t.Error("only the slot that missed a part should be reported as not whole")
	}
}

func FuzzChange(f *testing.F) {
	seed := Change{Key: []byte("k"), Ballot: Ballot{2, 9}, Head: []byte("h"), Sum: 7, Add: []Part{{Ballot{1, 2}, []byte("p")}}, Drop: []Ballot{{1, 1}, {2, 5}}}
	f.Add(seed.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Change
		r := wire.NewReader(data)
		first.Read(&r)
		if r.Err() != nil {
			return
		}
		encoded := first.Append(nil)
		r = wire.NewReader(encoded)
		second.Read(&r)
		if r.Err() != nil || !bytes.Equal(second.Append(nil), encoded) {
			t.Errorf("%+v came back as %+v (%v)", first, second, r.Err())
		}
	})
}

func TestBucketsThatAreJoinedStillShowTheirLatestChanges(t *testing.T) {
	const keys = 64
	for kept := range byte(keys) {
		s, floor, later := new((&Table{BucketRecords: 8}).NewSlot()), Ballot{1, 1}, Ballot{1, 2}
		for i := range byte(keys) {
			s.Put(&Change{Key: []byte{i}, Removed: true, Ballot: floor}, When{})
		}
		s.Put(&Change{Key: []byte{kept}, Ballot: later, FirstBallot: later}, When{})
		s.DropTombstones(floor)
		if found := slices.Collect(s.Above(floor)); len(found) != 1 {
			t.Fatalf("with key %d, %d records are found", kept, len(found))
		}
	}
}

// The parts of a draft may be in any commit, however its register was stored before.
func TestAnInstalledDraftNeverCountsAsLatelyStored(t *testing.T) {
	const now = 100
	for _, whole := range []bool{true, false} {
		s, key := new((&Table{BucketRecords: 8}).NewSlot()), []byte("k")
		s.Propose(&Change{Key: key, Add: []Part{{Ballot{1, 1}, []byte("one")}}}, When{Commit: now})
		s.Get(key).SetCommit(now, whole)
		s.ForkDraft(key)
		c := Change{Key: key, Add: []Part{{Ballot{1, 2}, []byte("two")}}}
		s.AmendDraft(&c)
		c.Sum = s.DraftParts().Sum()
		s.InstallDraft(&c, When{Commit: now})
		if ago := now - s.Get(key).When().Commit; ago < 1<<30 {
			t.Errorf("its register had been stored whole: %t; it counts as stored %d commits ago", whole, ago)
		}
	}
}
