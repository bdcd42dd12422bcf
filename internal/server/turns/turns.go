// Package turns decides which of a lease's waiters may have it. Their order is stored, as the register that
// package lines names. Their turns are timed by the slot's owner alone, which stores and sends none of that: a
// new owner starts the turn afresh. The package reads no clock. See journal/line.md.
package turns

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/server/table/moment"
)

const (
	// Turn is how long a free lease is left to a waiter. All turns run at once, so many dead waiters cost no more than one.
	Turn = 100 * time.Millisecond
	// A waiter that is far back pauses for half of the time until it should be second, within these bounds.
	longestPause, slowestPace = time.Second, 20 * time.Millisecond
	// grace is for the waiters in a line that is new to the owner. They may be pausing, or looking for another node.
	grace = 2 * time.Second
	// farthest bounds a waiter's round trip. One that takes longer to ask again has been waiting for a change.
	farthest = time.Second
)

// Keeper is what an owner remembers of lines and waiters, in at most 4 MiB. Forgetting can only
// make a lease lie free for longer, or have a waiter passed that then comes back. The zero value is ready.
type Keeper struct {
	timers  recent[*timer]
	waiters recent[waiter]
}

// timer times one line's turns. All times are readings of the tenure's clock.
type timer struct {
	id        uint64
	graceEnds time.Duration
	// pace is about the least time in which the line moves up by one, whether by a grant or because a waiter leaves.
	pace, leftAt time.Duration
	phase        phase
	// since is when the phase began.
	since time.Duration
	seen  *sighting
}

type phase uint8

const (
	// unknown lasts until the lease is granted, or found free.
	unknown phase = iota
	granted
	// found lasts from when a waiter finds the lease free until one that has been told so asks again, or should have.
	// Only then has the news got out, however slow the disks or the network are.
	found
	running
)

// sighting is a version of a held lease, and once that is known a time by which it had changed.
type sighting struct {
	version uint64
	endedBy time.Duration
}

// see returns nil if the lease is free.
func (t *timer) see(a *Ask) *sighting {
	if t.seen != nil && t.seen.version != a.Version {
		t.seen.endedBy, t.seen = a.Now.Reading-a.Age, nil
	}
	if t.seen == nil && a.Version != 0 {
		t.seen = &sighting{a.Version, math.MaxInt64}
	}
	return t.seen
}

// waiter is when one last asked, and when its pause ends. Its way is the least that it has taken to ask again after a pause, or zero.
// If a held lease has changed, it may have been waiting for that. So only the time since then counts, and only toward leastWay.
type waiter struct {
	asked, back, way, leastWay time.Duration
	saw                        *sighting
}

func (w *waiter) time(now time.Duration, version uint64) {
	if w.saw != nil && w.saw.version != version {
		if took := now - max(w.back, w.saw.endedBy); took < farthest {
			w.leastWay = max(w.leastWay, took)
		}
	} else if took := max(now-w.back, 1); took < cmp.Or(w.way, farthest) {
		w.way = took
	}
}

// Ask is a waiter's request for a lease.
type Ask struct {
	Lease  []byte
	Free   bool
	Line   Line
	Ticket Ticket
	// Version is the lease's, and zero if that is free. It has been so for Age at least.
	Version uint64
	Age     time.Duration
	// Number is for a new ticket, and higher than any earlier one's.
	Number uint64
	Now    moment.Moment
}

// Answer is what follows from an Ask.
type Answer struct {
	Grant bool
	// Line is the new one, if it has Changed.
	Line    Line
	Changed bool
	// Without a grant, the waiter is to ask again with that ticket, after that pause at the soonest.
	Ticket Ticket
	Pause  time.Duration
}

func idOf(lease []byte, now moment.Moment) uint64 { return xxh3.HashSeed(lease, uint64(now.Epoch)) }

func (t *timer) idOf(ticket Ticket) uint64 { return xxh3.HashSeed(ticket[1:], t.id) }

// Decide grants a free lease if all before the waiter have missed their turn, and removes them. Otherwise it sees that the waiter has a place.
func (k *Keeper) Decide(a *Ask) Answer {
	if a.Free && a.Line.Len() == 0 {
		return Answer{Grant: true}
	}
	t, now := k.timerOf(a), a.Now.Reading
	seen := t.see(a)
	answer, place := a.enter()
	answer.Pause = t.pauseBehind(place)
	if a.Free {
		k.noteFree(t, answer.Ticket, now)
		owed, left := k.owedATurn(t, answer.Line.span(0, place), now)
		if owed == 0 {
			served := min(place+1, answer.Line.Len())
			rest := answer.Line.span(served, answer.Line.Len()).unmarked()
			k.forget(t, answer.Line.span(0, served), rest)
			return Answer{Grant: true, Line: rest, Changed: true}
		}
		answer.Pause = max(min(t.pauseWhileFree(owed, now), left), time.Millisecond)
	}
	w, known := k.waiters.get(t.idOf(answer.Ticket))
	if known {
		w.time(now, a.Version)
	}
	w.asked, w.back, w.saw = now, now+answer.Pause, seen
	k.waiters.put(t.idOf(answer.Ticket), w)
	return answer
}

