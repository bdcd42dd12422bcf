//go:build !race

package admission

import "time"

// This file adds clients that send datagrams to the model. It follows routing.Sender's rules for hints, and its quickest repeats.

const (
	hintLasts, firstRepeat = time.Second, 10 * time.Millisecond
	// refusalsInAnAnswer is how many take as much of the node's time.
	refusalsInAnAnswer = 3
)

// swarm is small clients that make rate calls a second in all, or that each keep one open.
type swarm struct {
	name          string
	clients, rate int
	// A deaf one ignores hints, and a hasty one repeats each call that is unanswered, at doubling gaps, for 150 ms.
	closed, deaf, hasty bool

	firstClient int
	user        *User
	hints       []hint
	swarmTally
}

type swarmTally struct {
	served                            waits
	unsent, refused, dropped, repeats int
}

type hint struct {
	shed  uint8
	until time.Duration
}

type loneCall struct {
	*swarm
	client int
	sent   time.Duration
	over   bool
}

func (c *loneCall) from() uint32 { return uint32(c.firstClient + c.client) }

// packet is an attempt. It is a repeat if it is read after its call was sent.
type packet struct {
	*loneCall
	started time.Duration
}

func (m *model) addSwarm(s swarm) *swarm {
	s.user, s.hints = m.gate.User(s.name, 0, m.now), make([]hint, s.clients)
	for _, other := range m.swarms {
		s.firstClient += other.clients
	}
	m.swarms = append(m.swarms, &s)
	for client := range s.clients {
		if s.closed {
			m.call(&s, client)
		}
	}
	return &s
}

func (m *model) loneWorker() *Worker {
	w := &m.workers[m.random.IntN(2)]
	w.BeginLone(m.now)
	return w
}

func (m *model) call(s *swarm, client int) {
	var shed uint8
	if h := s.hints[client]; m.now < h.until && !s.deaf {
		shed = h.shed
	}
	if m.random.IntN(256) < int(shed) {
		s.unsent++
		return
	}
	m.arrive(&loneCall{swarm: s, client: client, sent: m.now}, shed)
}

func (m *model) arrive(c *loneCall, shed uint8) {
	w, p := m.loneWorker(), &packet{loneCall: c, started: m.now}
	if c.hasty && m.now-c.sent < prompt {
		next := m.now + m.now - c.sent + firstRepeat
		m.repeats[next] = append(m.repeats[next], c)
	}
	switch {
	case w.IsHasty(c.user, m.now-c.sent, 0):
	case w.AdmitLone(c.user, Lone{Shed: shed, From: c.from()}) != Run:
		m.refuse(p)
	case !w.HoldLone(c.user, p, Overhead):
		m.queue.Push(request{packet: p, started: m.now})
	}
	w.MayReport()
}

func (m *model) refuse(p *packet) {
	p.refused++
	m.refusals++
	m.tell(p)
}

func (m *model) tell(p *packet) {
	m.workers[0].BeginLone(m.now)
	p.hints[p.client], p.over = hint{m.workers[0].ShedFor(p.user, p.from()), m.now + hintLasts}, true
}

func (m *model) answer(r request) {
	w, p := m.loneWorker(), r.packet
	w.FinishLone(p.user, Overhead, m.now-r.started, r.stepped-r.started)
	if !p.over {
		p.served = append(p.served, m.now-p.sent)
	}
	if m.tell(p); p.closed {
		m.call(p.swarm, p.client)
	}
	w.MayReport()
}

func (m *model) sendLone() {
	for _, s := range m.swarms {
		for range s.rate / int(time.Second/tick) {
			m.call(s, m.random.IntN(s.clients))
		}
	}
	for _, c := range m.repeats[m.now] {
		if !c.over {
			c.repeats++
			m.arrive(c, 0)
		}
	}
	delete(m.repeats, m.now)
}

func (m *model) releaseLone() {
	w := m.loneWorker()
	var room [1]Released
	for len(w.ReleaseLone(room[:])) > 0 {
		switch p := room[0].Call.(*packet); room[0].Verdict {
		case Run:
			m.queue.Push(request{packet: p, started: m.now})
		case Drop:
			p.dropped++
		default:
			m.refuse(p)
		}
	}
	w.MayReport()
}
