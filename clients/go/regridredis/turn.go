package regridredis

import (
	"math/bits"
	"strings"
	"time"
)

const (
	ticketSize = 8
	// A ticket starts with one of these. Its waiter marks it as present just before it passes others.
	unmarked, marked = ".", "!"
	// turnTime is how long a free lease is left to the first in line. A waiter with n before it
	// waits about log2(n) turns, so a thousand dead waiters cost only a second.
	turnTime = 100 * time.Millisecond
)

// turn is one waiter's wait for those before it, while the lease is free. It does no I/O.
type turn struct {
	// before has their tickets.
	before string
	// markedAt counts from when the lease was seen free, as do the methods' times. It is zero until the waiter has marked its ticket.
	markedAt time.Duration
}

// ticketsBefore returns none for a ticket that was passed over, which is owed a turn.
func ticketsBefore(line, ticket string) string {
	return line[:max(strings.Index(line, ticket[1:]), 0)/ticketSize*ticketSize]
}

func turnsFor(tickets int) time.Duration { return turnTime * time.Duration(bits.Len(uint(tickets))) }

// due returns when to mark the ticket, and after that when to ask. Many waiters' time is
// up at once, and the marks tell them which of them came first.
func (t *turn) due() time.Duration {
	missed := turnsFor(len(t.before) / ticketSize)
	if t.markedAt == 0 {
		return missed - turnTime/2
	}
	return max(missed, t.markedAt+turnTime/2) + turnsFor(strings.Count(t.before, marked))
}

// follow takes in the tickets that are before the waiter now, and reports whether the turn goes on. Each winner
// removes the first ticket, so that shows a hold that was too short to see. Nobody else's coming or going counts.
func (t *turn) follow(before string) bool {
	if before == "" || before[1:ticketSize] != t.before[1:ticketSize] {
		return false
	}
	t.before = before
	return true
}

// lastMissed returns the last ticket that has missed its turn after so long, but for the first, or "".
// A waiter that gives up takes those along, or waiters with little time would never pass them.
func (t *turn) lastMissed(waited time.Duration) string {
	place := min(1<<min(waited/turnTime, 16), len(t.before)/ticketSize) - 1
	if place < 1 || strings.Contains(t.before, marked) {
		return ""
	}
	return t.before[place*ticketSize:][:ticketSize]
}
