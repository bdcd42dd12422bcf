package repair

import (
	"time"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file finds the members that many slots cannot do without while others are being caught up, as after a zone's return.
// To replace one of those takes all those catch-ups at once, which stops a busy cluster for seconds. So it is not suspected
// for a short pause. journal/stalls.md has the measurements.

const (
	// A backlog is more catch-ups than may run at once. Each sampleEvery, so many samples of one stand for the rest.
	sampleEvery, samples = 100 * time.Millisecond, 8
	// reliedOnFor outlasts a few looks, since other samples may name other members.
	reliedOnFor = 3 * sampleEvery
)

func (r *Scheduler) sampleBacklogs() {
	if r.clock.Awake < r.sampleAt {
		return
	}
	r.sampleAt = r.clock.Awake + sampleEvery
	for _, w := range r.waiting {
		backlog := w.queued.Len()
		if backlog <= r.limits.CatchUps || !w.peer.Heard() {
			continue
		}
		for i := range samples {
			if j := *w.queued.Nth(i * backlog / samples); j.state == queued {
				r.relyOnMembers(j.leader)
			}
		}
	}
}

func (r *Scheduler) relyOnMembers(l *paxos.Leader) {
	h := l.Slot().Header()
	for _, member := range h.Members {
		others := func(m *quorum.Member) bool { return m.Peer != member.Peer && isCurrent(l, m) }
		if member.Peer != r.links.Self() && isCurrent(l, &member) && !h.Majority(others) {
			r.links.RelyOn(member.Peer, reliedOnFor)
		}
	}
}

// isCurrent reports whether a member's answers count, and it has missed nothing.
func isCurrent(l *paxos.Leader, m *quorum.Member) bool {
	f := l.Follower(m.Peer)
	return f.State == paxos.Current && f.Trusted
}
