package courier

import (
	"errors"
	"net/netip"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/routing"
)

// mostAttempts bounds the packets of one Exchange.
const mostAttempts = 8

// A call takes TCP once mostLosses of its Exchanges have been lost, or as many of the client's in a row,
// as then do all for its owner during lastPause.
const mostLosses = 4

// shedReply stands in for the refusal that a node has asked to be spared.
const shedReply = "-TRYAGAIN the node is overloaded, so the command was not sent\r\n"

// The failures of an Exchange, besides the errors of contexts.
var (
	// ErrNeedsTCP says to make the call over a connection, with the same id.
	ErrNeedsTCP = errors.New("no datagram can carry the call")
	ErrSilent   = errors.New("no answer")
	// ErrNoNode says that most of the slot's nodes answer neither datagrams nor connections at their advertised addresses.
	ErrNoNode = errors.New("no node answers")
)

// Call is one command, and what has become of it.
type Call struct {
	// Command is in RESP: a read, or a write with an id.
	Command []byte
	Slot    uint16
	Shape   Shape
	// Avoid is the address of a node that has just failed the call, or empty.
	Avoid string
	// Deadline, unless zero, is on the Clerk's clock. No attempt is sent or awaited after it.
	Deadline time.Duration
	// Past is zero at first, and then what the call's last Exchange has left there.
	Past Past
	// User is for a Host, which may note there whose call it is.
	User any

	// Ordinary is as in the datagram.Reply that it has taken.
	Ordinary bool
	// Node is the address that has given the reply, or that was last tried.
	Node string
	// InDoubt says that some attempt, besides one whose reply is returned, may have run or may yet.
	InDoubt bool
	// Shed says that it was held back, and that its refusal is the Courier's own.
	Shed bool
	// Detoured says that its first attempt went round the slot's owner.
	Detoured bool

	reply []byte
	progress
	// room is nil unless the call is a Courier's.
	*room
}

// Past is what a call's Exchanges hand on to each other.
type Past struct {
	losses int
	// begun is set by the first. unanswered is set while the last that sent anything has had no reply.
	begun, unanswered bool
}

// Reset readies the call for another use. It keeps the memory of the command and of the reply.
func (call *Call) Reset() {
	*call = Call{Command: call.Command[:0], reply: call.reply[:0], room: call.room}
}

// Decided reports whether a reply has ended the call. A refusal does not while another attempt is worth awaiting.
func (call *Call) Decided() bool { return call.decided }

// Encoded returns the very bytes of the reply that has ended the call.
func (call *Call) Encoded() []byte { return call.reply }

// progress is that of one Exchange.
type progress struct {
	attempts [mostAttempts]attempt
	sent     int
	// size is what requests are padded to, if that is more than usual. needs, unless zero, is the least that a reply has shown would do.
	size, needs int
	// nextAt is when another attempt may go, and giveUpAt when none is awaited any longer.
	nextAt, giveUpAt time.Duration
	// unanswered counts the attempts whose wait is over.
	unanswered int
	// owed is set if the next attempt is no hedge, and so is free: a reply or the kernel has asked for it.
	owed bool
	// again, if set, is the peer that has asked for it.
	again *Peer
	// answer is the attempt whose reply is kept. It ends the call if decided is set, and else serves for want of a better.
	answer   *attempt
	decided  bool
	needsTCP bool
	// unfit is set once a node has said that no datagram carries such a command.
	unfit bool
}

// attempt is one packet. A probe has no call.
type attempt struct {
	call   *Call
	peer   *Peer
	ticket *datagram.Ticket
	note   datagram.Note
	sentAt time.Duration
	// place is its index in Clerk.inFlight.
	place int32
	size  int16
	// awaited is set while it is in flight, and overdue once its wait is over.
	awaited, overdue bool
	// harmless is set once a sealed reply has shown that it did not run.
	harmless bool
	// suspect is set once something that proves nothing has said that it will get no reply.
	suspect bool
	// repeats is set if it follows another attempt, or a silence in the last Exchange.
	toOwner, repeats bool
}

// Letter is a packet that is to be sent.
type Letter struct {
	Packet []byte
	To     netip.AddrPort
}

