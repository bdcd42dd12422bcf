package front

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/admission"
	"github.com/regrid/regrid/internal/server/front/login"
)

// This file turns datagrams into requests.

const (
	// A packet that has waited for longestUnread, with more behind it, is dropped unopened. Its sender has
	// turned to another node by then, and to serve it would only make the next ones as late.
	longestUnread = 100 * time.Millisecond
	// A worker goes on reading while the packets have waited for backlogWait, since in the socket a backlog would delay every user,
	// and overflow. It does so for longestRead at most, and for half of its time, or no reply would tell a flood to stop.
	backlogWait, longestRead = 2 * time.Millisecond, 10 * time.Millisecond
	// noticeGap is the least time between a worker's answers to tickets that do not open.
	noticeGap = time.Millisecond

	errStopping = "CLUSTERDOWN this node is stopping, so the command did not take effect"
)

// loneAsker is the asker of all datagrams with one login.
type loneAsker struct {
	asker
	standing *admission.User
}

// receive takes some packets. Another worker may take the next meanwhile.
func (w *datagramWorker) receive(socket *poll.Socket) {
	until := w.now + min(w.now-w.readAt, longestRead)
	for w.receiveBatch(socket) && w.now < until {
		w.admission.MayReport()
		w.port.server.flush(w.pool)
		w.readClock()
	}
	w.readAt = w.now
}

func (w *datagramWorker) receiveBatch(socket *poll.Socket) (backlog bool) {
	packets := w.packets.Receive(socket)
	behind := len(packets) == poll.MostPackets
	if behind {
		socket.MoreInput()
	}
	keyring := w.port.server.config.Tickets.Keyring()
	for i := range packets {
		if nonce, ok := datagram.RequestNonce(packets[i].Data); ok && keyring != nil {
			w.port.filter().Prefetch(nonce)
		}
	}
	w.counters.Datagrams.Received += uint64(len(packets))
	for i := range packets {
		packet := &packets[i]
		w.counters.BytesRead += uint64(len(packet.Data))
		if behind && packet.Waited > longestUnread {
			w.counters.Datagrams.Late++
		} else {
			w.openPacket(keyring, packet)
		}
	}
	return behind && packets[len(packets)-1].Waited > backlogWait
}

func (w *datagramWorker) openPacket(keyring *datagram.Keyring, packet *poll.Packet) {
	r := &w.request
	if err := keyring.OpenRequest(packet.Data, r); err != nil {
		w.counters.Datagrams.Unreadable++
		if errors.Is(err, datagram.ErrTicket) && w.now >= w.nextNotice {
			w.nextNotice = w.now + noticeGap
			w.notify(&packet.Path, &r.Nonce)
		}
		return
	}
	verdict := w.port.filter().Take(r, w.now)
	if verdict == datagram.Repeated { // The first copy gets the reply.
		w.counters.Datagrams.Repeated++
		return
	}
	c := w.calls.take().request.Context.(*datagramCall)
	c.to = returnAddress{path: packet.Path, nonce: r.Nonce, key: *r.ReplyKey(), room: len(packet.Data), renew: r.Retired}
	c.to.from = packet.Path.Hash()
	a := w.askerOf(r.Login())
	if a != nil {
		c.user = a.standing
	}
	switch {
	case (a == nil || len(r.Command) == 0 || verdict == datagram.Stale) && !w.port.unpaid().Allows(r.Holder()^packet.Path.HostHash(), w.now):
		w.counters.Datagrams.Repeated++
		w.calls.give(&c.call)
	case a == nil && (verdict == datagram.Fresh || r.Stamp == datagram.Stamp{}):
		w.reply(c, datagram.LoggedOut, nil)
	case len(r.Command) == 0:
		w.reply(c, datagram.Probed, nil)
	case verdict == datagram.Stale:
		w.counters.Datagrams.Restamped++
		w.reply(c, datagram.Restamp, nil)
	case w.isHasty(a, r.Note, packet.Waited):
		w.counters.Datagrams.Hasty++
		w.calls.give(&c.call)
	default:
		w.execute(a, c, packet.Waited)
	}
}

// isHasty spares the repeat of a call that went to a node which is away, since no other attempt of it will be answered.
func (w *datagramWorker) isHasty(a *loneAsker, note datagram.Note, waited time.Duration) bool {
	return w.admission.IsHasty(a.standing, note.Awaited, waited) && !note.WentAway(w.port.server.guide.Advice(w.now).Away)
}

// askerOf returns nil for a login that is not valid now.
func (w *datagramWorker) askerOf(id datagram.Login) *loneAsker {
	server := w.port.server
	if users := server.config.Users; users == nil {
		id = datagram.Login{}
	} else if now := users.Users(); now != w.users {
		w.users, w.askers = now, nil
	}
	if a := w.askers[id]; a != nil {
		return a
	}
	user := acl.Anyone
	if w.users != nil {
		user = w.users.Resume(acl.Login(id))
	}
	if user == nil || !user.MayRun(login.TicketRight) {
		return nil
	}
	a := &loneAsker{asker: asker{server: server}, standing: server.admission.User(user.Name(), user.Rate(), w.now)}
	a.setUser(user)
	if w.askers == nil {
		w.askers = map[datagram.Login]*loneAsker{}
	}
	w.askers[id] = a
	return a
}

