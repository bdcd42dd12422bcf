package courier

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

// mostAttempts bounds the packets of one Exchange.
const mostAttempts = 8

// A call takes TCP once mostLosses of its Exchanges have been lost, as then do all for its owner during lastPause.
const mostLosses = 4

// shedReply stands in for the refusal that a node has asked to be spared.
const shedReply = "-TRYAGAIN the node is overloaded, so the command was not sent\r\n"

// The failures of an Exchange, besides the errors of contexts.
var (
	// ErrNeedsTCP says to make the call over a connection, with the same id.
	ErrNeedsTCP = errors.New("no datagram can carry the call")
	ErrSilent   = errors.New("no answer")
	// ErrNoNode says that the slot's nodes answer neither datagrams nor connections at their advertised addresses.
	ErrNoNode = errors.New("no node answers")
)

// Call is one command, and what has become of it. Calls are pooled, and so allocate nothing.
type Call struct {
	// Command is in RESP: a read, or a write with an id. It has room for datagram.MaxCommand bytes.
	Command []byte
	Slot    uint16
	Shape   Shape
	// Avoid is the address of a node that has just failed the call, or empty.
	Avoid string
	// Deadline, unless zero, counts from Config.Born. No attempt is sent or awaited after it.
	Deadline time.Duration
	// Losses is zero at first, and then what the call's last Exchange has left there.
	Losses int

	// Node is the address that has given the reply, or that was last tried.
	Node string
	// InDoubt says that some attempt, besides one whose reply is returned, may have run or may yet.
	InDoubt bool
	// Shed says that it was held back, and that its refusal is the Courier's own.
	Shed bool

	progress
	*room
}

// progress is that of one Exchange. The Courier's mu guards it.
type progress struct {
	attempts [mostAttempts]attempt
	sent     int
	// size is what requests are padded to.
	size int
	// nextAt is when another attempt may go, and giveUpAt when none is awaited any longer.
	nextAt, giveUpAt time.Duration
	// unanswered counts the attempts whose wait is over.
	unanswered int
	// owed is set if the next attempt is no hedge, and so is free: a reply or the kernel has asked for it.
	owed bool
	// again, if set, is the peer that has asked for it.
	again *peer
	// answer is the attempt whose reply is in the room. It ends the call if decided is set, and else is kept for want of a better.
	answer   *attempt
	decided  bool
	needsTCP bool
}

// room is what a Call keeps from one use to the next.
type room struct {
	wake    chan struct{}
	timer   *time.Timer
	decoder resp.Decoder
	reply   []byte

	commandBytes, packetBytes, replyBytes [datagram.MaxSize]byte
}

// attempt is one packet. A probe has no call.
type attempt struct {
	call   *Call
	peer   *peer
	ticket *datagram.Ticket
	nonce  datagram.Nonce
	note   datagram.Note
	sentAt time.Duration
	// awaited is set while it is in flight, and overdue once its wait is over.
	awaited, overdue bool
	// harmless is set once a sealed reply has shown that it did not run.
	harmless bool
	// suspect is set once something that proves nothing has said that it will get no reply.
	suspect bool
	toOwner bool
}

var calls = sync.Pool{New: func() any {
	r := &room{wake: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)}
	r.timer.Stop()
	return &Call{room: r}
}}

// NewCall returns an empty one, for one Exchange.
func NewCall() *Call {
	call := calls.Get().(*Call)
	call.Command = call.commandBytes[:0]
	return call
}

// Free ends the life of the call and of its reply.
func (call *Call) Free() {
	*call = Call{room: call.room}
	calls.Put(call)
}

// Takes reports whether a call is worth an Exchange. It takes no lock.
func (c *Courier) Takes(slot uint16) bool {
	v := c.view.Load()
	if v == nil {
		return false
	}
	until := v.ownerOf(slot).tcpUntil.Load()
	return until == 0 || until < int64(c.now())
}

// Exchange sends a call that the Courier Takes, and sends it to other nodes too while it is unanswered, for about a second.
// A reply that is an error says of its own attempt what it would over TCP. Whatever the outcome, the caller must heed call.InDoubt.
func (c *Courier) Exchange(ctx context.Context, call *Call) (resp.Value, error) {
	if call.size = c.sizes.expected(call.Shape); call.size > datagram.MaxSize || len(call.Command) > datagram.MaxCommand {
		return resp.Value{}, ErrNeedsTCP
	}
	if err := c.carry(ctx, call); err != nil {
		return resp.Value{}, err
	}
	reply, size, err := call.decoder.Decode(call.reply)
	if err != nil || size != len(call.reply) || size == 0 {
		call.decoder, call.InDoubt = resp.Decoder{}, true
		return resp.Value{}, errors.New("a malformed reply")
	}
	return reply, nil
}

