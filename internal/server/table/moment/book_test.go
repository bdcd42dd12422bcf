package moment

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/table"
)

const (
	second = time.Second
	noon   = 1_800_000_000_000_000
)

func exactly(date time.Duration) table.When { return table.When{Stored: date, Exact: true} }

func tell(t *testing.T, from *Book, sent time.Duration, to *Book, when table.When) Lesson {
	t.Helper()
	lesson, err := to.Learn(from.Append(nil, sent), when)
	if err != nil {
		t.Fatal(err)
	}
	return lesson
}

// reboot returns the book as it comes from the disk, on a clock that has missed the outage.
func reboot(t *testing.T, b *Book, now time.Duration, held Moment) *Book {
	var loaded Book
	if err := loaded.Restore(b.Append(nil, now), table.When{Stored: now}); err != nil {
		t.Fatal(err)
	}
	loaded.Hold(held, table.When{Stored: now})
	return &loaded
}

func TestOneAnswerDatesAllOfATenureUpToItsReading(t *testing.T) {
	var witness, rebooted Book
	witness.Hold(Moment{3, 50 * second}, exactly(1050*second))
	for _, reading := range []time.Duration{10 * second, 50 * second, 60 * second} {
		rebooted.Hold(Moment{3, reading}, table.When{Stored: reading})
	}
	if lesson := tell(t, &witness, 1100*second, &rebooted, table.When{Stored: 70 * second}); !lesson.Missed {
		t.Error("an answer that was slow is taken as the last word")
	}
	tell(t, &witness, 1100*second, &rebooted, exactly(70*second))
	for reading, want := range map[time.Duration]table.Age{
		10 * second: {Duration: 90 * second, Exact: true}, 50 * second: {Duration: 50 * second, Exact: true}, 60 * second: {Duration: 10 * second},
	} {
		if got := rebooted.Age(Moment{3, reading}, 70*second); got.Age != want {
			t.Errorf("reading %v: got %+v, want %+v", reading, got, want)
		}
	}
}

func TestOnlyWhatNobodyCanDateIsLost(t *testing.T) {
	var b, ahead Book
	known, missed, later := Moment{3, second}, Moment{3, 2 * second}, Moment{3, 3 * second}
	b.Hold(known, exactly(second))
	b.Hold(missed, table.When{Stored: 2 * second})
	ahead.Hold(later, table.When{})
	tell(t, &ahead, 0, &b, exactly(3*second))
	if !b.Settle(5*second, noon) || b.InDoubt() {
		t.Fatal("the book is not settled")
	}
	again := reboot(t, &b, 5*second, missed)
	for m, lost := range map[Moment]bool{known: false, missed: true, later: false} {
		if got := again.Age(m, 5*second); got.Lost != lost || !again.InDoubt() {
			t.Errorf("%v: got %+v, and the book is in doubt: %t", m, got, again.InDoubt())
		}
	}
}

func TestTheFirstTimeOfDayOutlastsAStepAndAnotherOutage(t *testing.T) {
	const hour, outage = 3600e6, 60e6
	var b, other Book
	m := Moment{3, second}
	b.Hold(m, table.When{})
	other.Hold(m, table.When{})
	b.Settle(0, noon)
	other.Settle(0, noon+hour)
	if tell(t, &b, 0, &other, exactly(0)); !other.FollowWall(0, noon+hour) {
		t.Fatal("the step goes unnoticed")
	}
	again := reboot(t, &other, 0, m)
	again.Settle(0, noon+hour+outage)
	if got := again.Age(m, second).FirstWall; got != noon+outage+1e6 {
		t.Errorf("the first time of day is off by %d µs", got-(noon+outage+1e6))
	}
}

func TestAStartStoresOnlyTheAnchorsOfNewTenures(t *testing.T) {
	var b, stored Book
	b.Hold(Moment{1, 0}, exactly(0))
	b.Anchor(second, noon)
	b.Hold(Moment{2, 0}, exactly(2*second))
	if err := stored.Restore(b.Anchor(3*second, noon+2e6), table.When{Stored: 3 * second}); err != nil {
		t.Fatal(err)
	}
	if got := stored.Age(Moment{2, 0}, 3*second).SetAt; stored.Len() != 1 || got != noon+1e6 {
		t.Errorf("%d tenures are stored, and the new one began at %d", stored.Len(), got)
	}
}

func TestATenureGoesOnceNoStateNamesIt(t *testing.T) {
	var b Book
	b.Hold(Moment{1, 0}, exactly(0))
	for epoch := uint32(2); epoch < 100; epoch++ {
		b.Prune(Moment{epoch, 0})
		b.Hold(Moment{epoch, 0}, table.When{})
		b.Release(Moment{epoch, 0})
	}
	if b.Len() > 3 || b.InDoubt() || !b.Age(Moment{1, 0}, second).Exact {
		t.Errorf("the book has %+v", b)
	}
}

// The owner's clock often stands still, and its states come after any delay, or by way of another member.
func TestNoAgeIsOverstated(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		some := func() time.Duration { return time.Duration(random.IntN(3)*random.IntN(1000)) * time.Millisecond }
		var books [2]Book
		var now, reading time.Duration
		setAt := map[Moment]time.Duration{}
		for range 100 {
			ran := some() + time.Millisecond
			reading, now = reading+ran, now+ran+some()
			m, delay, i := Moment{1, reading}, some(), random.IntN(2)
			setAt[m], now = now, now+delay
			if books[i].Hold(m, table.When{Stored: now, Exact: delay == 0}); random.IntN(4) == 0 {
				tell(t, &books[i], now, &books[1-i], exactly(now))
			}
			for m, at := range setAt {
				if age := books[i].Age(m, now); age.Duration > now-at || len(books[i].newest.earlier) >= mostMarks {
					t.Fatalf("seed %d: %v was %v ago, and the book says %v: %+v", seed, m, now-at, age.Duration, books[i])
				}
			}
		}
	}
}

func FuzzLearn(f *testing.F) {
	var seed Book
	seed.Hold(Moment{3, second}, table.When{})
	seed.Settle(second, noon)
	f.Add(seed.Append(nil, second))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var b, read Book
		b.Hold(Moment{3, second}, table.When{})
		_, _ = b.Learn(encoded, exactly(second))
		if err := read.Restore(b.Append(nil, second), exactly(second)); err != nil {
			t.Fatalf("the book has become %+v, which cannot be read back: %v", b, err)
		}
	})
}
