package front

import (
	"sync"
	"sync/atomic"
	"time"
)

// This file deals with overload, in two stages. Pacing keeps the backend's queues
// short by holding deep pipelines back, so that the wait falls on the connections
// that cause it. If the backlog stands even so, shedding refuses what is held back.
// Both go by the time from request to reply, which takes in every queue on the way,
// on any node.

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
	// shedAfter is how long a backlog must stand before shedding starts. A command
	// is then refused if it has been held back for shedWait, on a connection that has
	// more than modestHeld waiting.
	shedAfter  = 500 * time.Millisecond
	modestHeld = 64
	shedWait   = 50 * time.Millisecond
	// shedRatio bounds the commands that are shed for each one served. Refusing takes
	// CPU too, and a sender that never waits would get it all.
	shedRatio = 8

	paceInterval = 50 * time.Millisecond
	// The base delay is measured while the backlog is at most lightBacklog. It rises
	// by baseStep an interval at most, so that a failover hardly moves it.
	lightBacklog = calmBacklog / 8
	baseStep     = 250 * time.Microsecond
)

// demand is what connections ask of the backend.
type demand struct {
	held int // an estimate of the commands held back, with at most maxPipeline from each
	deep int // connections that are owed more than busyPipeline replies
}

// sample is what the server has seen in one interval.
type sample struct {
	elapsed                     time.Duration
	finished                    int
	delay                       time.Duration // the sum over the finished requests
	inFlight, held, nodeBacklog int
}

// pacer decides how much the server lets through.
type pacer struct {
	pacing bool
	// window is how many requests the server aims to have in flight at most.
	window int
	// pressure grows while the backlog stands, and falls while there is none.
	pressure time.Duration
	// refusals is how many more commands may be shed in this interval.
	refusals int

	rate        float64 // finished requests a second
	base        time.Duration
	lastBacklog int
}

func newPacer() pacer { return pacer{window: calmWindow} }

func (p *pacer) update(s sample) {
	crowded, shrinking := s.nodeBacklog > calmBacklog, s.nodeBacklog < p.lastBacklog-p.lastBacklog/32
	p.lastBacklog = s.nodeBacklog
	if !crowded {
		p.pressure = max(p.pressure-s.elapsed, 0)
		p.pacing = p.pacing && (s.held > 0 || s.inFlight >= p.window)
	}
	// A stall says nothing of how much the cluster can carry.
	if s.finished > 0 {
		p.learn(s, crowded, shrinking)
	}
	least := calmWindow
	if p.pacing {
		least = minWindow
	}
	// By Little's law, this many requests in flight take the target time.
	p.window = max(int(p.rate*p.target().Seconds()), least)
	if p.refusals = 0; p.pressure >= shedAfter {
		p.refusals = int(shedRatio * p.rate * paceInterval.Seconds())
	}
}

func (p *pacer) target() time.Duration { return targetDelay + 2*p.base }

func (p *pacer) learn(s sample, crowded, shrinking bool) {
	delay := s.delay / time.Duration(s.finished)
	if !p.pacing && s.nodeBacklog <= lightBacklog {
		p.base = min(delay, p.base+baseStep)
	}
	p.pacing = p.pacing || crowded && delay > p.target()
	if p.pacing && crowded && !shrinking {
		p.pressure = min(p.pressure+min(s.elapsed, 2*paceInterval), 2*shedAfter)
	}
	p.rate += (float64(s.finished)/s.elapsed.Seconds() - p.rate) / 4
}

// pacing is the pacer, its samples and its decisions.
type pacing struct {
	window, refusals atomic.Int64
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
		inFlight: inFlight, held: held, nodeBacklog: inFlight + held,
	})
	p.window.Store(int64(p.pacer.window))
	p.refusals.Store(int64(p.pacer.refusals))
}

// paced reports whether the session must wait for room in the window. A shallow one never
// does. One below its share among the deep may overdraw by a quarter.
func (s *session) paced() bool {
	if s.inFlight < busyPipeline {
		return false
	}
	load, window := &s.server.load, int(s.server.pacing.window.Load())
	all := int(load.inFlight.Load()) + s.worker.change.inFlight
	return all >= window && (s.inFlight*int(load.deep.Load()) >= window || all >= window+window/4)
}

// setDemand replaces the session's part of the server's demand.
func (s *session) setDemand(d demand) {
	change := &s.worker.change
	change.held += d.held - s.demand.held
	change.deep += d.deep - s.demand.deep
	s.demand = d
}

// tooLate reports whether a command that was held back for this long is refused.
func (s *session) tooLate(waited time.Duration) bool {
	refusals := &s.server.pacing.refusals
	late := waited > s.server.maxWait || waited > shedWait && s.demand.held > modestHeld && refusals.Load() > 0
	if late {
		refusals.Add(-1)
	}
	return late
}
