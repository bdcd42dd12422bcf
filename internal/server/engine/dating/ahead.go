package dating

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/table"
)

// A look needs every member's answer, so it goes at the pace of the narrowest link. But one member's answer may be enough to date
// a lease. So while a look waits for a jam, the members with free links are asked ahead, once for each place in the queue.
// Those questions belong to no look: their answers improve dates, and end no doubt.

// noLook is below every look's number.
const noLook = 0

// cursor is a position in the nth slot of the queue.
type cursor struct {
	nth      int
	position table.Position
}

// followPop keeps the cursor in its place when the queue loses its first slot.
func (c *cursor) followPop() {
	if c.nth--; c.nth < 0 {
		*c = cursor{}
	}
}

func (d *Dater) askAhead(left *budget) {
	for c := &d.ahead; c.nth < d.queue.Len(); left.records-- {
		if c.position = d.askFree(*d.queue.Nth(c.nth), c.position, left); c.position != table.End {
			return
		}
		*c = cursor{nth: c.nth + 1}
	}
}

// askFree asks the members whose links are not jammed about a page, and returns where to go on.
func (d *Dater) askFree(s *paxos.Slot, from table.Position, left *budget) table.Position {
	if left.spent() || d.disk.Backlogged() {
		return from
	}
	peers, _, _ := d.reachable(s)
	if len(peers) == 0 || !d.wantsAsking(s) {
		return table.End
	}
	if peers = slices.DeleteFunc(peers, d.links.Jammed); len(peers) == 0 {
		return from
	}
	if from == 0 {
		d.askForDates(peers, s, noLook, left)
	}
	if !s.HasOldTimed() {
		return table.End
	}
	next := d.list(s, from, left)
	if len(d.states) > 0 {
		d.send(peers, s, noLook)
	}
	return next
}
