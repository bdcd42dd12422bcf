package front

import (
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
	// backlogUnit is the step in which loops report their backlogs to the server.
	backlogUnit = 64
)

// demand is what connections ask of the backend.
type demand struct {
	held int // an estimate of the commands held back, with at most maxPipeline from each
	deep int // connections that are owed more than busyPipeline replies
}

// sample is what a loop has seen in one interval.
type sample struct {
	elapsed                     time.Duration
	finished                    int
	delay                       time.Duration // the sum over the finished requests
	inFlight, held, nodeBacklog int
}

// pacer decides how much one loop lets through.
type pacer struct {
	loops  int // among which the node's windows are divided
	pacing bool
	// window is how many requests the loop aims to have in flight at most.
	window int
	// pressure grows while the backlog stands, and falls while there is none.
	pressure time.Duration
	// refusals is how many more commands may be shed in this interval.
	refusals int

	rate        float64 // finished requests a second
	base        time.Duration
	lastBacklog int
}

func newPacer(loops int) pacer { return pacer{loops: loops, window: calmWindow / loops} }

// holds reports whether a connection that has own of all requests in flight must wait.
// A shallow one never does. One below its share among the deep may overdraw by a quarter.
func (p *pacer) holds(own, all, deep int) bool {
	return all >= p.window && own >= busyPipeline && (own*deep >= p.window || all >= p.window+p.window/4)
}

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
	p.window = max(int(p.rate*p.target().Seconds()), least/p.loops)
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

// gauge is a loop's means of taking samples. It reads counters that are kept
// anyway, so a request costs it nothing.
type gauge struct {
	demand
	reported int // the loop's part of Server.backlog
	// These are as of the last sample.
	at       time.Duration
	finished uint64
	delay    time.Duration
}

// pace ends each batch.
func (l *loop) pace() {
	g, c := &l.gauge, &l.counters
	if backlog := (l.inFlight.used + g.held) / backlogUnit * backlogUnit; backlog != g.reported {
		l.server.backlog.Add(int64(backlog - g.reported))
		g.reported = backlog
	}
	if l.now-g.at < paceInterval {
		return
	}
	finished, delay := c.reads.Count+c.writes.Count, c.reads.Sum+c.writes.Sum
	l.pacer.update(sample{
		elapsed: l.now - g.at, finished: int(finished - g.finished), delay: delay - g.delay,
		inFlight: l.inFlight.used, held: g.held, nodeBacklog: int(l.server.backlog.Load()),
	})
	g.at, g.finished, g.delay = l.now, finished, delay
}

// setDemand replaces the session's part of its loop's demand.
func (s *session) setDemand(d demand) {
	total := &s.loop.gauge.demand
	total.held += d.held - s.demand.held
	total.deep += d.deep - s.demand.deep
	s.demand = d
}

// tooLate reports whether a command that was held back for this long is refused.
func (s *session) tooLate(waited time.Duration) bool {
	p := &s.loop.pacer
	late := waited > s.loop.server.maxWait || waited > shedWait && s.demand.held > modestHeld && p.refusals > 0
	if late {
		p.refusals--
	}
	return late
}
