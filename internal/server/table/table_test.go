package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"
	"unsafe"

	"github.com/regrid/regrid/internal/prefetch"
)

// state is what a model knows of a register.
type state struct {
	change Change
	when   When
}

// modelled is some slots, and maps that must agree with them.
type modelled struct {
	t      *testing.T
	random *rand.Rand
	table  *Table
	slots  []*Slot
	models []map[string]*state
	seq    uint64
}

func newModelled(t *testing.T, seed uint64, slots, bucketRecords int) *modelled {
	m := &modelled{t: t, random: rand.New(rand.NewPCG(seed, 7)), table: &Table{BucketRecords: bucketRecords}}
	for range slots {
		m.slots, m.models = append(m.slots, new(m.table.NewSlot())), append(m.models, map[string]*state{})
	}
	return m
}

func (m *modelled) bytes(limit int) []byte {
	return bytes.Repeat([]byte{byte(m.random.Uint32())}, m.random.IntN(limit+1))
}

// write stores a state of a random shape, or a tombstone.
func (m *modelled) write(number int, removed bool) {
	m.seq++
	random, slot, ballot := m.random, number%len(m.slots), Ballot{3, m.seq}
	c := Change{Key: fmt.Appendf(nil, "%0*d", 1+number%40, number), Ballot: ballot, Removed: removed}
	if !removed {
		c.FirstBallot, c.Head = ballot, m.bytes([]int{20, 20, 200, MaxHead}[random.IntN(4)])
		if random.IntN(3) == 0 {
			c.FirstBallot = Ballot{random.Uint32() >> random.IntN(33), random.Uint64() >> random.IntN(64)}
			if random.IntN(2) == 0 {
				c.Ballot = Ballot{c.FirstBallot.Epoch + random.Uint32()>>random.IntN(33), AdoptionSeq}
			}
		}
		if random.IntN(3) == 0 {
			c.Receipts, c.ReceiptBytes = random.Uint32N(3), random.Uint32()
		}
		if old := m.models[slot][string(c.Key)]; old != nil && len(old.change.Add) > 0 {
			c.Drop = []Ballot{old.change.Add[0].ID}
		}
		if random.IntN(3) == 0 {
			c.Add = []Part{{ballot, m.bytes(3000)}}
		}
	}
	when := When{Stored: time.Duration(random.Int64()), Served: random.Uint32(), Exact: random.IntN(2) == 0, Commit: random.Uint32()}
	m.slots[slot].Propose(&c, when)
	m.models[slot][string(c.Key)] = &state{c, when}
}

func (m *modelled) dropTombstones() {
	for i, s := range m.slots {
		s.DropTombstones(Ballot{3, m.seq})
		for key, st := range m.models[i] {
			if st.change.Removed {
				delete(m.models[i], key)
			}
		}
	}
}

func (m *modelled) check() {
	m.t.Helper()
	var records, size, receipts, receiptBytes int64
	var got Change
	for i, s := range m.slots {
		var digest Digest
		before := size
		for key, st := range m.models[i] {
			r, c := s.Get([]byte(key)), st.change
			r.Describe(&got)
			s.Parts(r).Ascend(Ballot{}, func(part Part) bool {
				got.Add = append(got.Add, part)
				return true
			})
			c.Drop = nil
			if !bytes.Equal(got.Append(nil), c.Append(nil)) || r.When() != st.when {
				m.t.Fatalf("%s is %+v at %+v, want %+v", key, got, r.When(), st)
			}
			records, size = records+1, size+int64(len(key)+len(c.Head)+recordOverhead+s.Parts(r).Bytes())
			receipts, receiptBytes = receipts+int64(c.Receipts), receiptBytes+int64(c.ReceiptBytes)
			digest = digest.plus(r.digest())
		}
		if s.Bytes() != size-before {
			m.t.Fatalf("slot %d has %d bytes, want %d", i, s.Bytes(), size-before)
		}
		visited, last := 0, Position(0)
		s.Walk(0, End, func(r Record) bool {
			if PositionOf(r.Key()) < last {
				m.t.Fatal("a walk is out of order")
			}
			visited, last = visited+1, PositionOf(r.Key())
			return true
		})
		if visited != len(m.models[i]) || s.Digest() != digest || s.DigestOf(0, End) != digest || !s.Whole() {
			m.t.Fatalf("slot %d has %d records and digest %v, want %d and %v", i, visited, s.Digest(), len(m.models[i]), digest)
		}
	}
	t := m.table
	if got, want := [...]int64{t.Records, t.Bytes, t.Receipts, t.ReceiptBytes}, [...]int64{records, size, receipts, receiptBytes}; got != want {
		m.t.Fatalf("the totals are %v, want %v", got, want)
	}
}

