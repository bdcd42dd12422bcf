// Package seat keeps a busy process's loops out of each other's way.
//
// Linux often wakes a thread on the CPU of the one that woke it, and may leave the
// two there while other CPUs idle. One then waits for up to a tick, 4 ms, or both
// run at half speed. So each loop gets a part of the process's CPUs, its seat. That
// reserves nothing, and a loop that finds its seat crowded by others gives it up.
package seat

import (
	"math/rand/v2"
	"time"
)

const (
	// lookEvery is how often a loop thinks about its seat.
	lookEvery = 500 * time.Millisecond
	// glanceEvery is how soon it notices a collection of garbage, whose worker takes
	// some loop's CPU for 100 ms. Loops roam for that long.
	glanceEvery = 2 * time.Millisecond
	// Loops sit down when the process uses busyCores, and get up below half of that.
	// A seat costs a second thread's waking whenever a loop wakes from a long sleep.
	busyCores = 0.6
	// A seat is crowded if the loop has waited for it for crowdedShare of the time,
	// crowdedLooks in a row. A collection of garbage lasts for less.
	crowdedShare = 0.3
	crowdedLooks = 3
	// The time until the next try doubles from shortestExile to longestExile.
	shortestExile = 2 * time.Second
	longestExile  = time.Minute
)

// system is what a Seat asks of the operating system, about the calling goroutine.
type system interface {
	// processTime is the CPU time of all threads so far.
	processTime() time.Duration
	// confine binds the goroutine to a thread, and that to a part of its CPUs. It
	// reports whether it could. release undoes it.
	confine(p part) bool
	release()
	// roam lifts the confinement to CPUs, or restores it.
	roam(free bool)
	// waited is for how long the confined thread has been kept from a CPU so far.
	waited() time.Duration
}

// Seat belongs to one goroutine. A nil one does nothing.
type Seat struct {
	system system
	part   part
	seated bool
	// These are as of the last look.
	lookedAt     time.Time
	used, waited time.Duration

	collector collector
	glancedAt time.Time
	roaming   bool

	crowded int
	exile   time.Duration
	backAt  time.Time
}

// part is one of several that share no CPU. shift differs between processes, so that
// the busiest loops of all of them do not get the same CPUs.
type part struct{ index, of, shift int }

// among returns the part's CPUs. If there are too few to go round, the last get none.
func (p part) among(cpus []int) (own []int) {
	for i := p.index; i < len(cpus) && len(cpus) > 1; i += p.of {
		own = append(own, cpus[(i+p.shift)%len(cpus)])
	}
	return own
}

// Row returns the seats for a process's loops, of which the first need them most.
func Row(loops int) (seats []*Seat) {
	shift := int(rand.Uint32N(1 << 16))
	for i := range loops {
		seats = append(seats, &Seat{system: newSystem(), part: part{i, loops, shift}})
	}
	return seats
}

// Keep takes, keeps or leaves the seat. Call it in each round of the loop.
func (s *Seat) Keep() {
	if s == nil {
		return
	}
	now := time.Now()
	if now.Sub(s.lookedAt) >= lookEvery {
		s.look(now)
	}
	if s.seated && now.Sub(s.glancedAt) >= glanceEvery {
		s.glancedAt = now
		if marking := s.collector.marking(); marking != s.roaming {
			s.roaming = marking
			s.system.roam(marking)
		}
	}
}

// Visit runs f on the seat's CPUs, so that it holds up no other loop. Unlike the
// rest of a Seat, it is for other goroutines.
func (s *Seat) Visit(f func()) {
	if visitor := newSystem(); s != nil && visitor.confine(s.part) {
		defer visitor.release()
	}
	f()
}

func (s *Seat) look(now time.Time) {
	used, elapsed := s.system.processTime(), now.Sub(s.lookedAt).Seconds()
	cores := (used - s.used).Seconds() / elapsed
	s.lookedAt, s.used = now, used
	switch {
	case !s.seated:
		if cores >= busyCores && !now.Before(s.backAt) && s.system.confine(s.part) {
			s.seated, s.crowded, s.waited = true, 0, s.system.waited()
		}
	case cores < busyCores/2:
		s.exile = 0
		s.leave()
	case s.staysCrowded(elapsed):
		s.exile = min(max(2*s.exile, shortestExile), longestExile)
		s.backAt = now.Add(s.exile)
		s.leave()
	}
}

func (s *Seat) staysCrowded(seconds float64) bool {
	waited := s.system.waited()
	if s.crowded++; (waited - s.waited).Seconds() < crowdedShare*seconds {
		s.crowded = 0
	}
	s.waited = waited
	return s.crowded >= crowdedLooks
}

func (s *Seat) leave() {
	s.system.release()
	s.seated, s.roaming = false, false
}
