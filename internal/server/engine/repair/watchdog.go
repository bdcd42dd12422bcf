package repair

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
)

// busyTenure is one that awaits a majority, and how far it had come at progressAt.
type busyTenure struct {
	leader            *paxos.Leader
	chosen, confirmed uint64
	progressAt        time.Duration
}

func (r *Scheduler) watch(l *paxos.Leader) {
	chosen, confirmed := l.Progress()
	r.busy = append(r.busy, busyTenure{l, chosen, confirmed, r.clock.Awake})
	r.clock.TickBy(r.nextTick)
}

// noteProgress keeps a takeover from timing out for as long as its members take pages.
func (r *Scheduler) noteProgress(l *paxos.Leader) {
	*r.pagedAt.At(int(l.Slot().ID())) = r.clock.Awake
}

func (r *Scheduler) tickTenures() {
	kept := r.busy[:0]
	for i, t := range r.busy {
		if ahead := i + 8; ahead < len(r.busy) {
			r.busy[ahead].leader.Prefetch()
		}
		if t.leader.Ended() || t.leader.Idle() {
			t.leader.Rest()
			continue
		}
		r.tickTenure(&t)
		kept = append(kept, t)
	}
	clear(r.busy[len(kept):])
	r.busy = kept
}

func (r *Scheduler) tickTenure(t *busyTenure) {
	l := t.leader
	chosen, confirmed := l.Progress()
	if chosen == 0 {
		t.progressAt = max(t.progressAt, *r.pagedAt.At(int(l.Slot().ID())))
	}
	// Confirms must not hide a write that is stuck.
	if chosen > t.chosen || confirmed > t.confirmed && chosen == l.Seq() {
		t.progressAt = r.clock.Awake
	}
	t.chosen, t.confirmed = chosen, confirmed
	switch waited := r.clock.Awake - t.progressAt; {
	case waited >= r.links.Pacer.Slowed(timing.GiveUpAfter):
		l.StepDown()
	case waited >= recallAfter && len(r.timed) > 0:
		r.recallSpared(l)
	}
}