// execute starts or answers the command of a request that is fresh. The rate and the right come first, since a script is stored as it is parsed.
func (w *datagramWorker) execute(a *loneAsker, c *datagramCall, waited time.Duration) {
	if refusal := w.admit(a, c, waited); refusal != "" {
		w.counters.Commands++
		w.replyError(c, refusal)
		return
	}
	text, resp3 := bytes.CutPrefix(w.request.Command, []byte(datagram.InRESP3))
	c.resp3 = resp3
	args, size, err := w.parser.Parse(text)
	if err != nil || size != len(text) || len(args) == 0 || command.IsOnceExec(args) {
		w.reply(c, datagram.NeedsTCP, nil)
		return
	}
	spec := command.Lookup(args[0])
	if spec == nil {
		w.reply(c, datagram.NeedsTCP, nil)
		return
	}
	if right, ok := spec.RightOf(args); ok && !a.user.MayRun(right) {
		w.counters.Commands++
		w.counters.ByCommand[right].Calls++
		w.replyError(c, a.denial(right))
		return
	}
	parsed, err := spec.Parse(args, c.request.Op[:0], a.scripts)
	if err != nil && (spec.Splits(args, err) || namesUnknown(spec, args)) || err == nil && !travelsAlone(&parsed) {
		w.reply(c, datagram.NeedsTCP, nil)
		return
	}
	w.counters.Commands++
	w.counters.ByCommand[parsed.Right].Calls++
	if refusal := a.objection(&parsed, err); refusal != "" {
		w.output = resp.AppendError(w.output[:0], refusal)
		w.replyEncoded(c, err != nil && isMistyped(spec, err) && !namesScript(args))
		return
	}
	w.countHeldBack(a.standing.HeldBackForLoad(w.request.Note.Shed))
	a.restrain(&parsed)
	a.sign(&parsed)
	w.start(c, &parsed, waited)
}

// namesUnknown reports whether ONCE wraps a command that names no register.
func namesUnknown(spec *command.Spec, args [][]byte) bool {
	return spec.Name == "once" && len(args) > 2 && command.Lookup(args[2]) == nil
}

// travelsAlone reports whether a command needs no connection: it is answered within a second, and may be sent again.
func travelsAlone(parsed *command.Parsed) bool {
	repeatable := !parsed.Write || parsed.HasID || parsed.Repeatable
	return repeatable && !parsed.LacksScript && parsed.Awaits == command.Nothing && !op.MayConcernCut(parsed.Op)
}

// admit returns the error with which to refuse a command unread, if any.
func (w *datagramWorker) admit(a *loneAsker, c *datagramCall, waited time.Duration) (refusal string) {
	if a.server.phase() != serving {
		return errStopping
	}
	lone := admission.Lone{Size: len(w.request.Command), Unread: waited, Shed: w.request.Note.Shed, From: c.to.from}
	return refusalFor(w.admission.AdmitLone(a.standing, lone))
}

// objection returns the error with which to refuse one that has been parsed, if any, in the order in which a connection would find them.
func (a *loneAsker) objection(parsed *command.Parsed, malformed error) (refusal string) {
	if malformed != nil {
		return malformed.Error()
	}
	if refusal = a.lacksRight(parsed); refusal != "" {
		return refusal
	}
	return a.unfit(parsed)
}

// countHeldBack counts as refused the calls that a sender has held back for the one that has come. By that the cluster finds an overloaded owner of hot slots.
func (w *datagramWorker) countHeldBack(shed uint8) {
	if shed > 0 {
		sent := 256 - uint64(shed)
		w.counters.Overloaded += (uint64(shed) + rand.N(sent)) / sent // It is rounded at random.
	}
}

func (w *datagramWorker) start(c *datagramCall, parsed *command.Parsed, waited time.Duration) {
	waited = min(waited, longestUnread) // The wall clock may have been stepped.
	fill(&c.request, *parsed)
	c.request.Session, c.request.TakesShared = 0, true
	c.name, c.started, c.heldBack, c.to.hasSlot = parsed.Right, w.now, waited, true
	w.open++
	if parsed.Several {
		c.user.ChargeKeys(w.now, op.OtherKeys(parsed.Op))
	}
	if !w.admission.HoldLone(c.user, c, c.bytes()) {
		w.submit(c)
	}
}

func (w *datagramWorker) submit(c *datagramCall) {
	c.heldBack += max(w.now-c.started, 0) // Another worker may have held it, by a later reading of the clock.
	c.started, c.request.Queued = w.now, c.heldBack
	w.inFlight++
	w.batch = append(w.batch, &c.request)
}

// releaseHeld starts the calls for which there is room now, and ends those that can wait no longer.
func (w *datagramWorker) releaseHeld() {
	for more := true; more; {
		released := w.admission.ReleaseLone(w.released[:])
		for _, r := range released {
			prefetch.Value(r.Call.(*datagramCall))
		}
		for _, r := range released {
			w.release(r.Call.(*datagramCall), r.Verdict)
		}
		more = len(released) == len(w.released)
		clear(released)
	}
}

func (w *datagramWorker) release(c *datagramCall, verdict admission.Verdict) {
	switch verdict {
	case admission.Run:
		w.submit(c)
	case admission.Drop:
		w.open--
		w.counters.Datagrams.Late++
		w.calls.give(&c.call)
	default:
		w.open--
		w.replyError(c, refusalFor(verdict))
	}
}
