package bundle

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/table"
)

// A key's head has a letter for each write that led to it. It also has two parts that repeat the head: one
// that may stay when it is replaced, as a value's do, and one that must go, as a pack of receipts.
const stays, goes = 1, 2

var keys = []string{"a", "b", "c", MarkKey}

// slot has no members. A takeover finds, for each register by itself, any state that an owner has held since the last chosen ballot.
type slot struct {
	*rand.Rand
	table     table.Table
	registers table.Slot
	book      *Book
	at        table.Ballot
	chosen    uint64
	findable  map[string][]table.Change
	// writes has the keys of each letter, and ended the seq at which those of this tenure were proposed in full.
	writes    [][]string
	ended     map[byte]uint64
	confirmed []byte
	// firm has the last head of each key that was chosen and not in doubt.
	firm map[string][]byte
	// vouched is nil unless the tenure goes by single registers. It has those that were asked for, and says which a majority holds.
	vouched  map[string]bool
	keptTorn bool
	// inline is the chance that a write may have inline undos, and that its parts leave the next one so small an undo.
	inline float64
}

func (s *slot) Seq() uint64             { return s.at.Seq }
func (s *slot) NextID() table.Ballot    { s.at.Seq++; return s.at }
func (s *slot) Progress() (_, _ uint64) { return s.chosen, 0 }
func (s *slot) Swept() bool             { return s.chosen > 0 && s.vouched == nil }
func (s *slot) KeptTorn() bool          { return s.keptTorn }

func (s *slot) Settle(key []byte) bool {
	held := s.vouched[string(key)]
	s.vouched[string(key)] = held
	return held
}

func (s *slot) Propose(c *table.Change, _ table.Hash) {
	c.Ballot = s.NextID()
	c.FirstBallot = c.Ballot
	s.registers.Propose(c, table.When{})
	s.note(string(c.Key))
}

func (s *slot) head(key string) []byte { return bytes.Clone(s.registers.Get([]byte(key)).Head()) }

func (s *slot) parts(key string) (parts []table.Part) {
	s.registers.Parts(s.registers.Get([]byte(key))).Ascend(table.Ballot{}, func(p table.Part) bool {
		parts = append(parts, table.Part{ID: p.ID, Data: bytes.Clone(p.Data)})
		return true
	})
	return parts
}

// live leaves out undos, and what they have retired.
func (s *slot) live(key string) []table.Part {
	var retired []table.Ballot
	for _, p := range s.parts(key) {
		retired = append(retired, Retired(p)...)
	}
	return slices.DeleteFunc(s.parts(key), func(p table.Part) bool { return p.IsUndo() || slices.Contains(retired, p.ID) })
}

func (s *slot) note(key string) {
	state := table.Change{Key: []byte(key), Ballot: s.at, FirstBallot: s.at, Head: s.head(key), Add: s.parts(key), Removed: s.head(key) == nil}
	state.InlineUndo = bytes.Clone(s.registers.Get(state.Key).InlineUndo())
	s.findable[key] = append(s.findable[key], state)
}

func (s *slot) forBook() Slot {
	return Slot{s, &s.registers, new(Scratch), func(data []byte) bool { return data[0] == goes }, nil}
}

func (s *slot) write(written []string) {
	letter := byte('A' + len(s.writes))
	if s.book == nil {
		s.book = New(s.forBook())
	}
	inline, first := s.inline > 0 && s.Float64() < s.inline, byte(stays)
	if inline {
		first = goes
	}
	if s.writes = append(s.writes, written); len(written) > 1 {
		s.book.Begin(len(written), inline)
	}
	for _, key := range written {
		c := table.Change{Key: []byte(key), Head: append(s.head(key), letter)}
		for _, p := range s.live(key) {
			c.Drop = append(c.Drop, p.ID)
		}
		c.Add = []table.Part{{ID: s.NextID(), Data: append([]byte{first}, c.Head...)}, {ID: s.NextID(), Data: append([]byte{goes}, c.Head...)}}
		s.book.Amend(&c, table.HashOf(c.Key), len(written) > 1)
		s.Propose(&c, 0)
	}
	s.ended[letter] = s.Seq()
}