// Compactions go on amid the changes, and must in the end give the memory back.
func TestTableGrowsAndShrinks(t *testing.T) {
	const registers = 40_000
	m := newModelled(t, 1, 7, 64)
	for number := range registers {
		m.write(number, false)
	}
	m.check()
	full := m.table.Memory()
	for step, number := range m.random.Perm(registers) {
		m.write(number, number%10 != 0)
		if step%1000 == 0 {
			m.dropTombstones()
		}
		if step%100 == 0 {
			m.table.Compact(1)
		}
	}
	m.dropTombstones()
	for m.table.Compact(1) {
	}
	m.check()
	if now := m.table.Memory(); full.Mapped < 16<<20 || now.Held > now.Used+now.Used/4+4<<20 {
		t.Errorf("memory went from %+v to %+v", full, now)
	}
	for _, s := range m.slots {
		s.Clear()
	}
	for m.table.Compact(1) {
	}
	if now := m.table.Memory(); now != (Memory{}) || len(m.table.slots) > 0 {
		t.Errorf("an empty table takes %+v", now)
	}
}

func TestMovedSlotsGoOn(t *testing.T) {
	m := newModelled(t, 1, 3, 16)
	for number := range 9000 {
		m.write(number, false)
		if number == 10 || number == 5000 { // with one bucket, and with many
			for i, former := range m.slots {
				m.slots[i] = new(Slot)
				former.MoveTo(m.slots[i])
				*former = Slot{}
			}
		}
	}
	m.check()
	for number := range 9000 {
		m.write(number, number%4 != 0)
		m.table.Compact(1)
	}
	m.dropTombstones()
	m.check()
}

// The index is fed positions that no small set of keys would give: in order, crowded
// at either end, and equal.
func TestCrowdedPositions(t *testing.T) {
	const count = 700
	for name, position := range map[string]func(i Position) Position{
		"rising":  func(i Position) Position { return i * (End / count) },
		"falling": func(i Position) Position { return End - 1 - i*(End/count) },
		"first":   func(i Position) Position { return i % 50 },
		"last":    func(i Position) Position { return End - 1 - i%50 },
	} {
		for _, bucketRecords := range []int{4, 512} {
			s := (&Table{BucketRecords: bucketRecords}).NewSlot()
			find := func(i Position) (Place, []byte) {
				key := fmt.Appendf(nil, "%d", i)
				return s.Find(key, Hash(position(i)<<32)), key
			}
			for i := range Position(count) {
				place, key := find(i)
				s.PutAt(place, &Change{Key: key, Ballot: Ballot{1, uint64(i)}, Removed: true}, When{})
			}
			s.DropTombstones(Ballot{1, count/2 - 1})
			for i := range Position(count) {
				if place, _ := find(i); (place.Record() != nil) != (i >= count/2) {
					t.Fatalf("%s: key %d has the record %v", name, i, place.Record())
				}
			}
			visited := 0
			for at := Position(0); at < End; {
				at = s.Walk(at, End, func(Record) bool {
					visited++
					return false
				})
			}
			if visited != count/2 {
				t.Errorf("%s: a walk visits %d records, want %d", name, visited, count/2)
			}
		}
	}
}

func TestStateMayComeFromItsOwnRecord(t *testing.T) {
	s, key, head := (&Table{BucketRecords: 8}).NewSlot(), []byte("key"), []byte("a head of some length")
	s.Put(&Change{Key: key, Head: head, Ballot: Ballot{1, 1}, FirstBallot: Ballot{1, 1}}, When{})
	var c Change
	s.Get(key).Describe(&c)
	c.Ballot = Ballot{2, 5}
	s.Put(&c, When{})
	if r := s.Get(key); !bytes.Equal(r.Head(), head) || r.FirstBallot() != (Ballot{1, 1}) || r.Ballot() != c.Ballot {
		t.Errorf("the record has head %q, first ballot %v and ballot %v", r.Head(), r.FirstBallot(), r.Ballot())
	}
}

// A sum of weakly mixed terms would miss that two registers have swapped first ballots.
func TestDigestsTellFirstBallotsApart(t *testing.T) {
	seen := map[Digest]bool{}
	for i := range uint64(1 << 16) {
		a, b := Ballot{uint32(i % 4), i / 4 % 64}, Ballot{uint32(i / 256 % 4), i / 1024}
		seen[digestOf(2, a).plus(digestOf(3, b))] = true
	}
	if len(seen) != 1<<16 {
		t.Errorf("%d states have %d digests", 1<<16, len(seen))
	}
}

func TestSteadyChangesMakeNoGarbage(t *testing.T) {
	m, c := newModelled(t, 1, 4, 512), Change{}
	keys, head, targets := make([][]byte, 2000), make([]byte, 200), make([]Target, 2000)
	for i := range keys {
		keys[i] = fmt.Appendf(nil, "key%d", i)
		targets[i] = Target{Slot: m.slots[i%4], Hash: HashOf(keys[i])}
	}
	round := func() {
		m.table.Warm(new(prefetch.List), targets)
		for i, target := range targets {
			m.seq++
			c.Key, c.Head = keys[i], head[:(i+int(m.seq)/len(keys))%2*len(head)]
			target.Slot.PutAt(target.Slot.Find(c.Key, target.Hash), &c, When{})
		}
	}
	round()
	if allocs := testing.AllocsPerRun(10, round); allocs > 0 {
		t.Errorf("%v allocations", allocs)
	}
}