func (t *timer) pauseBehind(waiters int) time.Duration {
	return min(time.Duration(max(waiters-1, 0))*t.pace/2, longestPause)
}

// pauseWhileFree is for a waiter that no change of the lease will wake. It grows for as long as the line stands still.
func (t *timer) pauseWhileFree(waiters int, now time.Duration) time.Duration {
	if t.since == now {
		return 0 // so that the turn starts soon
	}
	return max(t.pauseBehind(waiters), min(now-max(t.since, t.leftAt), Turn/2))
}

// enter leaves a waiter outside of a line that is full. Its place is then behind all.
func (a *Ask) enter() (_ Answer, place int) {
	line, ticket := a.Line, a.Ticket
	switch place = line.placeOf(ticket); {
	case place < line.Len() || line.Len() >= lines.MaxWaiters:
		return Answer{Line: line, Ticket: ticket}, place
	case ticket.isIssued():
		ticket, place = ticket.passedOnceMore(), line.placeOnReturn(ticket, a.Number)
	default:
		ticket = issue(a.Number)
	}
	return Answer{Line: line.with(place, ticket), Changed: true, Ticket: ticket}, place
}

func (k *Keeper) timerOf(a *Ask) *timer {
	id := idOf(a.Lease, a.Now)
	t, ok := k.timers.get(id)
	if !ok {
		if t = (&timer{id: id, pace: time.Millisecond}); a.Line.Len() > 0 {
			t.graceEnds = a.Now.Reading + grace
		}
	}
	k.timers.put(id, t)
	return t
}

func (k *Keeper) noteFree(t *timer, asker Ticket, now time.Duration) {
	switch w, known := k.waiters.get(t.idOf(asker)); {
	case t.phase == granted:
		took := min(now-t.since, slowestPace)
		t.pace = min(took, t.pace+(took-t.pace)/8)
		fallthrough
	case t.phase == unknown:
		t.phase, t.since = found, now
	case t.phase == found && (known && w.asked >= t.since || now-t.since > longestPause):
		t.phase, t.since = running, now
	}
}

// owedATurn counts those to whom a free lease must still be left, and returns for how long.
func (k *Keeper) owedATurn(t *timer, before Line, now time.Duration) (owed int, left time.Duration) {
	start := t.since
	if t.phase == found {
		start = now
	}
	var extra time.Duration
	for place := range before.Len() {
		ticket := before.at(place)
		extra = max(extra, ticket.extraTime())
		ends := start + extra + turnsOfRelease5(ticket, place)
		if ticket.isIssued() {
			w, known := k.waiters.get(t.idOf(ticket))
			if !known {
				w.back = t.graceEnds
			}
			ends = max(start, w.back) + Turn + ticket.extraTime() + 2*cmp.Or(w.way, w.leastWay) // to hear of the release, and to ask
		}
		if ends > now {
			owed, left = owed+1, max(left, ends-now)
		}
	}
	return owed, left
}

// turnsOfRelease5 outlasts the time that such a client leaves to those before it: a turn for each bit of their number, and as much again once it has marked its ticket.
func turnsOfRelease5(ticket Ticket, place int) time.Duration {
	turns := Turn * time.Duration(1+bits.Len(uint(place)))
	if ticket[0] == marked {
		return 2 * turns
	}
	return turns
}

// Granted ends the turn. It must follow every grant of a lease, in line or not.
func (k *Keeper) Granted(lease []byte, now moment.Moment) {
	if k.timers.len() == 0 {
		return
	}
	if t, ok := k.timers.get(idOf(lease, now)); ok {
		t.phase, t.since = granted, now.Reading
	}
}

// Leave removes the waiter's ticket.
func (k *Keeper) Leave(a *Ask) Answer {
	place := a.Line.placeOf(a.Ticket)
	if place == a.Line.Len() {
		return Answer{}
	}
	t, rest := k.timerOf(a), a.Line.without(place)
	t.pace, t.leftAt = min(t.pace, a.Now.Reading-t.leftAt), a.Now.Reading
	k.forget(t, a.Ticket[:], rest)
	return Answer{Line: rest, Changed: true}
}

func (k *Keeper) forget(t *timer, gone, rest Line) {
	for place := range gone.Len() {
		k.waiters.forget(t.idOf(gone.at(place)))
	}
	if rest.Len() == 0 {
		k.timers.forget(t.id)
		k.waiters.forget(t.idOf(Ticket{})) // any that found the line full
	}
}
