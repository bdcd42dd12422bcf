//go:build !race

package admission

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/fifo"
)

const (
	tick    = time.Millisecond
	maxWait = 450 * time.Millisecond
)

// model is a node in simulated time. It serves so many requests a second in order, and each then takes path more.
// It has one goroutine, so the race detector would only slow it.
type model struct {
	rate           int
	path, distance time.Duration
	// ownQueue puts a third of the queue on the node itself, which cannot see the rest.
	ownQueue bool
	// full says that its workers always have work. Otherwise they have none.
	full bool

	gate    *Gate
	workers [2]Worker
	random  *rand.Rand
	now     time.Duration
	crowds  []*crowd
	due     []*client
	queue   fifo.Queue[request]
	onPath  fifo.Queue[request]
	remind  bool

	swarms []*swarm
	// repeats are by when they are due, and refusals counts those of lone calls whose time is yet to be taken.
	repeats  map[time.Duration][]*loneCall
	refusals int
}

// crowd is clients that send rate commands a second in all, or that each keep depth of them unanswered.
type crowd struct {
	user               string
	conns, rate, depth int
	// allowed is the user's rate.
	allowed int
	plain   bool

	clients         []*client
	served, refused waits
	// yielded counts the visits after which one would have been read last.
	yielded int
}

type waits []time.Duration

func (w waits) p99() time.Duration {
	if len(w) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(w))[len(w)*99/100]
}

type client struct {
	Conn
	*crowd
	sent     fifo.Queue[time.Duration]
	finished []request
	due      bool
}

// request has a client or a packet.
type request struct {
	*client
	packet                 *packet
	sent, started, stepped time.Duration
}

func newModel(rate int) *model {
	m := &model{rate: rate, path: 2 * tick, random: rand.New(rand.NewPCG(1, 2)), repeats: map[time.Duration][]*loneCall{}}
	m.gate = New(m, maxWait, len(m.workers))
	m.workers = [2]Worker{m.gate.NewWorker(), m.gate.NewWorker()}
	return m
}

func (m *model) Distance() time.Duration { return m.distance }
func (m *model) Remind()                 { m.remind = true }

func (m *model) Busy() time.Duration {
	if m.full {
		return m.now
	}
	return 0
}

func (m *model) Wake(owners []any) {
	for _, c := range owners {
		m.schedule(c.(*client))
	}
}

func (m *model) schedule(c *client) {
	if !c.due {
		c.due, m.due = true, append(m.due, c)
	}
}

func (m *model) send(c *client) {
	c.sent.Push(m.now)
	m.schedule(c)
}

func (m *model) add(cr crowd) *crowd {
	for range cr.conns {
		c, w := &client{crowd: &cr}, &m.workers[0]
		w.Begin(&c.Conn, m.now, Input{})
		w.Become(cmp.Or(cr.user, "default"), cr.allowed)
		cr.clients = append(cr.clients, c)
		for range cr.depth {
			m.send(c)
		}
	}
	m.crowds = append(m.crowds, &cr)
	return &cr
}

// run leaves in each crowd what became of its commands meanwhile.
func (m *model) run(during time.Duration) {
	for _, cr := range m.crowds {
		cr.served, cr.refused, cr.yielded = nil, nil, 0
	}
	for _, s := range m.swarms {
		s.swarmTally = swarmTally{}
	}
	for end := m.now + during; m.now < end; m.now += tick {
		for _, cr := range m.crowds {
			for range cr.rate / int(time.Second/tick) {
				m.send(cr.clients[m.random.IntN(cr.conns)])
			}
		}
		m.sendLone()
		m.step()
		if len(m.swarms) > 0 {
			m.releaseLone()
		}
		due := m.due
		m.due = nil
		for _, c := range due {
			m.visit(&m.workers[m.random.IntN(2)], c)
		}
		if m.remind && m.now%Interval == 0 {
			m.remind = false
			m.workers[0].Report(m.now)
			m.workers[1].Report(m.now)
		}
	}
}

func (m *model) step() {
	steps := m.rate / int(time.Second/tick)
	refusing := min(m.refusals/refusalsInAnAnswer, steps)
	m.refusals -= refusing * refusalsInAnAnswer
	for range min(steps-refusing, m.queue.Len()) {
		r := m.queue.Pop()
		r.stepped = m.now
		m.onPath.Push(r)
	}
	for m.onPath.Len() > 0 && m.onPath.Nth(0).stepped+m.path+m.distance <= m.now {
		r := m.onPath.Pop()
		if r.packet != nil {
			m.answer(r)
			continue
		}
		r.finished = append(r.finished, r)
		m.schedule(r.client)
	}
}

func (m *model) visit(w *Worker, c *client) {
	c.due = false
	w.Begin(&c.Conn, m.now, Input{})
	for _, r := range c.finished {
		var queued time.Duration
		if m.ownQueue {
			queued = (r.stepped - r.started) / 3
		}
		w.Finish(c.User(), Overhead, m.now-r.started, queued)
		c.served = append(c.served, m.now-r.sent)
	}
	w.MayReport()
	replies := len(c.finished)
	for c.finished = c.finished[:0]; c.sent.Len() > 0; c.sent.Pop() {
		sent := *c.sent.Nth(0)
		verdict := w.Admit(Command{HeldBack: m.now - sent, Retried: !c.plain, Following: c.sent.Len() - 1})
		if verdict == Wait {
			break
		}
		if verdict == Run {
			w.Start(Overhead)
			m.queue.Push(request{client: c, sent: sent, started: m.now})
		} else {
			c.refused, replies = append(c.refused, m.now-sent), replies+1
		}
	}
	if w.End(c.sent.Len()*Overhead, c) {
		c.yielded++
	}
	w.MayReport()
	for range min(replies, c.depth) {
		m.send(c)
	}
}

// stall serves nothing for a while.
func (m *model) stall(during time.Duration) {
	rate := m.rate
	m.rate = 0
	m.run(during)
	m.rate = rate
}
