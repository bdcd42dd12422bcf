//go:build linux

package drive

import (
	"context"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/memory"
)

const (
	// readSlice is how long a turn may read packets before it sends again.
	readSlice = 500 * time.Microsecond
	// mostRestamps bounds the repeats of one command that follow a new stamp at once. Later ones wait for their timer.
	mostRestamps = 3
	noNode       = -1
)

// datagrams is a worker's means of sending lone calls over UDP.
type datagrams struct {
	sockets *udpSockets
	timers  wheel[timer]
	// lookedAt is when the sockets were last found to have no more packets.
	lookedAt        time.Duration
	command, packet []byte
	decoder         resp.Decoder
}

// mailbox is one client's socket for all nodes, with its ticket and what its replies have told it.
type mailbox struct {
	fd      int
	ticket  *datagram.Ticket
	sender  routing.Sender
	peers   []peer
	heardAt time.Duration
	// sinceOutdated counts the replies since hints have outgrown the table.
	sinceOutdated int
	// flights are the attempts of its open calls. They lie in flightBuf, unless they have outgrown that.
	flights   []flight
	flightBuf [2]flight
}

// flight is an attempt by datagram, or with no task a probe.
type flight struct {
	task *task
	// node is a place in the table of these routes.
	routes *routes
	node   int
	sent   time.Duration
	nonce  datagram.Nonce
	// unstamped says that the node will run no copy of it.
	unstamped bool
	// overdue says that its wait is over.
	overdue bool
}

// posting is the part of a task's command that is about datagrams.
type posting struct {
	// byTCP says that no datagram can carry the command.
	byTCP bool
	// size is that of its packets, if the usual one has too little room for the reply.
	size                 int
	unanswered, restamps int
	// latest is its last attempt. Impatient clients count from triedAt.
	latest  flight
	triedAt time.Duration
	// triedFirst is the node to which it went then.
	triedFirst int
}

// timer is void once the task's has moved on.
type timer struct {
	task   *task
	number uint32
}

// openMailboxes gives each client its socket and its ticket.
func (l *loop) openMailboxes() error {
	addr := l.cfg.Routes.Nodes[l.cfg.Routes.Runs[l.worker%len(l.cfg.Routes.Runs)].Nodes[0]].Addr
	tickets, err := fetchTickets(context.Background(), l.target, addr, len(l.clients))
	if err != nil {
		return err
	}
	for i, c := range l.clients {
		c.ticket, c.flights = tickets[i], c.flightBuf[:0]
		c.setTable(c.routes)
		if c.fd, err = l.datagrams.sockets.open(); err != nil {
			return err
		}
	}
	// Each call is another client's, so with small pages it would miss the TLB several times.
	new(memory.Joiner).Join(func(join func()) bool {
		join()
		return true
	})
	return nil
}

// byDatagram is false while preloading and reading back, which are not measured.
func (l *loop) byDatagram() bool { return l.datagrams != nil && l.phase.Stage == Load }

// post starts a task's attempt, unless its client holds it back.
func (l *loop) post(t *task) {
	sender, avoid := &t.client.sender, noNode
	if t.retried && t.latest.routes == t.client.routes {
		avoid = t.latest.node
	}
	node := l.pick(t.client, t.op.Slot, avoid)
	if node == noNode {
		l.pause(t)
		return
	}
	if sender.Sheds(node, l.now) {
		t.turnedAway = true
		t.second.countError(failShed, "the node has asked for fewer calls", 1)
		t.pauses = max(t.pauses, routing.ShedPauses)
		l.pause(t)
		return
	}
	if avoid == noNode {
		node = l.detour(t, node)
	}
	t.triedAt, t.triedFirst = l.now, node
	l.postTo(t, node, sender.Note(node, l.now))
}

// postTo sends one packet, and sets the task's timer.
func (l *loop) postTo(t *task, node int, note datagram.Note) {
	c, d := t.client, l.datagrams
	l.fix(t)
	if d.command = l.source.Append(d.command[:0], &t.op, t.id); len(d.command) > datagram.MaxCommand {
		l.fallBack(t)
		return
	}
	stamp := c.sender.Stamp(node, l.now)
	t.latest = flight{task: t, routes: c.routes, node: node, sent: l.now, unstamped: stamp.Run == 0}
	d.packet, t.latest.nonce = c.ticket.AppendRequest(d.packet[:0], stamp, note, d.command, max(t.size, datagram.UsualSize))
	c.flights = append(c.flights, t.latest)
	t.mayHaveRun++
	if errno := sendPacket(c.fd, d.packet, &c.routes.addresses[node]); errno != 0 { // It is lost, as it could be on the way.
		t.second.countError(failUnsent, errno.Error(), 1)
	}
	l.setTimer(t)
}

func (l *loop) setTimer(t *task) {
	wait := t.client.sender.Wait(t.unanswered)
	if l.cfg.Impatience > 0 {
		wait = min(wait, t.triedAt+l.cfg.Impatience-l.now)
	}
	t.timer++
	l.datagrams.timers.add(l.age()+wait, timer{t, t.timer})
}

// land stops awaiting a task's attempts. A reply that still comes is then no one's.
func (t *task) land() {
	t.timer++
	t.client.flights = slices.DeleteFunc(t.client.flights, func(f flight) bool { return f.task == t })
}

// fallBack sends a task's command by TCP from now on, with the same id.
func (l *loop) fallBack(t *task) {
	t.land()
	t.byTCP = true
	t.second.FellBack++
	l.route(t)
}