func TestHotFieldsFitACacheLine(t *testing.T) {
	if hot, size := unsafe.Offsetof(Slot{}.only), unsafe.Sizeof(bucket{}); hot > 64 || size > 64 {
		t.Errorf("a slot's hot fields take %d bytes, and a bucket %d", hot, size)
	}
}

func TestResetClearsEveryField(t *testing.T) {
	c := Change{Add: []Part{{}}, Drop: []Ballot{{}}}
	fields := reflect.ValueOf(&c).Elem()
	for field, value := range fields.Fields() {
		if field.Type.Kind() != reflect.Slice {
			*(*byte)(value.Addr().UnsafePointer()) = 1
		}
	}
	c.Key, c.Head = c.PartRoom(1)[:1], c.PartRoom(1)[:1]
	c.Reset()
	for field, value := range fields.Fields() {
		if !value.IsZero() && (value.Kind() != reflect.Slice || value.Len() > 0) {
			t.Errorf("Reset leaves %s", field.Name)
		}
	}
}

func TestAssembledValuesAreBounded(t *testing.T) {
	table := &Table{BucketRecords: 8, CacheBytes: 250}
	s := table.NewSlot()
	write := func(key string, seq uint64) *Parts {
		s.Put(&Change{Key: []byte(key), Sum: 1, Add: []Part{{Ballot{1, seq}, nil}}}, When{})
		return s.Parts(s.Get([]byte(key)))
	}
	a, b, c := write("a", 1), write("b", 2), write("c", 3)
	a.SetAssembled(make([]byte, 100))
	b.SetAssembled(make([]byte, 100))
	a.Assembled()
	c.SetAssembled(make([]byte, 100))
	if a.Assembled() == nil || b.Assembled() != nil || c.Assembled() == nil {
		t.Error("just the value that was used least recently should have gone")
	}
	if write("a", 4).Assembled() != nil {
		t.Error("a value outlasts another node's change")
	}
	s.Clear()
	if table.cache.bytes != 0 || table.cache.used.Len() != 0 {
		t.Errorf("%d bytes are cached for an empty table", table.cache.bytes)
	}
}

func TestGrows(t *testing.T) {
	s, key := (&Table{BucketRecords: 8}).NewSlot(), []byte("k")
	part := func(seq uint64, size int) []Part { return []Part{{Ballot{1, seq}, make([]byte, size)}} }
	s.Propose(&Change{Key: key, Head: make([]byte, 10), Add: part(1, 500)}, When{})
	for name, test := range map[string]struct {
		change Change
		grows  bool
	}{
		"a new register":      {Change{Key: []byte("j")}, true},
		"a new tombstone":     {Change{Key: []byte("j"), Removed: true}, false},
		"a longer head":       {Change{Key: key, Head: make([]byte, 11), Sum: 1}, true},
		"a head for the part": {Change{Key: key, Head: make([]byte, 300)}, false},
		"another part":        {Change{Key: key, Head: make([]byte, 10), Sum: 1, Add: part(2, 1)}, true},
		"a part as long":      {Change{Key: key, Head: make([]byte, 10), Sum: 1, Add: part(2, 500), Drop: []Ballot{{1, 1}}}, false},
	} {
		if got := s.Grows(s.Get(test.change.Key), &test.change); got != test.grows {
			t.Errorf("%s: %t", name, got)
		}
	}
}

func TestPlainSizeAgreesWithRead(t *testing.T) {
	m := newModelled(t, 2, 1, 64)
	for number := range 3000 {
		m.write(number, number%9 == 0)
	}
	for key, st := range m.models[0] {
		c := st.change
		c.Key, c.Timed = bytes.Repeat([]byte(key), 1+len(c.Head)%25), !c.Removed && len(c.Head)%2 == 0
		if !c.Removed && len(key)%2 == 0 {
			c.InlineUndo = make([]byte, len(c.Head)%(MaxInlineUndo+1))
		}
		encoded, plain := c.Append(nil), !c.Removed && c.Sum == 0
		size, timed := PlainSize(append(encoded, 0xff, 0xff))
		if plain && (size != len(encoded) || timed != c.Timed) || !plain && size != 0 {
			t.Fatalf("%+v takes %d bytes, and not %d", c, len(encoded), size)
		}
		for cut := range encoded {
			if size, _ := PlainSize(encoded[:cut]); size != 0 {
				t.Fatalf("%+v seems whole after %d of %d bytes", c, cut, len(encoded))
			}
		}
	}
}