// Step is what a call does next.
type Step struct {
	// Letter has no packet if nothing is to be sent.
	Letter
	// Repeat says that it goes beside an attempt whose wait is over.
	Repeat bool
	// The call then waits for a reply, for so long at most. One that is Stranded has no node to go to, and also waits for Host.Changed.
	Wait     time.Duration
	Stranded bool
}

// Advance takes a call on: at first, after each reply to it, and when its wait is over. A packet is appended to dst. Once the call
// is over it has a reply or an error, as from Exchange, and must be given to Forget.
func (c *Clerk) Advance(call *Call, dst []byte, now time.Duration) (next Step, over bool, err error) {
	if call.giveUpAt == 0 {
		c.allowTime(call, now)
	}
	if !call.Past.begun {
		call.Past.begun = true
		c.rules.Budget.Recovery.Earn(routing.CallShare * call.packetSize() / datagram.UsualSize)
	}
	switch {
	case call.decided:
		return next, true, nil
	case call.needsTCP:
		return next, true, ErrNeedsTCP
	case now >= call.nextAt:
		c.noteOverdue(call, now)
	}
	switch {
	case now >= call.giveUpAt:
		if c.isLost(call, now) {
			c.countLoss(call, now)
		}
		return call.giveUp(ErrSilent)
	case call.sent == mostAttempts:
		return Step{Wait: call.giveUpAt - now}, false, nil
	case now < call.nextAt:
		return Step{Wait: min(call.nextAt, call.giveUpAt) - now}, false, nil
	default:
		return c.sendNext(call, dst, now)
	}
}

// allowTime gives a call as long as a working node may take.
func (c *Clerk) allowTime(call *Call, now time.Duration) {
	call.giveUpAt = now + max(routing.LongestPatience, 2*c.rules.Silence)
	if call.Deadline != 0 {
		call.giveUpAt = min(call.giveUpAt, call.Deadline)
	}
}

// isLost reports whether a call's silence is the path's fault: nodes have answered others well after it was sent,
// promptly, and shed no load.
func (c *Clerk) isLost(call *Call, now time.Duration) bool {
	if call.sent == 0 || call.answer != nil {
		return false
	}
	return c.heardAt >= call.attempts[0].sentAt+routing.SlowSilence && !c.queued && now >= c.sheddingUntil
}

func (c *Clerk) countLoss(call *Call, now time.Duration) {
	if call.Past.losses++; call.attempts[0].sentAt >= c.lostAt {
		c.losses, c.lostAt = c.losses+1, now
	}
}

// giveUp ends a call with the refusal that it has had, or else with err.
func (call *Call) giveUp(err error) (Step, bool, error) {
	if call.answer != nil {
		err = nil
	}
	call.decided = err == nil
	return Step{}, true, err
}

// noteOverdue follows the end of the last attempt's wait.
func (c *Clerk) noteOverdue(call *Call, now time.Duration) {
	if call.sent == 0 {
		return
	}
	a := &call.attempts[call.sent-1]
	if !a.awaited || a.overdue || call.owed {
		return
	}
	a.overdue = true
	call.unanswered++
	if c.silentSince <= c.heardAt {
		c.silentSince = a.sentAt
	}
	if p := a.peer; p.place != gone {
		c.sender.Unanswered(p.place, a.sentAt, now)
		if a.isLarge() { // Small packets would not show it if large ones do not pass.
			p.carriesLarge = false
			c.shut(p, now)
			c.examine(p, now)
		}
	}
}

func (a *attempt) isLarge() bool { return a.size > datagram.UsualSize }

func (call *Call) packetSize() int {
	return max(call.size, datagram.UsualSize, datagram.MinSize+len(call.Command))
}

