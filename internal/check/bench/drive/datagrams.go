//go:build linux

package drive

import (
	"bytes"
	"errors"
	"time"

	"github.com/regrid/regrid/internal/courier"
	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// readSlice is how long a turn may read packets before it sends again, or repeat calls before it reads again.
const readSlice = 500 * time.Microsecond

// datagrams is a worker's means of sending lone calls over UDP.
type datagrams struct {
	sockets *udpSockets
	timers  wheel[timer]
	// lookedAt is when the sockets were last found to have no more packets.
	lookedAt time.Duration
	// idle has the calls that are not in use. The last is likeliest to be in the cache.
	idle    []*courier.Call
	packet  [datagram.MaxSize]byte
	reply   datagram.Reply
	decoder resp.Decoder
}

func (d *datagrams) newCall() *courier.Call {
	last := len(d.idle) - 1
	if last < 0 {
		return new(courier.Call)
	}
	call := d.idle[last]
	d.idle = d.idle[:last]
	return call
}

func (d *datagrams) free(call *courier.Call) {
	call.Reset()
	d.idle = append(d.idle, call)
}

// posting is the part of a task's command that is about datagrams.
type posting struct {
	// byTCP says that no datagram can carry the command.
	byTCP bool
	// call is its last, which began at postedAt.
	call     *courier.Call
	postedAt time.Duration
	// failedAt is the address of the node that its next call should avoid.
	failedAt string
}

// timer is void once the task's has moved on.
type timer struct {
	task   *task
	number uint32
}

// byDatagram is false while preloading and reading back, which are not measured.
func (l *loop) byDatagram() bool { return l.datagrams != nil && l.phase.Stage == Load }

// post gives a task's command to its client's Clerk.
func (l *loop) post(t *task) {
	call := l.datagrams.newCall()
	l.fix(t)
	if call.Command = l.source.Append(call.Command, &t.op, t.id); len(call.Command) > datagram.MaxCommand {
		l.datagrams.free(call)
		l.fallBack(t)
		return
	}
	call.User, call.Slot, call.Avoid, call.Deadline = t, t.op.Slot, t.failedAt, t.due+l.timeout()-l.born+1
	if l.cfg.Impatience > 0 {
		call.Deadline = min(call.Deadline, l.age()+l.cfg.Impatience)
	}
	t.call, t.postedAt = call, l.now
	l.advance(t)
}

// advance does what is next for a task's call.
func (l *loop) advance(t *task) {
	c, d := t.client, l.datagrams
	t.timer++
	next, over, err := c.clerk.Advance(t.call, d.packet[:0], l.age())
	if over {
		l.endCall(t, err)
		return
	}
	d.timers.add(l.age()+next.Wait, timer{t, t.timer})
	if next.Packet == nil {
		return
	}
	if next.Repeat {
		t.second.Resent++
	}
	if errno := d.sockets.send(c.fd, next.Packet, next.To); errno != 0 { // It is lost, as it could be on the way.
		t.second.countError(failUnsent, errno.Error(), 1)
	}
}

// runTimers acts on those that were due before the sockets were last empty, so that no node is blamed for a reply that lies unread.
func (l *loop) runTimers() {
	for batch := range l.datagrams.timers.due(l.datagrams.lookedAt - l.born) {
		for _, due := range batch {
			if due.task.timer == due.number {
				l.advance(due.task)
			}
		}
	}
}

// endCall follows a call that is over.
func (l *loop) endCall(t *task, err error) {
	call := t.call
	defer l.datagrams.free(call)
	if t.client.clerk.Forget(call); call.InDoubt {
		t.mayHaveRun++
	}
	if call.Detoured {
		t.second.Detours++
	}
	switch t.failedAt = call.Node; {
	case errors.Is(err, courier.ErrNeedsTCP):
		l.fallBack(t)
	case err != nil:
		l.unanswered(t, call)
	case call.Shed:
		t.turnedAway, t.failedAt = true, call.Avoid
		t.second.countError(failShed, "the node has asked for fewer calls", 1)
		t.pauses = max(t.pauses, routing.ShedPauses)
		l.renewID(t)
		l.pause(t)
	default:
		t.mayHaveRun++
		l.takeAnswer(t, call.Encoded())
	}
}

// fallBack sends a task's command by TCP from now on, with the same id.
func (l *loop) fallBack(t *task) {
	t.byTCP = true
	t.second.FellBack++
	l.route(t)
}

// unanswered follows a call whose time is up.
func (l *loop) unanswered(t *task, call *courier.Call) {
	switch {
	case l.gaveUp(t):
	case l.cfg.Impatience > 0 && l.now >= t.postedAt+l.cfg.Impatience:
		t.second.countError(failImpatient, "no reply in time", 1)
		t.failedAt = call.Avoid
		l.post(t)
	default:
		l.attemptFailed(t, nil, failSilent, call.Node)
	}
}

func (l *loop) takeAnswer(t *task, body []byte) {
	reply, size, err := l.datagrams.decoder.Decode(body)
	switch {
	case err != nil || size == 0 || size != len(body):
		l.datagrams.decoder = resp.Decoder{}
		l.wrong(t, "a datagram holds no whole reply", string(body[:min(len(body), maxErrorText)]))
	case reply.Kind != resp.Error:
		l.answered(nil, t, reply)
	default:
		l.refused(t, nil, reply.Bytes)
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
			if call := c.clerk.Awaited(); call != nil {
				l.source.Prefetch(&call.User.(*task).op)
			}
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

func (l *loop) takePacket(c *client, packet []byte) {
	reply := &l.datagrams.reply
	if call := c.clerk.Receive(packet, reply, l.age()); call != nil {
		t := call.User.(*task)
		l.tallyReply(t, reply)
		l.advance(t)
	}
}

// tallyReply counts what a reply has cost a task, even if another decides its call.
func (l *loop) tallyReply(t *task, reply *datagram.Reply) {
	switch reply.Status {
	case datagram.Restamp:
		t.second.Restamped++
	case datagram.TooLong:
		t.second.Resent++
	case datagram.BadTicket, datagram.LoggedOut:
		t.second.countError(failTicket, "a node has refused the ticket", 1)
	case datagram.Answered:
		if len(reply.Body) > 0 && resp.Kind(reply.Body[0]) == resp.Error {
			l.tallyRefusal(t, reply.Body)
		}
	}
}

func (l *loop) tallyRefusal(t *task, body []byte) {
	if !t.call.Decided() {
		line := string(resp.Unmask(bytes.TrimSpace(body[1:])))
		t.turnedAway = true
		t.second.countError(routing.Prefix(line), line, 1)
	}
	if l.cfg.Impatience > 0 {
		l.timeReply(&attempt{sent: t.postedAt}, resp.Value{Kind: resp.Error})
	}
}
