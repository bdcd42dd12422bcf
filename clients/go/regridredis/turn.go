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
	// One that was passed comes back with the next of these, and is left twice as much time with each.
	returned = "#$%&*+"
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

// comeBack returns the ticket of a waiter that has been passed once more.
func comeBack(ticket string) string {
	return string(returned[min(strings.IndexByte(returned, ticket[0])+1, len(returned)-1)]) + ticket[1:]
}

// extraTime is for those before the waiter that have come back. They are alive, and may be too far away for a turn.
func (t *turn) extraTime() (extra time.Duration) {
	for i := range len(returned) {
		if strings.IndexByte(t.before, returned[i]) >= 0 {
			extra = 2 * turnTime << i
		}
	}
	return extra
}

// due returns when to mark the ticket, and after that when to ask. Many waiters' time is
// up at once, and the marks tell them which of them came first.
func (t *turn) due() time.Duration {
	missed := turnsFor(len(t.before)/ticketSize) + t.extraTime()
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

// lastMissed returns the last ticket that has missed its turn after so long, or "". A waiter that
// gives up takes those along but for the first, and ends any extra time, or waiters with little time would never pass them.
func (t *turn) lastMissed(waited time.Duration) string {
	place := min(1<<min(waited/turnTime, 16), len(t.before)/ticketSize) - 1
	if waited < turnTime || strings.Contains(t.before, marked) {
		return ""
	}
	return t.before[place*ticketSize:][:ticketSize]
}