// sendNext makes an attempt if it can.
func (c *Clerk) sendNext(call *Call, dst []byte, now time.Duration) (Step, bool, error) {
	owner := c.view.ownerOf(call.Slot)
	if call.sent == 0 && c.calls >= mostCalls {
		owner.tcpUntil.Store(int64(now + crowdLasts))
		return Step{}, true, ErrNeedsTCP
	}
	if max(call.Past.losses, c.losses) >= mostLosses {
		owner.tcpUntil.Store(int64(now + lastPause))
		c.losses = min(c.losses, mostLosses-1) // Another owner's calls get one try.
		return Step{}, true, ErrNeedsTCP
	}
	p, found := c.admit(call, now)
	switch {
	case found == byTCP && (call.sent == 0 || c.affords(call, now)):
		if owner.state == blocked || owner.shared || c.tickets.current == nil {
			owner.tcpUntil.Store(int64(now + askGap))
		}
		return Step{}, true, ErrNeedsTCP
	case found == noWay:
		return call.giveUp(ErrNoNode)
	case found == notYet:
		// An examination that has ended is begun again only by a call.
		return Step{Wait: min(c.gap(), call.giveUpAt-now), Stranded: true}, false, nil
	case call.sent == 0 && c.sender.Sheds(p.place, now):
		call.Shed = true
		call.Node, call.reply, call.decided = p.name, append(call.reply[:0], shedReply...), true
		return Step{}, true, nil
	case found == byTCP || !c.affords(call, now):
		call.nextAt = now + c.patience(0, now)
		return Step{Wait: min(call.nextAt, call.giveUpAt) - now}, false, nil
	}
	repeat := call.sent > 0 && !call.owed
	letter := c.begin(call, p, dst, now)
	return Step{Letter: letter, Repeat: repeat, Wait: min(call.nextAt, call.giveUpAt) - now}, false, nil
}

func (call *Call) avoided(v *view) *Peer {
	if call.sent > 0 {
		return call.attempts[call.sent-1].peer
	}
	if call.Avoid == "" {
		return nil
	}
	return v.peerAt(call.Avoid)
}

// affords pays for an attempt that follows a silence, in this Exchange or the last.
func (c *Clerk) affords(call *Call, now time.Duration) bool {
	free := !call.Past.unanswered
	if call.sent > 0 {
		free = call.owed || call.attempts[call.sent-1].peer.state == blocked
	}
	return free || c.rules.Budget.Recovery.Spend(call.packetSize(), now)
}

// patience is the Sender's wait, moved by as much as the user's Silence is from the usual.
func (c *Clerk) patience(unanswered int, now time.Duration) time.Duration {
	return max(c.sender.Wait(unanswered, now)+c.rules.Silence-routing.Silence, c.rules.Silence/3)
}

// begin seals an attempt, and awaits its reply.
func (c *Clerk) begin(call *Call, p *Peer, dst []byte, now time.Duration) Letter {
	a := &call.attempts[call.sent]
	if call.sent == 0 {
		c.calls++
		c.allowTime(call, now)
		if call.Avoid == "" {
			first := p
			p, a.toOwner = c.goRound(call.Slot, first, now)
			call.Detoured = p != first
		}
	}
	a.note = c.sender.Note(p.place, now)
	if first := &call.attempts[0]; call.sent > 0 && !call.owed {
		a.note = c.sender.RepeatNote(first.peer.place, now-first.sentAt)
	}
	a.repeats = call.sent > 0 || call.Past.unanswered
	call.sent++
	call.Node, call.owed, call.again, call.nextAt = p.name, false, nil, now+c.patience(call.unanswered, now)
	a.call, a.peer = call, p
	p.awaited++
	return Letter{c.seal(a, dst, call.Command, call.packetSize(), now), p.addr}
}

// seal puts an attempt or a probe in flight. There must be a ticket.
func (c *Clerk) seal(a *attempt, dst, command []byte, size int, now time.Duration) []byte {
	a.ticket, a.sentAt, a.size, a.awaited = c.tickets.use(), now, int16(size), true
	packet, nonce := a.ticket.AppendRequest(dst, c.sender.Stamp(a.peer.place, now), a.note, command, size)
	c.inFlight.add(nonce, a)
	return packet
}

// land ends the wait for an attempt or a probe. No reply to it is taken afterwards.
func (c *Clerk) land(a *attempt) {
	if !a.awaited {
		return
	}
	a.awaited = false
	c.inFlight.remove(a)
	if a.call != nil {
		a.peer.awaited--
	}
}

// Forget ends a call, over or not, and settles its Node and InDoubt.
func (c *Clerk) Forget(call *Call) {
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
		call.Past.unanswered = call.answer == nil
		c.calls--
	}
}

// hurry has the next attempt go at once, if a is the last. It goes to again, unless that is nil.
func (a *attempt) hurry(again *Peer) {
	if call := a.call; a == &call.attempts[call.sent-1] {
		call.owed, call.again, call.nextAt = true, again, 0
	}
}
