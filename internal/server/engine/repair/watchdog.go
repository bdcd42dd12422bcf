package repair

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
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

// queueMovedAt returns when a page was last answered that one of a tenure's own waits behind.
func (r *Scheduler) queueMovedAt(l *paxos.Leader) (at time.Duration) {
	for _, j := range *r.jobsOf(l) {
		if j.state == paused && !j.noRoom {
			at = max(at, r.window(j.peer).pages.lastAnswer())
		}
	}
	return at
}

func (r *Scheduler) tickTenures() {
	kept := r.busy[:0]
	for i, t := range r.busy {
		if ahead := i + 8; ahead < len(r.busy) {
			r.busy[ahead].leader.Prefetch(nil)
		}
		if t.leader.Ended() || t.leader.Idle() && t.leader.Swept() {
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
	if !l.Swept() {
		t.progressAt = max(t.progressAt, *r.pagedAt.At(int(l.Slot().ID())), r.queueMovedAt(l))
	}
	// Confirms must not hide a write that is stuck, nor writes a sweep.
	advanced := chosen > t.chosen || confirmed > t.confirmed && chosen == l.Seq()
	if advanced && (l.Swept() || t.chosen == 0) || (advanced || l.Idle()) && r.awaitsMove(l) {
		t.progressAt = r.clock.Awake
	}
	t.chosen, t.confirmed = chosen, confirmed
	if !advanced && len(r.timed)+len(r.waiting) > 0 && r.shouldVouch(l) {
		l.BeginVouching()
	}
	switch waited := r.clock.Awake - t.progressAt; {
	case waited >= r.links.Slowed(timing.GiveUpAfter):
		l.StepDown()
	case waited >= recallAfter && len(r.timed)+len(r.waiting) > 0:
		r.recallSpared(l, waited-recallAfter)
		r.hurry(l)
	}
}

// needsLaggard reports whether a tenure has no majority without a member that is being caught up.
func (r *Scheduler) needsLaggard(l *paxos.Leader) bool {
	return len(*r.jobsOf(l)) > 0 && !l.Slot().Header().Majority(func(m *quorum.Member) bool {
		return isCurrent(l, m) && m.Peer.Heard() && !m.Peer.Stalled
	})
}

// hurry is for a tenure that holds up a request. Its catch-ups stop waiting behind others, if it has no majority without them.
func (r *Scheduler) hurry(l *paxos.Leader) {
	if !l.Serves() && !r.Wanted(l.Slot()) || !r.needsLaggard(l) {
		return
	}
	for _, j := range *r.jobsOf(l) {
		switch {
		case j.state == queued && !j.peer.Stalled:
			r.start(j, awaited)
		case j.state == paused && j.priority != awaited:
			j.priority = awaited
			r.offerOrPause(j)
		}
	}
}