func (s *slot) rewrite(key []byte) {
	c := table.Change{Key: key, Head: s.head(string(key))}
	if s.book != nil {
		s.book.Amend(&c, table.HashOf(key), false)
	}
	s.Propose(&c, 0)
}

func (s *slot) tidy(most int) { s.book.Tidy(most, s.rewrite) }

// dropInline does so if the key has such an undo, and may.
func (s *slot) dropInline(key string) {
	if s.registers.Get([]byte(key)).InlineUndo() != nil && !s.book.Has([]byte(key)) {
		s.rewrite([]byte(key))
	}
}

// stepInline is step, but inline undos are dropped too, and outlast their books.
func (s *slot) stepInline() {
	switch n := s.IntN(10); {
	case n < 1:
		s.dropInline(keys[s.IntN(3)])
	case n < 2 && s.book != nil && s.book.Empty():
		s.book = nil
	default:
		s.step()
	}
}

func (s *slot) choose(seq uint64) {
	s.chosen = seq
	for key, states := range s.findable {
		for len(states) > 1 && !(table.Ballot{Epoch: s.at.Epoch, Seq: seq}).Less(states[1].Ballot) {
			states = states[1:]
		}
		if s.vouched != nil && !s.vouched[key] && states[0].Ballot.Seq == table.AdoptionSeq {
			continue
		}
		if s.findable[key] = states; len(states) == 1 && !s.book.InDoubt([]byte(key)) {
			s.firm[key] = s.head(key)
		}
	}
	for _, letter := range slices.Sorted(maps.Keys(s.ended)) {
		if s.ended[letter] <= seq {
			s.confirmed = append(s.confirmed, letter)
		}
	}
}

func (s *slot) takeOver() {
	s.registers.Clear()
	s.at, s.chosen, s.ended = table.Ballot{Epoch: s.at.Epoch + 1, Seq: table.AdoptionSeq}, 0, map[byte]uint64{}
	for _, key := range keys {
		if states := s.findable[key]; len(states) > 0 {
			s.registers.Propose(new(states[s.IntN(len(states))]), table.When{})
		}
		s.note(key)
	}
	s.book = TakeOver(s.forBook())
}

func (s *slot) step() {
	switch n := s.IntN(10); {
	case n < 2:
		s.write([][]string{{"a"}, {"b"}, {"a", "b"}, {"c", "a"}, {"b", "c", "a"}}[s.IntN(5)])
	case n < 3:
		s.takeOver()
	case n < 6 && s.chosen < s.Seq():
		s.choose(max(s.Seq()-s.Uint64N(3)*s.Uint64N(s.Seq())/2, s.chosen+1))
	case s.book == nil:
	case n < 8:
		s.book.Mark()
	default:
		s.tidy(1)
	}
}

// stepEarly is step where most tenures end before their sweeps.
func (s *slot) stepEarly() {
	switch n := s.IntN(40); {
	case n < 14:
		written, ready := [][]string{{"a"}, {"b"}, {"a", "b"}, {"c", "a"}, {"b", "c"}}[s.IntN(5)], true
		for _, key := range written {
			ready = (s.vouched == nil || s.Settle([]byte(key)) && (len(written) == 1 && !s.book.Has([]byte(key)) || s.book.Settle())) && ready
		}
		if ready {
			s.write(written)
		}
	case n < 17:
		s.vouched = map[string]bool{}
		s.takeOver()
	case n < 18:
		s.vouched = nil
		s.choose(max(s.chosen, table.AdoptionSeq))
	case n < 30:
		for _, key := range slices.Sorted(maps.Keys(s.vouched)) {
			s.vouched[key] = s.vouched[key] || s.IntN(3) > 0
		}
		s.choose(max(s.Seq()-s.Uint64N(2)*s.Uint64N(s.Seq()), s.chosen))
	case s.book == nil:
	case n < 36:
		s.book.Mark()
	default:
		s.tidy(1)
	}
}

