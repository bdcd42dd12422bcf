package repair

import (
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file bounds the pages that are on their way to a peer, since all else on its link waits behind them.

// promptPage is the time, beyond two round trips, within which a page must be answered to show that the link has room for more.
const promptPage = 50 * time.Millisecond

// priority says what waits for a job. Each has its own lane, so that none can keep another waiting for good.
type priority byte

const (
	ordinary priority = iota
	// urgent jobs are for a member that the slot's majority may need. They start at once.
	urgent
	// awaited jobs hold up a request.
	awaited
	priorities
)

// window is the catch-ups of one peer. Its queues may hold jobs that have moved on.
type window struct {
	peer   *quorum.Peer
	queued fifo.Queue[*job]
	// running counts the jobs that run or are paused.
	running int
	lanes   [priorities]lane
	// widened is what the link has earned, beyond one page, for each lane but the ordinary one.
	widened int
	// answeredAt is when a page last was.
	answeredAt time.Duration
	listed     bool
}

// lane is the pages of one priority.
type lane struct {
	paused fifo.Queue[*job]
	// charged is the bytes that are on their way. Of those, stray are of jobs that had ended or begun again by strayAt.
	charged, stray int
	strayAt        time.Duration
}

func (r *Scheduler) hasRoom(w *window, p priority) bool {
	l := &w.lanes[p]
	if l.stray > 0 && r.links.Pacer.Answered(w.peer) >= l.strayAt {
		l.charged, l.stray = l.charged-l.stray, 0
	}
	if p == ordinary {
		return l.charged < r.limits.CatchUpBytes
	}
	return l.charged < r.limits.PageBytes+w.widened
}

// abandonPage is for a job that awaits its page no more. That takes up the link all the same.
func (r *Scheduler) abandonPage(j *job, w *window) {
	if l := &w.lanes[j.priority]; j.charged > 0 {
		l.stray, l.strayAt, j.charged = l.stray+j.charged, r.clock.Awake, 0
	}
}

// pageAnswered makes room for another. The window widens while it is full and its pages are prompt.
func (r *Scheduler) pageAnswered(j *job) {
	w, now := r.windows.At(j.peer.Index), r.clock.Awake
	l := &w.lanes[j.priority]
	switch took := now - j.offeredAt - 2*r.links.Pacer.Shortest(j.peer); {
	case j.charged == 0:
		return
	case took > promptPage:
		w.widened /= 2
	case j.priority != ordinary && l.paused.Len() > 0:
		w.widened = min(w.widened+j.charged, frame.Large)
	}
	w.answeredAt, l.charged, j.charged = now, l.charged-j.charged, 0
}

// offerOrPause sends a job's next page if it is its turn.
func (r *Scheduler) offerOrPause(j *job) {
	w := r.become(j, running)
	if l := &w.lanes[j.priority]; l.paused.Len() > 0 || !r.hasRoom(w, j.priority) {
		r.become(j, paused)
		l.paused.Push(j)
	} else {
		r.offer(j, w)
	}
}

// resume sends the pages for which a window has room again, and reports whether any is left.
func (r *Scheduler) resume(w *window) (left bool) {
	for _, p := range [...]priority{awaited, urgent, ordinary} {
		l := &w.lanes[p]
		for l.paused.Len() > 0 && r.hasRoom(w, p) {
			if j := l.paused.Pop(); j.state == paused && j.priority == p {
				r.offer(j, w)
			}
		}
		left = left || l.paused.Len() > 0
	}
	return left
}

func (r *Scheduler) offer(j *job, w *window) {
	r.await(j)
	size := j.leader.Offer(j.peer)
	j.charged, j.offeredAt = size, r.clock.Awake
	w.lanes[j.priority].charged += size
}