// Encoded returns the very bytes of the reply that Exchange has returned.
func (call *Call) Encoded() []byte { return call.reply }

// step is what a call does next, outside the lock.
type step struct {
	send letter
	// It then waits until something wakes it, for so long at most, and for a change of the peers if that is set.
	wait    time.Duration
	changed <-chan struct{}
}

func (c *Courier) carry(ctx context.Context, call *Call) error {
	for {
		c.mu.Lock()
		next, over, err := c.advance(ctx, call, c.now())
		if over {
			c.forget(call)
		}
		c.mu.Unlock()
		if over {
			call.timer.Stop()
			return err
		}
		if next.send.packet != nil {
			c.post(next.send)
		}
		call.timer.Reset(next.wait)
		select {
		case <-call.wake:
		case <-call.timer.C:
		case <-next.changed:
		case <-ctx.Done():
		}
	}
}

// advance needs mu, as does the rest of this file.
func (c *Courier) advance(ctx context.Context, call *Call, now time.Duration) (next step, over bool, err error) {
	if call.giveUpAt == 0 {
		c.allowTime(call, now)
	}
	switch {
	case call.decided:
		return next, true, nil
	case ctx.Err() != nil:
		return next, true, ctx.Err()
	case c.life.Err() != nil:
		return next, true, context.Cause(c.life)
	case call.needsTCP:
		return next, true, ErrNeedsTCP
	case now >= call.nextAt:
		c.noteOverdue(call, now)
	}
	switch {
	case now >= call.giveUpAt:
		if c.isLost(call, now) {
			call.Losses++
		}
		return call.giveUp(ErrSilent)
	case call.sent == mostAttempts:
		return step{wait: call.giveUpAt - now}, false, nil
	case now < call.nextAt:
		return step{wait: min(call.nextAt, call.giveUpAt) - now}, false, nil
	default:
		return c.sendNext(call, now)
	}
}

// allowTime gives a call as long as a working node may take.
func (c *Courier) allowTime(call *Call, now time.Duration) {
	call.giveUpAt = now + max(routing.LongestPatience, 2*c.config.Silence)
	if call.Deadline != 0 {
		call.giveUpAt = min(call.giveUpAt, call.Deadline)
	}
}

// isLost reports whether a call's silence is the path's fault: nodes have answered others well after it was sent, and shed no load.
func (c *Courier) isLost(call *Call, now time.Duration) bool {
	if call.sent == 0 || call.answer != nil {
		return false
	}
	return c.heardAt >= call.attempts[0].sentAt+routing.SlowSilence && now >= c.sheddingUntil
}

// giveUp ends a call with the refusal that it has had, or else with err.
func (call *Call) giveUp(err error) (step, bool, error) {
	if call.answer != nil {
		err = nil
	}
	call.decided = err == nil
	return step{}, true, err
}

// noteOverdue follows the end of the last attempt's wait.
func (c *Courier) noteOverdue(call *Call, now time.Duration) {
	if call.sent == 0 {
		return
	}
	a := &call.attempts[call.sent-1]
	if !a.awaited || a.overdue || call.owed {
		return
	}
	a.overdue = true
	call.unanswered++
	if p := a.peer; p.place != gone {
		c.sender.Unanswered(p.place, a.sentAt, now)
		if call.isLarge() { // Small packets would not show it if large ones do not pass.
			c.shut(p, now)
			c.examine(p, now)
		}
	}
	// Trying each node in turn would take long if the fault is this client's own.
	if began := call.attempts[0].sentAt; c.heardAt < began && now-began >= routing.SlowSilence {
		c.shutAll(now)
	}
}

func (call *Call) isLarge() bool {
	return call.size > datagram.UsualSize || len(call.Command) > datagram.UsualSize-(datagram.MaxSize-datagram.MaxCommand)
}

