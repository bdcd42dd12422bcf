package front

import (
	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file answers datagrams.

// datagramCall is a call that has no session.
type datagramCall struct {
	call
	to returnAddress
}

// returnAddress is all that a reply needs of its request.
type returnAddress struct {
	path  poll.Path
	from  uint32 // the hash of that
	nonce datagram.Nonce
	key   datagram.Key
	// room is the size of the request, which the reply may not exceed.
	room int
	// hasSlot says that the call's request has been filled in.
	renew, hasSlot bool
}

var datagramCalls = callKind{make: func() *call {
	c := new(datagramCall)
	c.request.Context = c
	c.useRoom()
	return &c.call
}}

func (w *datagramWorker) answerFinished(task *poll.Socket) {
	var room [mostReplies]*datagramCall
	calls, more := w.port.outbox.take(room[:0], task)
	if more {
		w.port.server.poller.Schedule(task)
	}
	for _, c := range calls[:min(len(calls), 2)] {
		prefetch.Value(c)
	}
	for i, c := range calls {
		if ahead := i + 2; ahead < len(calls) {
			prefetch.Value(calls[ahead])
		}
		w.completed(c)
	}
}

// completed is called when the backend has handed c's request back.
func (w *datagramWorker) completed(c *datagramCall) {
	req, server := &c.request, w.port.server
	if c.needsRepeat() && c.restart(w.now, server.admission.MaxWait) {
		w.batch = append(w.batch, req)
		return
	}
	took := w.now - c.started
	w.open--
	w.inFlight--
	w.admission.FinishLone(c.user, c.bytes(), took, req.Queued-c.heldBack)
	w.observe(&c.call)
	if w.timed(c.name, took, 1) {
		server.logSlow(c.name, req.Key[1:], took, c.to.path.String(), "")
	}
	switch {
	case req.Status != engine.OK:
		w.replyError(c, failure(req.Status, req.Kind))
	case len(req.Reply) > datagram.MaxSize: // Its RESP would be no shorter, and only the length is sent.
		w.reply(c, datagram.Answered, req.Reply)
	default:
		w.output = command.AppendRESP(w.output[:0], req.Reply, c.resp3)
		w.replyEncoded(c, resp.Kind(w.output[0]) == resp.Error && isOrdinary(req))
	}
}

func (w *datagramWorker) replyError(c *datagramCall, text string) {
	w.output = resp.AppendError(w.output[:0], text)
	w.replyEncoded(c, false)
}

// replyEncoded answers with the RESP in w.output.
func (w *datagramWorker) replyEncoded(c *datagramCall, ordinary bool) {
	if resp.Kind(w.output[0]) == resp.Error {
		w.countErrors(c.user, w.output[1:], 1, !c.request.RefusedElsewhere)
	}
	w.sendReply(c, datagram.Reply{Status: datagram.Answered, Body: w.output, Ordinary: ordinary})
}

// replyBatch is the packets that a worker is about to send. The zero value is empty.
type replyBatch struct {
	// data has room for all, so that none moves.
	data     []byte
	packets  []poll.Packet
	unsealed []datagram.Unsealed
	sealer   datagram.Sealer
}

// room returns an empty buffer for the next packet.
func (b *replyBatch) room() []byte {
	if b.data == nil {
		b.data = make([]byte, poll.MostPackets*datagram.MaxSize)
	}
	return b.data[len(b.packets)*datagram.MaxSize:][:0:datagram.MaxSize]
}

// reply ends a call.
func (w *datagramWorker) reply(c *datagramCall, status datagram.Status, body []byte) {
	w.sendReply(c, datagram.Reply{Status: status, Body: body})
}

func (w *datagramWorker) sendReply(c *datagramCall, r datagram.Reply) {
	server, to := w.port.server, &c.to
	r.Stamp = w.port.filter().Stamp(w.now)
	advice := server.guide.Advice(w.now)
	r.Hints.Away, r.Hints.Renew, r.Hints.From = advice.Away, to.renew, to.from
	if c.user != nil {
		r.Hints.Shed = w.admission.ShedFor(c.user, r.Hints.From)
	}
	r.Hints.Roster = advice.Roster
	if to.hasSlot {
		r.Hints.Route = advice.Route(c.request.Slot)
	}
	packet := datagram.AppendReply(w.replies.room(), &to.nonce, &r, to.room)
	w.replies.unsealed = append(w.replies.unsealed, datagram.Unsealed{Packet: packet, Key: to.key})
	w.queuePacket(packet, &to.path)
	w.calls.give(&c.call)
}

// notify tells the sender of a request that its ticket does not open.
func (w *datagramWorker) notify(path *poll.Path, nonce *datagram.Nonce) {
	w.queuePacket(datagram.AppendNotice(w.replies.room(), nonce), path)
}

func (w *datagramWorker) queuePacket(packet []byte, path *poll.Path) {
	w.counters.BytesSent += uint64(len(packet))
	w.replies.packets = append(w.replies.packets, poll.Packet{Data: packet, Path: *path})
	if len(w.replies.packets) == poll.MostPackets {
		w.sendReplies()
	}
}

// sendReplies uses the worker's own socket, since all have the same address.
func (w *datagramWorker) sendReplies() {
	b, sockets := &w.replies, w.port.sockets
	if len(b.packets) == 0 {
		return
	}
	b.sealer.Seal(b.unsealed)
	w.counters.Datagrams.Unsent += uint64(w.packets.Send(sockets[w.pool.Index()%len(sockets)], b.packets))
	b.packets, b.unsealed = b.packets[:0], b.unsealed[:0]
}