func (s *slot) check() error {
	for i, written := range s.writes {
		letter := byte('A' + i)
		lacks := func(key string) bool { return !slices.Contains(s.head(key), letter) }
		if has := slices.DeleteFunc(slices.Clone(written), lacks); len(has) < len(written) && (len(has) > 0 || slices.Contains(s.confirmed, letter)) {
			return fmt.Errorf("only %v of %v have the write %c", has, written, letter)
		}
	}
	for _, key := range keys[:3] {
		if !bytes.HasPrefix(s.head(key), s.firm[key]) {
			return fmt.Errorf("the firm head %s has become %s", s.firm[key], s.head(key))
		}
		var texts strings.Builder
		for _, p := range s.live(key) {
			texts.Write(p.Data[1:])
		}
		if texts.String() != strings.Repeat(string(s.head(key)), 2) {
			return fmt.Errorf("the head %s has the parts %s", s.head(key), &texts)
		}
	}
	return nil
}

func TestAnyTakeoverLeavesWholeBundlesAndInTheEndNoUndo(t *testing.T) { play(t, 40, 0, (*slot).step) }

func TestAnyTakeoverBeforeASweepLeavesWholeBundles(t *testing.T) { play(t, 80, 0, (*slot).stepEarly) }

func TestInlineUndosLeaveWholeBundles(t *testing.T) {
	play(t, 50, 0.8, (*slot).stepInline)
	play(t, 5, 1, func(s *slot) {
		step := []func(){s.stepInline, s.stepEarly}[s.IntN(2)]
		for range 12 {
			if s.vouched != nil && s.IntN(8) > 0 { // Only stepEarly waits for the vouching.
				s.stepEarly()
			} else {
				s.vouched = nil
				s.choose(max(s.chosen, table.AdoptionSeq))
				step()
			}
		}
	})
}

func play(t *testing.T, steps int, inline float64, step func(*slot)) {
	s := &slot{table: table.Table{BucketRecords: 8}, inline: inline}
	s.registers = s.table.NewSlot()
	for seed := range uint64(4000) {
		s.Rand, s.findable, s.writes, s.confirmed = rand.New(rand.NewPCG(seed, 0)), map[string][]table.Change{}, nil, nil
		s.firm = map[string][]byte{}
		s.takeOver()
		for range steps {
			step(s)
			if err := s.check(); err != nil {
				t.Fatalf("seed %d: unsafe: %v", seed, err)
			}
		}
		if t.Failed() { // Undos that stay have been reported, and must not hide a wrong state in a later seed.
			continue
		}
		s.vouched = nil
		if s.choose(s.Seq()); s.book != nil {
			s.book.Mark()
			s.book.Mark()
			s.choose(s.Seq())
			s.tidy(s.book.Backlog())
		}
		for _, key := range keys {
			if s.dropInline(key); len(s.parts(key)) > 2 || s.book.Has([]byte(key)) {
				t.Errorf("seed %d: %s is left with %v", seed, key, s.parts(key))
			}
		}
		if s.registers.HasUndos() || s.table.InlineBytes != 0 {
			t.Errorf("seed %d: %d bytes of inline undos are left", seed, s.table.InlineBytes)
		}
	}
}

func TestAKeyThatIsInEveryBundleKeepsNoOtherFromItsTurn(t *testing.T) {
	s := &slot{table: table.Table{BucketRecords: 8}, findable: map[string][]table.Change{}, firm: map[string][]byte{}}
	s.registers = s.table.NewSlot()
	s.takeOver()
	for i := range 100 {
		s.choose(s.Seq())
		s.write([]string{"hot", fmt.Sprint(i)})
		if s.tidy(6); s.book.Backlog() > 4 {
			t.Fatalf("after %d bundles, %d keys have undos", i+1, s.book.Backlog())
		}
	}
}

