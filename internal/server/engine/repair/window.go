package repair

import (
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file has a shard's jobs wait until a peer's link has room for their next pages.

// promptPage is the time, beyond two round trips, within which a page must be answered to show that the link has room for more.
const promptPage = 50 * time.Millisecond

// priority says what waits for a job. Each has its own lane, so that none can keep another waiting for good.
type priority byte

const (
	ordinary priority = iota
	// hot jobs need no spare time, since the hand-over that awaits each will soon have saved more than it costs.
	hot
	// urgent jobs are for a member that the slot's majority may need. They start at once.
	urgent
	// awaited jobs hold up a request.
	awaited
	priorities
)

// background reports whether the slot's majority does without such a job.
func (p priority) background() bool { return p <= hot }

// window is one shard's catch-ups of one peer. Its queues may hold jobs that have moved on.
type window struct {
	peer      *quorum.Peer
	pages     *pages
	queued    fifo.Queue[*job]
	preferred []*job
	// running counts the jobs that run or are paused.
	running int
	// owed counts the jobs that a hand-over awaits.
	owed   int
	paused [priorities]fifo.Queue[*job]
	listed bool
}

func (w *window) empty() bool {
	jobs := w.queued.Len() + len(w.preferred)
	for p := range priorities {
		jobs += w.paused[p].Len()
	}
	return jobs == 0
}

func (r *Scheduler) window(p *quorum.Peer) *window {
	w := r.windows.At(p.Index)
	if w.peer == nil {
		w.peer, w.pages = p, r.shared.of(p.ID)
	}
	return w
}

// abandonPage is for a job that awaits its page no more. That takes up the link all the same.
func (r *Scheduler) abandonPage(j *job, w *window) {
	if j.charged > 0 {
		w.pages.abandon(j.priority, j.charged, r.clock.Awake)
		j.charged = 0
	}
}

// pageAnswered makes room for another.
func (r *Scheduler) pageAnswered(j *job) {
	if now := r.clock.Awake; j.charged > 0 {
		prompt := now-j.offeredAt-2*r.links.Shortest(j.peer) <= promptPage
		r.window(j.peer).pages.answer(j.priority, j.charged, prompt, r.links.LongAndFree(j.peer), now)
		j.charged = 0
	}
}

func (r *Scheduler) hasRoom(w *window, p priority) bool {
	if p.background() && r.paged >= pagedInStep {
		r.putOff = true
		return false
	}
	return r.hasTime(w, p) && w.pages.takeTurn(p, r.links, w.peer, r.limits)
}

func (r *Scheduler) hasTime(w *window, p priority) bool {
	if p == ordinary && r.shared.SpareTime.usedUp(r.clock.Now, w.owed > 0) {
		r.clock.TickBy(r.clock.Awake + timing.BusyTick)
		return false
	}
	return true
}

func (r *Scheduler) spend(p priority, cost time.Duration) {
	if p != hot {
		r.shared.SpareTime.spend(cost)
	}
}

// offerOrPause sends a job's next page if it is its turn.
func (r *Scheduler) offerOrPause(j *job) {
	w := r.become(j, running)
	if waiting := &w.paused[j.priority]; waiting.Len() > 0 || !r.hasRoom(w, j.priority) {
		r.become(j, paused)
		waiting.Push(j)
	} else {
		r.offer(j, w)
	}
}

// resume sends the pages for which a window has room again.
func (r *Scheduler) resume(w *window) {
	for _, p := range [...]priority{awaited, urgent, hot, ordinary} {
		waiting := &w.paused[p]
		for waiting.Len() > 0 && r.hasRoom(w, p) {
			if j := waiting.Pop(); j.state == paused && j.priority == p {
				r.offer(j, w)
			}
		}
	}
}

func (r *Scheduler) offer(j *job, w *window) {
	r.await(j)
	j.charged, j.offeredAt = j.leader.Offer(j.peer), r.clock.Awake
	r.paged += j.charged
	r.spend(j.priority, time.Duration(j.charged)*byteCost)
	w.pages.charge(j.priority, j.charged)
}
