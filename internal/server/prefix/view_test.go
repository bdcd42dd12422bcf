package prefix

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// source feeds one part of a view.
type source struct {
	View
	part   Part
	stamps uint64
	truth  map[string]State
}

func (s *source) change(key string, present bool) Entry {
	if s.stamps++; s.truth == nil {
		s.truth = map[string]State{}
	}
	state := State{Stamp: s.stamps, Present: present}
	if s.truth[key] = state; !present {
		delete(s.truth, key)
	}
	return Entry{key, state}
}

func (s *source) send(lists bool, entries ...Entry) {
	s.Apply(&s.part, s.part.Cursor(), Page{Lists: lists, Next: Cursor{Tracker: 1, Since: s.stamps + 1}, Entries: entries})
}

type mirror struct {
	*Reader
	shown map[string]State
}

func (m *mirror) take(t *testing.T, most int) {
	for range most {
		e, ok := m.Next()
		if !ok {
			return
		}
		if e.Stamp <= m.shown[e.Key].Stamp {
			t.Fatalf("%+v came after %+v", e, m.shown[e.Key])
		}
		m.shown[e.Key] = e.State
	}
}

func TestReadersOfAnySpeedEndWithTheLastStates(t *testing.T) {
	for seed := range uint64(20) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), new(source)
		keys, mirrors := 1+rng.IntN(3000), []*mirror{}
		change := func() Entry { return s.change(fmt.Sprint(rng.IntN(1+rng.IntN(keys))), rng.IntN(3) > 0) }
		for step := range 10_000 {
			if s.send(false, change()); step%1500 == 0 {
				mirrors = append(mirrors, &mirror{s.Open(), map[string]State{}})
			}
			if rng.IntN(1000) == 0 { // a failover, with changes that only a listing shows
				for range 50 {
					change()
				}
				var all []Entry
				for key := range keys {
					if state := s.truth[fmt.Sprint(key)]; state.Present {
						all = append(all, Entry{fmt.Sprint(key), state})
					}
				}
				s.send(true, all...)
			}
			if i := rng.IntN(len(mirrors)); rng.IntN(1<<(2*i)) == 0 {
				mirrors[i].take(t, 20)
			}
		}
		for _, m := range mirrors {
			m.take(t, 1<<30)
			for i := range keys {
				if got, want := m.shown[fmt.Sprint(i)], s.truth[fmt.Sprint(i)]; got.Version() != want.Version() || !m.Listed() {
					t.Fatalf("seed %d: key %d ends as %+v, not %+v", seed, i, got, want)
				}
			}
		}
	}
}

func TestAReaderThatNeverCatchesUpStillGetsTheBusiestKey(t *testing.T) {
	s := new(source)
	m := &mirror{s.Open(), map[string]State{}}
	for i := range 100_000 {
		if s.send(false, s.change(fmt.Sprint(i%2000), true), s.change("busy", true)); i%10 == 0 {
			m.take(t, 1)
		}
	}
	if got := m.shown["busy"].Stamp; got < s.stamps/2 {
		t.Errorf("it was last shown at %d of %d", got, s.stamps)
	}
}

func TestDeletionsAreForgottenAndAReaderThatMissedOneIsLost(t *testing.T) {
	s := new(source)
	quick, stuck := &mirror{s.Open(), map[string]State{}}, s.Open()
	for i := range 3 * MaxKeys {
		s.send(false, s.change(fmt.Sprint(i), true))
		s.send(false, s.change(fmt.Sprint(i), false))
		if quick.take(t, 2); stuck.Lost() && 2*i < MaxKeys-2 {
			t.Fatalf("a reader is lost after %d changes", 2*i)
		}
	}
	if quick.Lost() || !stuck.Lost() || len(s.places) > MaxKeys || s.Keys() != 0 {
		t.Errorf("lost: %v and %v, with %d places for %d keys", quick.Lost(), stuck.Lost(), len(s.places), s.Keys())
	}
}

func TestAnOvertakenPageIsIgnoredAndAKeyThatGoesBackIsNotShown(t *testing.T) {
	s := new(source)
	r, old := s.Open(), s.change("k", true)
	s.send(false, s.change("k", true))
	if s.Apply(&s.part, Cursor{}, Page{Entries: []Entry{old}}) || r.Lost() {
		t.Error("an overtaken page was applied")
	}
	s.send(true, old)
	if e, ok := r.Next(); ok || !r.Lost() {
		t.Errorf("after a recovery, the reader got %+v", e)
	}
}

func TestAReaderInheritsTheDeletionsThatAnotherHasNotSeen(t *testing.T) {
	var s source
	s.send(true, s.change("a", true))
	m := mirror{s.Open(), map[string]State{}}
	m.take(t, 9)
	s.send(false, s.change("a", false))
	earlier := m.Reader
	m.Reader = s.Open()
	m.Inherit(earlier)
	earlier.Close()
	if m.take(t, 9); m.shown["a"].Present || m.shown["a"].Stamp == 0 {
		t.Errorf("it shows %+v", m.shown)
	}
}
