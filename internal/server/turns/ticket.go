package turns

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/lines"
)

// A ticket starts with a sign, and the rest is its name.
const (
	plain = '.'
	// marked is how such a client says that it is about to pass others.
	marked = '!'
	// returned has the signs of a waiter that has been passed once, twice, and so on.
	returned = "#$%&*+"

	// issued starts the name of a ticket that an owner has made. Its number follows, in six digits of base 36.
	issued  = '~'
	numbers = 36 * 36 * 36 * 36 * 36 * 36
)

// Ticket stands for one waiter. The zero Ticket is that of a waiter who has none yet.
type Ticket [lines.TicketSize]byte

func issue(number uint64) (t Ticket) {
	copy(t[1:], strconv.FormatUint(numbers+number%numbers, 36))
	t[0], t[1] = plain, issued
	return t
}

// Text is what its waiter is told, and sends back.
func (t Ticket) Text() []byte { return bytes.TrimRight(t[:], "\x00") }

func (t Ticket) name() [lines.TicketSize - 1]byte { return [lines.TicketSize - 1]byte(t[1:]) }

func (t Ticket) isIssued() bool { return t[1] == issued }

// age counts back from the next number to that of an issued ticket. Numbers go round, at once if an import makes them jump.
func (t Ticket) age(next uint64) uint64 {
	number, _ := strconv.ParseUint(string(t[2:]), 36, 64)
	return (next + numbers - number) % numbers
}

func (t Ticket) passedOnceMore() Ticket {
	t[0] = returned[min(strings.IndexByte(returned, t[0])+1, len(returned)-1)]
	return t
}

// extraTime doubles whenever a waiter is passed and comes back, since it may be too far away for a turn.
func (t Ticket) extraTime() time.Duration {
	if passes := strings.IndexByte(returned, t[0]) + 1; passes > 0 {
		return Turn << passes
	}
	return 0
}

// Line is a series of tickets.
type Line []byte

// Len ignores any bytes behind the last whole ticket.
func (l Line) Len() int { return len(l) / lines.TicketSize }

func (l Line) at(place int) Ticket { return Ticket(l[place*lines.TicketSize:]) }

func (l Line) span(from, to int) Line { return l[from*lines.TicketSize : to*lines.TicketSize] }

// placeOf returns Len for a ticket that is not in the line.
func (l Line) placeOf(t Ticket) (place int) {
	for name := t.name(); place < l.Len() && l.at(place).name() != name; {
		place++
	}
	return place
}

func (l Line) with(place int, t Ticket) Line {
	return slices.Concat(l.span(0, place), t[:], l.span(place, l.Len()))
}

func (l Line) without(place int) Line {
	return slices.Concat(l.span(0, place), l.span(place+1, l.Len()))
}

func (l Line) unmarked() Line { return bytes.ReplaceAll(l, []byte{marked}, []byte{plain}) }

// placeOnReturn is right behind those that are known to have come earlier, and any other clients that have come back.
// A waiter is passed with all before it, so only one that has come back too can be earlier.
func (l Line) placeOnReturn(t Ticket, next uint64) int {
	for place := l.Len(); place > 0; place-- {
		if other := l.at(place - 1); other.extraTime() > 0 && (!other.isIssued() || other.age(next) > t.age(next)) {
			return place
		}
	}
	return 0
}
