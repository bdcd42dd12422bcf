//go:build linux

package drive

import (
	"errors"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/routing"
)

// maxDials bounds the connections that a worker is opening to one node before the run. Under load each client dials when it sees fit.
const maxDials = 8

// node is a server. It holds nothing that a client acts on.
type node struct {
	index int
	addr  string
	// unopened are the links that have yet to dial before the run.
	unopened fifo.Queue[*link]
	dials    int
}

// link is what one client knows of one node, and its connection there.
type link struct {
	loop   *loop
	client *client
	node   *node
	// conn is nil while there is none.
	conn    *conn
	dialing bool
	// down is set from a failure or a silence until the node next answers.
	down bool
	// backlog waits for a connection, or for room on it.
	backlog fifo.Queue[*task]
	watchdog
	patience routing.Patience
	detour   routing.Detour
	redial   routing.Redial
}

type dialed struct {
	link   *link
	socket *poll.Socket
	err    error
}

var errNoReply = errors.New("no reply within the timeout")

func (k *link) setDown(down bool) {
	if k.down != down {
		k.down, k.client.weightsHold = down, false
	}
}

func (k *link) lost() {
	k.setDown(true)
	k.detour.Lost()
}

// usable reports whether the node is up. If not, it keeps a connection or a ping on the way,
// whose answer will tell when the node is back.
func (k *link) usable() bool {
	switch l := k.loop; {
	case !k.down:
		return true
	case k.conn == nil && k.redial.Due(l.age()):
		l.dial(k)
	case k.conn != nil && k.owed() == 0:
		l.ask(k.conn, attempt{}, "PING")
	}
	return false
}

func (k *link) owed() int {
	if k.conn == nil {
		return 0
	}
	return k.conn.owed.Len()
}

// Detour implements routing.Member, as does Load.
func (k *link) Detour() *routing.Detour { return &k.detour }

func (k *link) Load() (open int, ready bool) {
	return k.owed() + k.backlog.Len(), k.usable() && k.conn != nil
}

// submit sends a task, or queues it.
func (l *loop) submit(k *link, t *task) {
	if k.backlog.Len() == 0 && l.hasRoom(k.conn) {
		l.send(k.conn, t)
		return
	}
	l.startWatchdog(k)
	k.backlog.Push(t)
	if k.conn == nil {
		l.dial(k)
	}
}

// drain sends what has been waiting for room, and gives up what has waited too long.
func (l *loop) drain(k *link) {
	for k.backlog.Len() > 0 {
		switch {
		case l.gaveUp(*k.backlog.Nth(0)):
			k.backlog.Pop()
		case l.hasRoom(k.conn):
			l.send(k.conn, k.backlog.Pop())
		default:
			return
		}
	}
}

// reroute finds other links for the tasks that wait for one that is down.
func (l *loop) reroute(k *link) {
	for range k.backlog.Len() {
		l.retry(k.backlog.Pop(), k)
	}
}

// noteWait learns from the oldest attempt on a connection, whose reply has come.
func (l *loop) noteWait(c *conn, size int) {
	a, k := c.owed.Nth(0), c.link
	k.patience.Waited(l.now-a.sent, l.now)
	if l.phase.Stage == Load && a.awaited() && k.client.routes.owns(k.node.index, a.task.op.Slot) {
		k.detour.Observe(l.now-a.sent, size, &k.client.medianWait)
	}
}

// broken handles a connection that failed.
func (l *loop) broken(c *conn, err error) {
	l.drop(c)
	c.link.lost()
	l.loseAll(c, c.link, failBroken, c.link.node.addr+": "+err.Error())
	l.reroute(c.link)
}

// loseAll fails the attempts of a connection that has been dropped.
func (l *loop) loseAll(c *conn, avoid *link, prefix, text string) {
	for _, t := range c.held {
		l.attemptFailed(t, avoid, prefix, text)
	}
	for c.owed.Len() > 0 {
		a := c.owed.Pop()
		if a.asks == forNews {
			c.link.client.nextAsk = l.now + routing.NewsAgain
		}
		l.lose(&a, avoid, prefix, text)
	}
}

func (l *loop) drop(c *conn) {
	c.dropped, c.link.conn = true, nil
	l.conns--
	c.socket.Close()
}

// hangUp closes a connection through no fault of its node, and opens the next.
func (l *loop) hangUp(c *conn) {
	l.drop(c)
	l.dial(c.link)
}

// openLinks starts the next of the connections that the clients have before the run, and reports whether any is still to come.
func (l *loop) openLinks() (more bool) {
	for _, n := range l.nodes {
		for n.unopened.Len() > 0 && n.dials < maxDials {
			l.dial(n.unopened.Pop())
		}
		more = more || n.dials > 0
	}
	return more
}

// dial starts to open a connection, unless that is under way.
func (l *loop) dial(k *link) {
	if k.dialing {
		return
	}
	k.dialing = true
	k.redial.Dialed(l.age())
	k.node.dials++
	go func() {
		socket, err := Dial(l.target, k.node.addr, l.cfg.QuickAcks)
		l.dialed <- dialed{k, socket, err}
		l.poller.Wake()
	}()
}

// adopt takes the result of a dial.
func (l *loop) adopt(d dialed) {
	k, c := d.link, newConn(d.link, d.socket)
	k.dialing = false
	k.node.dials--
	if d.err == nil {
		if d.err = l.poller.Add(c.socket, c); d.err != nil {
			c.socket.Close()
		}
	}
	if d.err != nil {
		l.dialError = d.err.Error()
		k.lost()
		l.reroute(k)
		for k.node.unopened.Len() > 0 { // Each would take as long to fail. They dial once they need to.
			k.node.unopened.Pop().lost()
		}
		return
	}
	k.conn = c
	l.conns++
	k.client.ids.rename()
	l.hear(k)
	l.drain(k)
}
