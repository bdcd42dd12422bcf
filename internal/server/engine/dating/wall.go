package dating

import (
	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/paxos"
)

// This file gives the time of day to the slots in which no member knows some age: once a majority has said so, once all
// have, and again whenever it steps. The other slots get it at each step too, in case of a power cut. It waits for clocks that agree.

// clockNoise is the microseconds by which clocks may differ, or move, unnoticed.
const clockNoise = 500_000

type wallWatch struct {
	settling fifo.Queue[*paxos.Slot]
	// atZero is the time of day less the date, in microseconds, as of its last step.
	atZero int64
	// unanchored says that the books have yet to be given that step. A start counts as one.
	unanchored bool
}

func (d *Dater) clocksAgree() bool { return d.clock.Latest-d.clock.Earliest <= clockNoise }

// settleSoon follows a look that a majority has answered.
func (d *Dater) settleSoon(s *paxos.Slot) {
	st := d.standing(s)
	if st.answeredAt = d.node.Date.Stored; !st.settling && s.Dates().InDoubt() {
		d.mark(&st.settling, true)
		d.wall.settling.Push(s)
	}
}

func (d *Dater) tickWall() {
	if !d.clocksAgree() {
		return
	}
	now, wall, w := d.node.Date.Stored, d.clock.Earliest, &d.wall
	for w.settling.Len() > 0 && d.standing(*w.settling.Nth(0)).answeredAt < now {
		s := w.settling.Pop()
		st, take := d.standing(s), s.Dates().Settle
		if d.mark(&st.settling, false); st.doubtful {
			take = s.Dates().Presume
		}
		if take(now, wall) {
			s.StoreDates()
		}
	}
	if moved := wall - now.Microseconds() - w.atZero; max(moved, -moved) > clockNoise {
		w.atZero, w.unanchored = w.atZero+moved, true
		for _, s := range d.node.Known() {
			if s.Dates().FollowWall(now, wall) {
				s.StoreDates()
			}
		}
	}
	if w.unanchored && !d.links.Health.Isolated() { // A node that has just started has only its own clock.
		w.unanchored = false
		for _, s := range d.node.Known() {
			s.AnchorDates(wall)
		}
	}
}
