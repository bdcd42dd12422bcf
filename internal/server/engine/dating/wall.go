package dating

import (
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/paxos"
)

// This file gives the time of day to the slots in which no member knows some age: once when that comes out, and again
// whenever it steps. It waits for clocks that agree.

// clockNoise is the microseconds by which clocks may differ, or move, unnoticed.
const clockNoise = 500_000

type wallWatch struct {
	settling fifo.Queue[answered]
	// atZero is the time of day less the date, in microseconds, as of its last step.
	atZero int64
}

// answered is a slot, and the date of its last answer. The vote on the time has counted that member's clock by any later one.
type answered struct {
	slot *paxos.Slot
	date time.Duration
}

func (d *Dater) clocksAgree() bool { return d.clock.Latest-d.clock.Earliest <= clockNoise }

// settleSoon follows a look that all have answered.
func (d *Dater) settleSoon(s *paxos.Slot) {
	if st := d.standing(s); !st.settling && s.Dates().InDoubt() {
		st.settling = true
		d.wall.settling.Push(answered{s, d.node.Date.Stored})
	}
}

func (d *Dater) tickWall() {
	if !d.clocksAgree() {
		return
	}
	now, wall, w := d.node.Date.Stored, d.clock.Earliest, &d.wall
	for w.settling.Len() > 0 && w.settling.Nth(0).date < now {
		s := w.settling.Pop().slot
		st := d.standing(s)
		if st.settling = false; !st.doubtful && s.Dates().Settle(now, wall) {
			s.StoreDates()
		}
	}
	if moved := wall - now.Microseconds() - w.atZero; max(moved, -moved) > clockNoise {
		w.atZero += moved
		for _, s := range d.node.Known() {
			if s.Dates().FollowWall(now, wall) {
				s.StoreDates()
			}
		}
	}
}