func TestUndosDoNotPileUpBeforeASweep(t *testing.T) {
	s := &slot{Rand: rand.New(rand.NewPCG(0, 0)), table: table.Table{BucketRecords: 8}, findable: map[string][]table.Change{}, firm: map[string][]byte{}}
	s.registers = s.table.NewSlot()
	s.takeOver()
	s.write([]string{"a", "b"})
	s.choose(s.Seq())
	s.vouched = map[string]bool{"a": true, "b": true}
	s.takeOver()
	s.book.Settle()
	for i := range 100 {
		s.choose(s.Seq())
		s.book.Mark()
		s.write([]string{"a", fmt.Sprint(i)})
		if s.tidy(6); s.book.Backlog() > 6 || len(s.parts("a")) > 10 {
			t.Fatalf("after %d bundles, %d keys have undos, and one %d parts", i+1, s.book.Backlog(), len(s.parts("a")))
		}
	}
}

// tornCopy has a copy that lacks a piece of a chosen bundle. The function goes on with the other key.
func tornCopy(then func(*slot)) *slot { return tornCopyOf(0, then) }

func tornCopyOf(inline float64, then func(*slot)) *slot {
	s := &slot{Rand: rand.New(rand.NewPCG(1, 0)), table: table.Table{BucketRecords: 8}, findable: map[string][]table.Change{}, firm: map[string][]byte{}}
	s.registers = s.table.NewSlot()
	s.takeOver()
	if s.inline = inline; inline > 0 {
		s.choose(s.Seq())
	}
	s.write([]string{"a", "b"})
	s.choose(s.Seq())
	then(s)
	s.choose(s.Seq())
	delete(s.findable, "b") // The catch-up had yet to bring it.
	return s
}

func (s *slot) keeps(t *testing.T, head string, keptTorn ...bool) {
	for _, s.keptTorn = range keptTorn {
		s.vouched = nil
		s.takeOver()
		if parts := s.live("a"); string(s.head("a")) != head || len(parts) != 2 {
			t.Fatalf("unsafe: the head is %q, with the parts %v", s.head("a"), parts)
		}
		s.choose(s.Seq())
	}
}

func TestATornCopyThatIsKeptLosesNoWriteToAnOldUndo(t *testing.T) {
	tornCopy(func(*slot) {}).keeps(t, "A", true, false)
}

// The salvage's owner has died at once, or the copy is resumed beside a disk in doubt.
func TestAnOrdinaryTakeoverOfATornCopyLosesNoWriteToAnOldUndo(t *testing.T) {
	plain := func(s *slot) { s.write([]string{"a"}) } // It gets no undo, and leaves the bundle's.
	failOver := func(s *slot, vouched map[string]bool) {
		s.vouched = vouched
		if s.takeOver(); vouched != nil {
			s.book.Settle()
		}
		s.choose(s.Seq())
	}
	t.Run("by the bundle's owner", func(t *testing.T) { tornCopy(plain).keeps(t, "AB", false, false) })
	t.Run("with an inline undo", func(t *testing.T) {
		for _, sweeps := range []bool{true, false} {
			tornCopyOf(1, func(s *slot) {
				if !sweeps {
					failOver(s, map[string]bool{"a": true, "b": true})
				}
				plain(s)
			}).keeps(t, "AB", false, false)
		}
	})
	t.Run("by a later owner", func(t *testing.T) {
		tornCopy(func(s *slot) {
			failOver(s, nil)
			plain(s)
		}).keeps(t, "AB", false, false)
	})
	t.Run("between two undos before a sweep", func(t *testing.T) {
		tornCopy(func(s *slot) {
			failOver(s, map[string]bool{"a": true, "b": true, "c": true})
			plain(s)
			s.write([]string{"a", "c"})
		}).keeps(t, "ABC", false, false)
	})
}

func TestOnlyAnUndoWithoutATimeCountsAsPlain(t *testing.T) {
	for _, timed := range []bool{false, true} {
		for size := range 300 {
			u := undo{bundle: table.Ballot{Epoch: uint32(size), Seq: 1 << (size % 60)}, pieces: size, before: table.Change{Head: make([]byte, size), Timed: timed}}
			if plain := isPlain(u.append(nil)); plain != (!timed && size < 0x80) {
				t.Fatalf("timed: %v, with %d bytes, is plain: %v", timed, size, plain)
			}
		}
	}
}
