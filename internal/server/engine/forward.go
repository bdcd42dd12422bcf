package engine

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/wire"
)

// forwarded is a request as its owner gets it. It comes with the epoch that it is
// meant for and runs under no other, so one that was stuck on the way cannot land
// behind its own resending.
type forwarded struct {
	kind    Kind
	key, op []byte
	// resentBy is the session of a request that may have been here before, or
	// zero; see resend.go.
	resentBy uint64
	hold     time.Duration
}

// outcome is an owner's answer to a forwarded request.
type outcome byte

const (
	answered outcome = iota
	// refused: it did not run, and should not be sent again.
	refused
	// misdirected: it did not run, as this node does not serve that epoch.
	misdirected
	// interrupted: it ran, but the tenure ended before it was known to be chosen.
	interrupted
)

// transit is the forwarder's part of a Request.
type transit struct {
	previous, next      *Request
	submitted, deadline time.Duration
	// ticket is set while an answer is awaited.
	ticket uint64
	// doubtful says that some try may have run.
	doubtful bool
}

// A ticket is a place in router.sent and a count of tries, so that the answer to
// an earlier try finds nothing.
const ticketPlaceBits = 20

func (n *Node) forward(rt *route, r *Request) {
	rs := &n.router
	if len(rs.vacant) == 0 {
		rs.vacant, rs.sent = append(rs.vacant, len(rs.sent)), append(rs.sent, nil)
	}
	place := rs.vacant[len(rs.vacant)-1]
	rs.vacant, rs.sent[place] = rs.vacant[:len(rs.vacant)-1], r
	rs.tries++
	r.transit.ticket = rs.tries<<ticketPlaceBits | uint64(place)
	rt.inFlight++
	f := forwarded{kind: r.Kind, key: r.Key, op: r.Op}
	if r.transit.doubtful {
		f.resentBy = r.Session
	}
	if r.Kind == Watch {
		f.hold = max(r.transit.deadline-answerWithin-n.now, 0)
	}
	if rt.sentTo == n.self {
		n.execute(r.Slot, rt.sentEpoch, &f, origin{peer: n.self, ticket: r.transit.ticket})
		return
	}
	n.needFor(rt.sentTo, briefInterest)
	n.send(rt.sentTo, f.append(binary.LittleEndian.AppendUint64(n.begin(msgForward, r.Slot, rt.sentEpoch), r.transit.ticket)))
	n.stats.Forwards++
}

func (f *forwarded) append(dst []byte) []byte {
	dst = wire.AppendBytes(wire.AppendBytes(append(dst, byte(f.kind)), f.key), f.op)
	return binary.AppendUvarint(binary.AppendUvarint(dst, f.resentBy), uint64(f.hold))
}

// peekForwardedKey returns the key of the forward whose ticket r would read next.
func peekForwardedKey(r wire.Reader) []byte {
	r.Uint64()
	r.Byte()
	return r.Bytes()
}

func (n *Node) onForward(e envelope, r *wire.Reader) {
	ticket := r.Uint64()
	f := forwarded{Kind(r.Byte()), r.Bytes(), r.Bytes(), r.Uvarint(), time.Duration(r.Below(uint64(never)))}
	if !wellFormed(f.kind, f.key) {
		r.Fail()
	}
	if r.Err() == nil && !e.late {
		n.execute(e.slot, e.epoch, &f, origin{e.from, e.from.session, ticket})
	}
}

func (n *Node) reply(to origin, how outcome, reply []byte) {
	if p := to.peer; p == n.self {
		n.takeReply(p, to.ticket, how, reply)
	} else if p.session == to.session {
		m := binary.LittleEndian.AppendUint64(n.begin(msgReply, 0, 0), to.ticket)
		n.send(p, wire.AppendBytes(append(m, byte(how)), reply))
	}
}

func (n *Node) onReply(e envelope, r *wire.Reader) {
	ticket, how, reply := r.Uint64(), outcome(r.Below(uint64(interrupted)+1)), r.Bytes()
	if r.Err() == nil {
		n.takeReply(e.from, ticket, how, reply)
	}
}

func (n *Node) takeReply(from *peer, ticket uint64, how outcome, reply []byte) {
	rs := &n.router
	place := int(ticket & (1<<ticketPlaceBits - 1))
	if place >= len(rs.sent) || rs.sent[place] == nil || rs.sent[place].transit.ticket != ticket {
		return
	}
	r := rs.sent[place]
	rt := rs.routes[r.Slot]
	if rt.sentTo != from {
		return
	}
	n.land(rt, r)
	switch {
	case how == answered && r.transit.doubtful && register.Unsure(reply):
		// That reply says that the attempt did not run, but an earlier try may have.
		n.fail(rt, r, Unknown)
	case how == answered:
		r.Reply = append(r.Reply[:0], reply...)
		n.finish(rt, r, OK)
	case how == refused:
		n.fail(rt, r, Overloaded)
	default:
		r.transit.doubtful = r.transit.doubtful || how == interrupted
		rt.unsent, rt.rewound = rt.first, true
		n.forgetOwner(r.Slot, rt.sentEpoch)
	}
	if rt.unsent != nil && rt.inFlight == 0 {
		n.stir(rt)
	}
}

// land ends the wait for the answer to a request's try.
func (n *Node) land(rt *route, r *Request) {
	rs := &n.router
	place := int(r.transit.ticket & (1<<ticketPlaceBits - 1))
	rs.sent[place], rs.vacant = nil, append(rs.vacant, place)
	r.transit.ticket = 0
	rt.inFlight--
}

// recall stops waiting for the answers of an owner that is gone.
func (n *Node) recall(rt *route) {
	for r := rt.first; r != nil; r = r.transit.next {
		if r.transit.ticket != 0 {
			n.land(rt, r)
			r.transit.doubtful = true
		}
	}
	rt.unsent, rt.rewound = rt.first, true
	n.stir(rt)
}