// sendNext makes an attempt if it can.
func (c *Courier) sendNext(call *Call, now time.Duration) (step, bool, error) {
	v := c.view.Load()
	owner := v.ownerOf(call.Slot)
	if call.sent == 0 && c.calls >= mostCalls {
		owner.tcpUntil.Store(int64(now + crowdLasts))
		return step{}, true, ErrNeedsTCP
	}
	if call.Losses >= mostLosses {
		owner.tcpUntil.Store(int64(now + lastPause))
		return step{}, true, ErrNeedsTCP
	}
	p, found := call.again, byDatagram
	if p == nil || p.state != open || p.place == gone {
		p, found = c.choose(call.Slot, call.avoided(v), now)
	}
	switch {
	case found == byTCP && (call.sent == 0 || c.mayRepeat(call, now)):
		if owner.state == blocked || owner.shared || c.tickets.current == nil {
			owner.tcpUntil.Store(int64(now + askGap))
		}
		return step{}, true, ErrNeedsTCP
	case found == noWay:
		return call.giveUp(ErrNoNode)
	case found == notYet:
		// An examination that has ended is begun again only by a call.
		return step{wait: min(c.gap(), call.giveUpAt-now), changed: c.changed}, false, nil
	case call.sent == 0 && c.sender.Sheds(p.place, now):
		call.Shed = true
		call.Node, call.reply, call.decided = p.name, append(call.replyBytes[:0], shedReply...), true
		return step{}, true, nil
	case found == byTCP || call.sent > 0 && !c.mayRepeat(call, now):
		call.nextAt = now + c.patience(0)
		return step{wait: min(call.nextAt, call.giveUpAt) - now}, false, nil
	}
	send := c.begin(call, p, now)
	return step{send: send, wait: min(call.nextAt, call.giveUpAt) - now}, false, nil
}

func (call *Call) avoided(v *view) *peer {
	if call.sent > 0 {
		return call.attempts[call.sent-1].peer
	}
	if call.Avoid == "" {
		return nil
	}
	return v.byAddr[call.Avoid]
}

// mayRepeat reports whether another attempt may go. A call leaves one node for free if that is stuck
// and the cluster is not, as it would leave a broken connection.
func (c *Courier) mayRepeat(call *Call, now time.Duration) bool {
	last := &call.attempts[call.sent-1]
	left := last.peer.state == shut || last.peer.place != gone && c.sender.Away(last.peer.place, now)
	stuck := last.peer.state == blocked || call.sent == 1 && left && c.heardAt >= last.sentAt+c.gap()
	return call.owed || stuck || c.config.Budget.SpendHedge(now)
}

// patience is the Sender's wait, moved by as much as the user's Silence is from the usual.
func (c *Courier) patience(unanswered int) time.Duration {
	return max(c.sender.Wait(unanswered)+c.config.Silence-routing.Silence, c.config.Silence/3)
}

// begin seals an attempt, and awaits its reply.
func (c *Courier) begin(call *Call, p *peer, now time.Duration) letter {
	a := &call.attempts[call.sent]
	if call.sent == 0 {
		c.calls++
		c.allowTime(call, now)
		if call.Avoid == "" {
			p, a.toOwner = c.goRound(call.Slot, p, now)
		}
	}
	a.note = c.sender.Note(p.place, now)
	if first := &call.attempts[0]; call.sent > 0 && !call.owed {
		a.note = c.sender.RepeatNote(first.peer.place, now-first.sentAt)
	}
	call.sent++
	call.Node, call.owed, call.again, call.nextAt = p.name, false, nil, now+c.patience(call.unanswered)
	a.call, a.peer = call, p
	p.awaited++
	return letter{c.socket.conn, c.seal(a, call.packetBytes[:0], call.Command, call.size, now), p.addr}
}

// seal puts an attempt or a probe in flight. There must be a ticket.
func (c *Courier) seal(a *attempt, dst, command []byte, size int, now time.Duration) (packet []byte) {
	a.ticket, a.sentAt, a.awaited = c.tickets.use(), now, true
	packet, a.nonce = a.ticket.AppendRequest(dst, c.sender.Stamp(a.peer.place, now), a.note, command, size)
	c.inFlight[a.nonce] = a
	return packet
}

// land ends the wait for an attempt or a probe. No reply to it is taken afterwards.
func (c *Courier) land(a *attempt) {
	if !a.awaited {
		return
	}
	a.awaited = false
	delete(c.inFlight, a.nonce)
	if a.call != nil {
		a.peer.awaited--
	}
}

// forget ends an Exchange.
func (c *Courier) forget(call *Call) {
	for i := range call.attempts[:call.sent] {
		a := &call.attempts[i]
		c.land(a)
		if a == call.answer && call.decided {
			call.Node = a.peer.name
		} else if !a.harmless {
			call.InDoubt = true
		}
	}
	if call.sent > 0 {
		c.calls--
	}
	select {
	case <-call.wake:
	default:
	}
}

// hurry has the next attempt go at once, if a is the last. It goes to again, unless that is nil.
func (a *attempt) hurry(again *peer) {
	if call := a.call; a == &call.attempts[call.sent-1] {
		call.owed, call.again, call.nextAt = true, again, 0
		wait.Signal(call.wake)
	}
}
