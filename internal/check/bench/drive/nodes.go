//go:build linux

package drive

import (
	"errors"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/routing"
)

const (
	// maxDials bounds the connections that a worker is opening to one node.
	maxDials = 8
	// redialRate bounds the connections a second that all workers together open
	// to a node under load, so that one which returns is not stampeded.
	redialRate = 4000
	// mostStandIns bounds the nodes that stand in for members that cannot be reached.
	mostStandIns = 4
	// probeGap is the wait between attempts to reach a node that is down.
	probeGap = 100 * time.Millisecond
)

type health uint8

const (
	// down lasts until a new connection is answered.
	down health = iota
	// silent lasts until any byte arrives.
	silent
	up
)

// node is a server, with this worker's connections to it.
type node struct {
	loop   *loop
	addr   string
	health health
	// evacuated says that it has been sent nothing since its attempts were given up. That spares a look at every connection.
	evacuated bool
	// wasUp is as of the last weighing.
	wasUp bool
	// free is the connections with room; filling is the one whose batch is open.
	free    fifo.Queue[*conn]
	filling *conn
	backlog fifo.Queue[*task]
	// owed counts the replies to come, and heard is when the wait for one began.
	owed     int
	heard    time.Duration
	patience routing.Patience
	detour   routing.Detour

	want, open, dials int
	nextDial          time.Duration
	refused           bool
}

type dialed struct {
	node   *node
	socket *poll.Socket
	err    error
}

var errNoReply = errors.New("no reply within the timeout")

// choose returns the node for a task, or nil if it must wait. It goes beyond the
// slot's members only if it can reach none: other nodes would each have to find
// the owner and open links, and the members may be silent from just such load.
func (l *loop) choose(t *task) *node {
	var busy *node
	reached := false
	for rank, n := range l.routes.choicesOf(t.op.Slot) {
		reached = reached || n.health != down
		if n.health == up && n != t.avoid && (rank == 0 && l.takes(n) || l.connFor(n) != nil) {
			return n
		}
		busy = lessBusy(t, busy, n)
	}
	if reached || l.cfg.Sharded {
		return busy
	}
	if l.cfg.ToOwner {
		return l.chooseAny(t, l.standIns)
	}
	return l.chooseAny(t, l.nodes)
}

// takes reports whether a task may go to a node. One that is still being reconnected gets only what it has room for.
func (l *loop) takes(n *node) bool { return n.open == n.want || l.connFor(n) != nil }

// listStandIns keeps to a few, so that neither a choice nor the calls on a slot's members grow with the cluster.
func (l *loop) listStandIns() {
	l.standIns = l.standIns[:0]
	for i := 0; i < len(l.nodes) && len(l.standIns) < mostStandIns; i++ {
		if n := l.nodes[(l.firstStandIn+i)%len(l.nodes)]; n.health == up {
			l.standIns = append(l.standIns, n)
		}
	}
}

// chooseAny lets the nodes take turns, and returns nil if none is up.
func (l *loop) chooseAny(t *task, nodes []*node) (busy *node) {
	for range nodes {
		l.turn = (l.turn + 1) % len(nodes)
		n := nodes[l.turn]
		if n.health == up && n != t.avoid && l.connFor(n) != nil {
			return n
		}
		busy = lessBusy(t, busy, n)
	}
	return busy
}

// lessBusy returns the better node to queue at. The best so far may be nil.
func lessBusy(t *task, best, n *node) *node {
	if n.health == up && (best == nil || best == t.avoid || n != t.avoid && n.backlog.Len() < best.backlog.Len()) {
		return n
	}
	return best
}

// connFor returns a connection with room, or nil. It returns the same one until
// that is full or flushed, so that a batch is one write.
func (l *loop) connFor(n *node) *conn {
	for n.filling == nil || !l.hasRoom(n.filling) {
		if n.free.Len() == 0 {
			return nil
		}
		n.filling = n.free.Pop()
		n.filling.free = false
		n.prefetchNext()
	}
	return n.filling
}

