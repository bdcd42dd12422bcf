package front

import (
	"sync"
	"sync/atomic"
	"time"
)

// This file deals with overload. A window on the requests in flight keeps the backend's
// queues short, and the wait falls on the connections that have more than their share of
// it. It goes by the time from request to reply, which takes in every queue on the way,
// on any node. If a large backlog stands even so, what does not fit is refused at once.

const (
	// calmBacklog is how many commands a node may owe, in flight or held back,
	// without counting as overloaded, however long they take.
	calmBacklog = 20_000
	// targetDelay is the queueing that pacing allows, beyond twice the base delay.
	targetDelay = 20 * time.Millisecond
	// A node lets at least calmWindow requests be in flight, or minWindow while it paces.
	// The first bounds the queue that a flood can build before its delay is known.
	calmWindow = 8192
	minWindow  = 512
	// refuseAfter is how long a backlog must stand, not counting stalls or the time
	// in which it shrinks. So a failover leads to no refusals.
	refuseAfter = 150 * time.Millisecond
	// abandonedAfter is less than any client's patience, and more than a wait at a calm node.
	abandonedAfter = 50 * time.Millisecond

	paceInterval = 50 * time.Millisecond
	// The base delay is measured while the backlog is at most lightBacklog. It rises
	// by baseStep an interval at most, so that a failover hardly moves it.
	lightBacklog = calmBacklog / 8
	baseStep     = 250 * time.Microsecond
)

// demand is what connections ask of the backend.
type demand struct {
	held   int // an estimate of the commands held back
	active int // connections with requests in flight
}

// sample is what the server has seen in one interval.
type sample struct {
	elapsed                 time.Duration
	finished                int
	delay                   time.Duration // the sum over the finished requests
	inFlight, held, refused int
	// distance is the backend's.
	distance time.Duration
}

// pacer decides how much the server lets through.
type pacer struct {
	pacing bool
	// window is how many requests the server aims to have in flight at most.
	window int
	// pressure grows while the backlog stands, and falls while there is none.
	pressure time.Duration

	rate float64 // finished requests a second
	// base is the delay at a light load, less the distance.
	base, distance time.Duration
	lastBacklog    int
}

func newPacer() pacer { return pacer{window: calmWindow} }

func (p *pacer) refusing() bool { return p.pressure >= refuseAfter }

func (p *pacer) update(s sample) {
	// What has been refused counts for as long as it could have been held back.
	backlog := s.inFlight + s.held + int(float64(s.refused)*float64(maxWait)/float64(s.elapsed))
	p.distance = s.distance
	crowded, shrinking := backlog > p.forDistance(calmBacklog), backlog < p.lastBacklog-p.lastBacklog/32
	p.lastBacklog = backlog
	if !crowded {
		p.pressure = max(p.pressure-s.elapsed, 0)
		p.pacing = p.pacing && (s.held > 0 || s.inFlight >= p.window)
	}
	// A stall says nothing of how much the cluster can carry.
	if s.finished > 0 {
		p.learn(s, crowded, shrinking)
	}
	least := p.forDistance(calmWindow)
	if p.pacing {
		least = minWindow
	}
	// By Little's law, this many requests in flight take the target time.
	p.window = max(int(p.rate*p.target().Seconds()), least)
}

func (p *pacer) target() time.Duration { return targetDelay + 2*(p.base+p.distance) }

// forDistance adds to a number of requests those that would only be on the path. When the
// nearest majority is suddenly far away, the same load has many more in flight, and no more queued.
func (p *pacer) forDistance(requests int) int {
	return requests + int(time.Duration(requests)*p.distance/targetDelay)
}

func (p *pacer) learn(s sample, crowded, shrinking bool) {
	delay := s.delay / time.Duration(s.finished)
	if !p.pacing && p.lastBacklog <= lightBacklog {
		p.base = min(max(delay-p.distance, 0), p.base+baseStep)
	}
	p.pacing = p.pacing || crowded && delay > p.target()
	if p.pacing && crowded && !shrinking {
		p.pressure = min(p.pressure+min(s.elapsed, 2*paceInterval), 2*refuseAfter)
	}
	p.rate += (float64(s.finished)/s.elapsed.Seconds() - p.rate) / 4
}

// pacing is the pacer, its samples and its decisions.
type pacing struct {
	window   atomic.Int64
	refusing atomic.Bool
	// sampledAt is the time of the last sample.
	sampledAt atomic.Int64

	mu    sync.Mutex
	pacer pacer
}

// pace takes a sample if one is due.
func (s *Server) pace(now time.Duration) {
	p := &s.pacing
	last := p.sampledAt.Load()
	if now-time.Duration(last) < paceInterval || !p.sampledAt.CompareAndSwap(last, int64(now)) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	inFlight, held := int(s.load.inFlight.Load()), int(s.load.held.Load())
	p.pacer.update(sample{
		elapsed: now - time.Duration(last), finished: int(s.load.finished.Swap(0)), delay: time.Duration(s.load.delay.Swap(0)),
		inFlight: inFlight, held: held, refused: int(s.load.refused.Swap(0)), distance: s.backend.Distance(),
	})
	p.window.Store(int64(p.pacer.window))
	p.refusing.Store(p.pacer.refusing())
}

// paced reports whether the window is full, and the session has its share of it. It goes by
// bytes, so that a large request takes the room of many small ones.
func (s *session) paced() bool {
	if s.inFlight == 0 {
		return false
	}
	load, window := &s.server.load, int(s.server.pacing.window.Load())*requestOverhead
	switch used := int(load.requestBytes.Load()) + s.worker.change.requestBytes; {
	case used < window:
		return false
	case used >= window+window/4 && s.inFlight >= busyPipeline:
		// Those who came first hold more than their share until it is answered. If each
		// newcomer took a whole share on top of that, there would be no bound.
		return true
	default:
		return s.requestBytes*int(max(load.active.Load(), 1)) >= window
	}
}

// refusesEarly reports whether a command that is paced is refused rather than held back,
// going by the session's latest. Only regrid's own commands are, since their senders try
// again. A plain Redis command may be part of a bulk load, for which waiting is right.
func (s *session) refusesEarly() bool { return s.native && s.server.pacing.refusing.Load() }

// abandoned reports whether the current command's sender has most likely given up: it
// closed its connection while the command waited. One that has only finished sending looks
// the same, so as with early refusals, plain Redis commands still run.
func (s *session) abandoned(heldBack time.Duration) bool {
	return s.native && s.socket.HungUp() && heldBack+s.worker.pool.Waited() > abandonedAfter
}

// setDemand replaces the session's part of the server's demand.
func (s *session) setDemand(d demand) {
	change := &s.worker.change
	change.held += d.held - s.demand.held
	change.active += d.active - s.demand.active
	s.demand = d
}