// runTimers acts on those that were due before the sockets were last empty, so that no node is blamed for a reply that lies unread.
func (l *loop) runTimers() {
	for due := range l.datagrams.timers.due(l.datagrams.lookedAt - l.born) {
		if due.task.timer == due.number {
			l.overdue(due.task)
		}
	}
}

// overdue is for a task whose attempts have had no reply in time.
func (l *loop) overdue(t *task) {
	l.noteUnanswered(t)
	switch {
	case l.expired(t):
		t.land()
		l.gaveUp(t)
	case l.cfg.Impatience > 0 && l.now >= t.triedAt+l.cfg.Impatience:
		t.land()
		t.second.countError(failImpatient, "no reply in time", 1)
		t.unanswered = 0
		l.post(t)
	default:
		l.repeat(t)
	}
}

// repeat sends another attempt beside those, if the client's budget allows.
func (l *loop) repeat(t *task) {
	c, avoid := t.client, noNode
	if t.latest.routes == c.routes {
		avoid = t.latest.node
	}
	if node := l.pick(c, t.op.Slot, avoid); node != noNode && c.budget.SpendHedge(l.age()) {
		t.second.Resent++
		l.postTo(t, node, c.sender.RepeatNote(t.triedFirst, l.now-t.triedAt))
	} else {
		l.setTimer(t)
	}
}

// readPackets handles those that have come, for readSlice at most. It reports whether it has left any.
func (l *loop) readPackets() (more bool) {
	d := l.datagrams
	for began := Now(); ; {
		look := Now()
		ready := d.sockets.ready()
		var packets [mostReady][]byte
		for i, event := range ready { // Each client's memory arrives while the kernel reads.
			c := l.clients[event.Pad]
			prefetch.Value(c)
			packets[i] = d.sockets.receive(i)
			l.prefetchReply(c)
		}
		l.now = Now()
		l.unread = l.now - d.lookedAt
		for i, event := range ready {
			l.takePacket(l.clients[event.Pad], packets[i])
		}
		if len(ready) < mostReady {
			d.lookedAt = look
			return false
		}
		if l.now-began >= readSlice {
			return true
		}
	}
}

// prefetchReply asks for what a client's next reply will need.
func (l *loop) prefetchReply(c *client) {
	c.prefetchCall()
	if len(c.flights) > 0 && c.flights[0].task != nil {
		l.source.Prefetch(&c.flights[0].task.op)
	}
}

func (l *loop) takePacket(c *client, packet []byte) {
	nonce, ok := datagram.ReplyTo(packet)
	at := slices.IndexFunc(c.flights, func(f flight) bool { return f.nonce == nonce })
	var reply datagram.Reply
	if !ok || at < 0 || !c.ticket.OpenReply(packet, &reply) {
		return
	}
	f := c.flights[at]
	if reply.Status == datagram.BadTicket { // That proves nothing, so the attempt is still awaited.
		if f.task != nil {
			f.task.second.countError(failTicket, "a node could not open the ticket", 1)
		}
		return
	}
	c.flights = slices.Delete(c.flights, at, at+1)
	if f.routes == c.routes {
		l.heard(c, &f, &reply)
	}
	if f.task != nil {
		l.takeReply(&f, &reply)
	}
}

func (l *loop) takeReply(f *flight, reply *datagram.Reply) {
	switch t := f.task; reply.Status {
	case datagram.Answered:
		l.takeAnswer(f, reply.Body)
	case datagram.Restamp:
		if f.unstamped {
			t.mayHaveRun--
		}
		if t.restamps++; t.restamps <= mostRestamps && f.routes == t.client.routes {
			t.second.Restamped++
			l.postTo(t, f.node, t.client.sender.Note(f.node, l.now))
		}
	case datagram.TooLong:
		if t.size = reply.Needs; t.size > datagram.MaxSize {
			l.fallBack(t)
			return
		}
		t.land()
		t.second.Resent++
		l.post(t)
	case datagram.NeedsTCP:
		t.mayHaveRun--
		l.fallBack(t)
	default:
		t.land()
		t.second.countError(failTicket, "the ticket's password is no longer valid", 1)
		l.fail(t)
	}
}

// takeAnswer handles a command's reply.
func (l *loop) takeAnswer(f *flight, body []byte) {
	t := f.task
	reply, size, err := l.datagrams.decoder.Decode(body)
	switch {
	case err != nil || size == 0 || size != len(body):
		l.datagrams.decoder = resp.Decoder{}
		t.land()
		l.wrong(t, "a datagram holds no whole reply", string(body[:min(len(body), maxErrorText)]))
	case reply.Kind != resp.Error:
		t.land()
		l.answered(nil, t, reply)
	default:
		l.takeRefusal(f, reply)
	}
}

func (l *loop) takeRefusal(f *flight, reply resp.Value) {
	t, line := f.task, string(resp.Unmask(reply.Bytes))
	if l.cfg.Impatience > 0 {
		l.timeReply(&attempt{sent: f.sent}, reply)
	}
	if !routing.RefusalOf(line).Decides() && slices.ContainsFunc(t.client.flights, func(other flight) bool { return other.task == t && other.sent < f.sent }) {
		// An earlier attempt may yet be answered, and the timer still runs.
		t.turnedAway = true
		t.second.countError(routing.Prefix(line), line, 1)
		return
	}
	t.land()
	t.latest = *f
	l.refused(t, nil, reply.Bytes)
}