// prefetchNext starts to load the third connection in line, and what the first, which has arrived by now, points to.
func (n *node) prefetchNext() {
	if n.free.Len() > 2 {
		next := *n.free.Nth(0)
		prefetch.Value(*n.free.Nth(2))
		prefetch.Value(next.socket)
		prefetch.Value(next.owed.Nth(0))
	}
}

func (l *loop) hear(n *node) {
	n.patience.Heard(l.now-n.heard, l.now)
	n.heard = l.now
	if n.health == silent {
		n.health = up
	}
}

// noteWait learns from the oldest attempt on a connection, whose reply has come.
func (l *loop) noteWait(c *conn) {
	if c.owed.Len() == 0 {
		return
	}
	a, n := c.owed.Nth(0), c.node
	n.patience.Waited(l.now-a.sent, l.now)
	if l.phase.Stage == Load && a.awaited() && l.routes.owns(n, a.task.op.Slot) {
		n.detour.Observe(l.now-a.sent, &l.medianWait)
	}
}

// broken handles a connection that failed. The first one stands for all of its
// node's, because a dying process takes a long time to close thousands.
func (l *loop) broken(c *conn, err error) {
	n := c.node
	l.drop(c)
	if n.health != down {
		n.health = down
		n.detour.Lost()
		l.evacuate(n, failBroken)
	}
	l.loseAll(c, failBroken, n.addr+": "+err.Error())
}

// loseAll fails the attempts of a connection that has been dropped.
func (l *loop) loseAll(c *conn, prefix, text string) {
	for _, t := range c.held {
		l.attemptFailed(t, c.node, prefix, text)
	}
	for c.node.owed -= c.owed.Len(); c.owed.Len() > 0; {
		a := c.owed.Pop()
		l.lose(&a, c.node, prefix, text)
	}
}

func (l *loop) drop(c *conn) {
	c.dropped = true
	c.node.open--
	l.conns[c.index], l.vacant = nil, append(l.vacant, c.index)
	c.socket.Close()
}

// replenish starts to open the connections that a node lacks.
func (l *loop) replenish(n *node) {
	for n.nextDial <= l.now {
		switch {
		case n.health == down && n.dials == 0:
			n.nextDial = l.now + probeGap
		case n.health != up || n.dials == maxDials || n.open+n.dials >= n.want:
			return
		case l.phase.Stage != Connect && l.cfg.ConnUses == 0 && !l.cfg.HangUp:
			n.nextDial = max(n.nextDial, l.now-time.Millisecond) + time.Second*time.Duration(l.cfg.Workers)/redialRate
		}
		n.dials++
		go func() {
			socket, err := Dial(l.target, n.addr, l.cfg.QuickAcks)
			l.dialed <- dialed{n, socket, err}
			l.poller.Wake()
		}()
	}
}

// adopt takes the result of a dial.
func (l *loop) adopt(d dialed) {
	n, c := d.node, newConn(l, d.node, d.socket)
	n.dials--
	if d.err == nil {
		d.err = l.enlist(c)
	}
	n.refused = d.err != nil
	if n.refused {
		l.dialError, n.nextDial = d.err.Error(), l.now+probeGap
		return
	}
	if n.health == down {
		n.health, n.heard, n.nextDial = up, l.now, l.now
	}
	if n.open > n.want {
		l.drop(c)
	}
	l.offer(c)
}

func (l *loop) enlist(c *conn) error {
	if err := l.poller.Add(c.socket, c); err != nil {
		c.socket.Close()
		return err
	}
	if last := len(l.vacant) - 1; last >= 0 {
		c.index, l.vacant = l.vacant[last], l.vacant[:last]
	} else {
		c.index, l.conns = len(l.conns), append(l.conns, nil)
	}
	l.conns[c.index] = c
	c.node.open++
	return nil
}
