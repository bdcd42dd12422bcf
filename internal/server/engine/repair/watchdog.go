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
		t.progressAt = max(t.progressAt, *r.pagedAt.At(int(l.Slot().ID())), r.queueMovedAt(l))
	}
	// Confirms must not hide a write that is stuck.
	if chosen > t.chosen || confirmed > t.confirmed && chosen == l.Seq() {
		t.progressAt = r.clock.Awake
	}
	t.chosen, t.confirmed = chosen, confirmed
	switch waited := r.clock.Awake - t.progressAt; {
	case waited >= r.links.Slowed(timing.GiveUpAfter):
		l.StepDown()
	case waited >= recallAfter && len(r.timed)+len(r.waiting) > 0:
		r.recallSpared(l, waited-recallAfter)
		r.hurry(l)
	}
}

// hurry is for a tenure that holds up a request. Its catch-ups stop waiting behind others, if it has no majority without them.
func (r *Scheduler) hurry(l *paxos.Leader) {
	suffices := func(m *quorum.Member) bool {
		f := l.Follower(m.Peer)
		return f.State == paxos.Current && f.Trusted && m.Peer.Heard() && !m.Peer.Stalled
	}
	if len(*r.jobsOf(l)) == 0 || !l.Serves() && !r.Wanted(l.Slot()) || l.Slot().Header().Majority(suffices) {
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
