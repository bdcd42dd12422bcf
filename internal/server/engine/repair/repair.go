// Package repair decides when an owner catches its members up, and how fast. It also leaves
// members out of large changes, and ends a tenure whose majority has stopped answering.
package repair

import (
	"slices"
	"sort"
	"time"

	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

const (
	// retryAfter is the wait after a member has refused a catch-up.
	retryAfter = 100 * time.Millisecond
	// retryFullAfter is that for one with no room. It is tried again, because a catch-up also brings it the deletions.
	retryFullAfter = 5 * time.Second
	// pagedInStep ends a step's ordinary pages, at some 30 µs of work. Requests wait for no more than that, and
	// the busier a shard is, the fewer steps it takes. So catch-ups get the time that is spare.
	pagedInStep = 4 << 10
	// tickEvery is as fine as any timer here. Under load thousands of tenures are busy.
	tickEvery = recallAfter / 2
)

// job is one member's catch-up in one slot.
type job struct {
	leader *paxos.Leader
	peer   *quorum.Peer
	state  state
	// dueAt is when a job that rests or is spared is queued, and when one that runs is begun again.
	dueAt time.Duration
	timed bool
	// preferred says that it is in both of its window's queues, and heat orders those that are.
	preferred bool
	heat      int
	// owed says that a hand-over awaits it.
	owed bool
	// askedAt is when one that runs last sent something that must be answered.
	askedAt  time.Duration
	priority priority
	// noRoom says that the member has refused it for lack of room. Its pages are then no sign of
	// progress, or a takeover could wait for good where another would find a member with room.
	noRoom bool
	// pages counts those that have been signs of progress.
	pages int
	// charged is what its last page takes of the peer's window, since offeredAt.
	charged   int
	offeredAt time.Duration
	// excusedUntil is set if the member is behind only because it was spared.
	excusedUntil time.Duration
	// takes is how long its link would have taken for the change that it was spared.
	takes time.Duration
}

type state byte

const (
	ended state = iota
	resting
	spared
	// queued jobs start when the peer has room for another.
	queued
	running
	// paused jobs send their next page when the peer's window has room.
	paused
)

// Scheduler has the catch-ups of the slots that a node owns.
type Scheduler struct {
	// Wanted reports whether a request awaits the end of a takeover.
	Wanted func(*paxos.Slot) bool

	links  *hub.Port
	shared *Windows
	clock  *timing.Clock
	limits *limit.Limits

	jobs    dense.Map[[]*job]
	windows dense.Map[window]
	// pagedAt is when a member last took a page of each slot.
	pagedAt dense.Map[time.Duration]
	// waiting are the windows with something queued, and timed the jobs that may be due.
	waiting            []*window
	timed              []*job
	busy               []busyTenure
	nextTick, sampleAt time.Duration
	// paged is the size of this step's pages, and putOff says that another awaits the next step.
	paged  int
	putOff bool
}

// New returns a scheduler with nothing to do.
func New(links *hub.Port, shared *Windows, clock *timing.Clock, limits *limit.Limits) *Scheduler {
	never := func(*paxos.Slot) bool { return false }
	return &Scheduler{Wanted: never, links: links, shared: shared, clock: clock, limits: limits}
}

// Handle acts on an event of a tenure.
func (r *Scheduler) Handle(e *paxos.Event) {
	l := e.Leader
	if e.Kind == paxos.Deposed {
		r.endJobs(e.SlotID, func(j *job) bool { return j.leader == l })
	}
	if l.Ended() {
		return
	}
	switch e.Kind {
	case paxos.Elected:
		first := urgent
		if r.Wanted(e.Slot) {
			first = awaited
		}
		for _, m := range e.Slot.Header().Members {
			switch {
			case !m.Peer.Alive || l.Follower(m.Peer).State == paxos.Current:
			case m.Present() && !m.Peer.Suspect:
				r.start(r.jobFor(l, m.Peer), first)
			default:
				r.queue(r.jobFor(l, m.Peer))
			}
		}
	case paxos.Busy:
		r.watch(l)
	case paxos.Lagging:
		r.lagging(l, e.Peer, e.Reason)
	case paxos.PageDue:
		r.pageDue(r.find(l, e.Peer))
	case paxos.PagesSent:
		if j := r.find(l, e.Peer); j != nil {
			j.askedAt = r.clock.Awake
		}
	case paxos.CatchUpEnded:
		if j := r.find(l, e.Peer); j != nil {
			r.pageAnswered(j)
		}
		r.endJobs(e.Slot.ID(), func(j *job) bool { return j.peer == e.Peer })
	}
}

func (r *Scheduler) lagging(l *paxos.Leader, p *quorum.Peer, why paxos.Reason) {
	if p.Alive && (why == paxos.Refused || why == paxos.DiskBusy) && p.Full() {
		r.jobFor(l, p).noRoom = true
	}
	switch {
	case !p.Alive:
	case why == paxos.DiskBusy:
		r.rest(r.jobFor(l, p), resting, retryAfter)
	case why != paxos.Refused:
		r.queue(r.jobFor(l, p))
	case p.MemoryFull && l.Swept():
		r.rest(r.jobFor(l, p), resting, retryFullAfter)
	case p.DiskFull && l.Swept(): // It is tried at once if it is needed.
		r.rest(r.jobFor(l, p), spared, retryFullAfter)
	default:
		r.rest(r.jobFor(l, p), resting, retryAfter)
	}
}

// PeerLost ends a peer's catch-ups. Any member that was spared may be needed in its place.
func (r *Scheduler) PeerLost(p *quorum.Peer) {
	r.window(p).pages.narrow()
	for jobs := range r.jobs.Values {
		if len(*jobs) == 0 {
			continue
		}
		s := (*jobs)[0].leader.Slot()
		if l := s.Leader(); l != nil {
			r.endJobs(s.ID(), func(j *job) bool { return j.peer == p })
			r.recallSpared(l, timing.Never)
		}
	}
}

func (r *Scheduler) jobsOf(l *paxos.Leader) *[]*job { return r.jobs.At(int(l.Slot().ID())) }

func (r *Scheduler) find(l *paxos.Leader, p *quorum.Peer) *job {
	for _, j := range *r.jobsOf(l) {
		if j.leader == l && j.peer == p {
			return j
		}
	}
	return nil
}

func (r *Scheduler) jobFor(l *paxos.Leader, p *quorum.Peer) *job {
	j := r.find(l, p)
	if j == nil {
		j = &job{leader: l, peer: p}
		*r.jobsOf(l) = append(*r.jobsOf(l), j)
	}
	return j
}

func (r *Scheduler) endJobs(slot uint16, ends func(*job) bool) {
	jobs := r.jobs.At(int(slot))
	*jobs = slices.DeleteFunc(*jobs, func(j *job) bool {
		if ends(j) {
			r.become(j, ended)
		}
		return j.state == ended
	})
}

func (s state) underWay() bool { return s == running || s == paused }

// become changes a job's state, updates what it takes of its peer's window, and returns that
// window.
func (r *Scheduler) become(j *job, next state) *window {
	w := r.window(j.peer)
	if j.state.underWay() {
		w.running--
	}
	if next.underWay() {
		w.running++
	}
	if next == ended && j.owed {
		j.owed, w.owed = false, w.owed-1
	}
	r.abandonPage(j, w)
	j.state, j.preferred = next, false
	if (next == queued || next == paused) && !w.listed {
		w.listed, r.waiting = true, append(r.waiting, w)
	}
	return w
}

func (r *Scheduler) queue(j *job) {
	if j.state != queued {
		r.become(j, queued).queued.Push(j)
	}
}

func (r *Scheduler) rest(j *job, as state, wait time.Duration) {
	r.become(j, as)
	j.dueAt = r.clock.Awake + wait
	if !j.timed {
		j.timed, r.timed = true, append(r.timed, j)
		r.clock.TickBy(r.nextTick)
	}
}

// await is for a job that is about to ask its member something.
func (r *Scheduler) await(j *job) {
	r.rest(j, running, timing.GiveUpAfter)
	j.askedAt = r.clock.Awake
}

func (r *Scheduler) start(j *job, p priority) {
	if j.leader.Ended() || !j.leader.Slot().Header().Has(j.peer) {
		return // The event that ends the job is on its way.
	}
	r.await(j)
	j.priority = p
	j.leader.CatchUp(j.peer, p.background())
}

func (r *Scheduler) pageDue(j *job) {
	if j == nil || !j.state.underWay() {
		return
	}
	if !j.noRoom {
		j.pages++
		r.noteProgress(j.leader)
	}
	r.pageAnswered(j)
	r.offerOrPause(j)
}

// Pump sends the pages and starts the catch-ups for which there is room and time.
func (r *Scheduler) Pump() {
	for _, w := range r.waiting {
		r.resume(w)
	}
	for _, w := range r.waiting {
		for len(w.preferred) > 0 && r.takeUp(w.preferred[0]) {
			w.preferred[0], w.preferred = nil, w.preferred[1:]
		}
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(w *window) bool {
		for w.queued.Len() > 0 && r.takeUp(*w.queued.Nth(0)) {
			w.queued.Pop()
		}
		w.listed = !w.empty()
		return !w.listed
	})
	if len(r.waiting) > 0 {
		r.shared.SpareTime.noteQueue()
	}
}

// takeUp starts a job if it is still queued, and reports false if it has to wait.
func (r *Scheduler) takeUp(j *job) bool {
	if j.state != queued {
		return true
	}
	w, p := r.window(j.peer), ordinary
	if !j.leader.Swept() {
		p = urgent
	} else if j.heat > 0 {
		p = hot
	}
	mayStart := w.running < r.limits.CatchUps && !w.peer.Stalled && r.hasTime(w, p) && r.links.HasCredit(new(j.involved()))
	if mayStart {
		r.links.Charge(new(j.involved()), hub.LongChore)
		r.spend(p, startCost)
		r.start(j, p)
	}
	return mayStart
}

// involved returns the members whose links a job uses. If its own has restarted, all are sent a header that names it.
func (j *job) involved() quorum.Header {
	h := j.leader.Slot().Header()
	if i := h.Index(j.peer); i >= 0 && h.Members[i].Present() {
		return quorum.Header{Members: h.Members[i : i+1]}
	}
	return *h
}

// Awaits reports whether a member's catch-up is under way, or waits only for its turn.
func (r *Scheduler) Awaits(l *paxos.Leader, p *quorum.Peer) bool {
	j := r.find(l, p)
	return j != nil && (j.state == queued || j.state.underWay()) && !r.Excused(l, p)
}

// Prefer lets a slot's catch-ups pass those of other slots, if they wait for their turn. Among such slots the hottest goes first.
// Those with any heat are hot, and begin again if they have begun as ordinary ones.
func (r *Scheduler) Prefer(l *paxos.Leader, heat int) {
	for _, j := range *r.jobsOf(l) {
		w := r.window(j.peer)
		if !j.owed {
			j.owed, w.owed = true, w.owed+1
		}
		if heat > 0 && j.state.underWay() && j.priority == ordinary {
			r.queue(j)
		}
		if j.state != queued || j.preferred {
			continue
		}
		j.preferred, j.heat = true, heat
		place := sort.Search(len(w.preferred), func(i int) bool { return w.preferred[i].heat < heat })
		w.preferred = slices.Insert(w.preferred, place, j)
	}
}

// EndStep reports whether the next should follow at once. After any page, another peer comes first.
func (r *Scheduler) EndStep() (unfinished bool) {
	paged := r.paged > 0
	unfinished, r.paged, r.putOff = r.putOff, 0, false
	if paged && len(r.waiting) > 1 {
		r.waiting = append(r.waiting[1:], r.waiting[0])
	}
	return unfinished
}

// Tick looks at the timers.
func (r *Scheduler) Tick() {
	if r.clock.Awake >= r.nextTick {
		r.nextTick = r.clock.Awake + tickEvery
		r.tickJobs()
		r.tickTenures()
		r.sampleBacklogs()
	}
	if len(r.timed)+len(r.busy) > 0 {
		r.clock.TickBy(r.nextTick)
	}
}

func (r *Scheduler) tickJobs() {
	r.timed = slices.DeleteFunc(r.timed, func(j *job) bool {
		waits := j.state == resting || j.state == spared || j.state == running
		if j.state == running && r.links.Answered(j.peer) < j.askedAt {
			j.dueAt = r.clock.Awake + timing.GiveUpAfter // To ask again would only lengthen the queue in which the question waits.
		}
		if waits && r.clock.Awake >= j.dueAt {
			r.queue(j)
			waits = false
		}
		j.timed = waits
		return !waits
	})
}
