package engine

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/wire"
)

// This file keeps a connection's order when its requests are sent again. Any of
// their first tries may have run, and not only a prefix of them: an owner can
// refuse one and run the next. So a request must not run now if a later write of
// its connection to that key already has. Ahead of the requests, the forwarder
// therefore names each such write, and the owner notes those that have run.

// stream is one connection's requests for one key.
type stream struct {
	session uint64
	key     string
}

// streamFrom is a stream at its owner.
type streamFrom struct {
	peer *peer
	stream
}

// sortOut fails the requests that may have run and cannot be sent again: a write
// with no id, and all that precedes one in its stream.
func (n *Node) sortOut(rt *route) {
	var blocked map[stream]bool
	for r, previous := rt.last, (*Request)(nil); r != nil; r = previous {
		if previous = r.transit.previous; !r.transit.doubtful {
			continue
		}
		id := stream{r.Session, string(r.Key)}
		if r.Kind == Write && r.Session != 0 {
			if blocked == nil {
				blocked = map[stream]bool{}
			}
			blocked[id] = true
		}
		if r.Kind == Write || blocked[id] {
			n.fail(rt, r, Overloaded)
		}
	}
}

// warn names the writes that are about to be sent again behind an earlier request
// of their stream, each with the number that its try is going to have. It
// reports whether there were any.
func (n *Node) warn(rt *route) (warned bool) {
	var begun map[stream]bool
	try := n.router.tries
	for r := rt.unsent; r != nil; r = r.transit.next {
		if try++; !r.transit.doubtful || r.Session == 0 {
			continue
		}
		if begun == nil {
			begun = map[stream]bool{}
		}
		id := stream{r.Session, string(r.Key)}
		if begun[id] && r.Kind == WriteOnce {
			n.sendWarning(rt, r, try)
			warned = true
		}
		begun[id] = true
	}
	return warned
}

func (n *Node) sendWarning(rt *route, r *Request, try uint64) {
	if rt.owner == n.self {
		n.heed(envelope{from: n.self, slot: rt.slot, epoch: rt.epoch}, try, r.Session, r.Key, r.Op)
		return
	}
	m := binary.AppendUvarint(binary.AppendUvarint(n.begin(msgWarning, rt.slot, rt.epoch), try), r.Session)
	n.send(rt.owner, wire.AppendBytes(wire.AppendBytes(m, r.Key), r.Op))
}

func (n *Node) onWarning(e envelope, r *wire.Reader) {
	try, session, key, op := r.Uvarint(), r.Uvarint(), r.Bytes(), r.Bytes()
	if !wellFormed(WriteOnce, key) {
		r.Fail()
	}
	if r.Err() == nil {
		n.heed(e, try, session, key, op)
	}
}

// heed notes a write that may have run, or whose first try may be among those that are
// put off. The requests that it concerns are in the same frame, so the note need only
// last for the batch.
func (n *Node) heed(e envelope, try, session uint64, key, op []byte) {
	s := n.slots[e.slot]
	if s == nil || !s.lead.admits() || s.lead.epoch != e.epoch || !s.lead.deferred[string(key)].fedBy(e.from) && n.open(s, key).register.Fresh(op) {
		return
	}
	if n.proposer.ranAhead == nil {
		n.proposer.ranAhead = map[streamFrom]uint64{}
	}
	n.proposer.ranAhead[streamFrom{e.from, stream{session, string(key)}}] = try
}

// overtaken reports whether a request would take effect behind a later write of
// its stream. One that has run already is merely answered from its receipt.
func (n *Node) overtaken(s *slot, f *forwarded, from origin) bool {
	return f.resentBy != 0 &&
		from.ticket>>ticketPlaceBits < n.proposer.ranAhead[streamFrom{from.peer, stream{f.resentBy, string(f.key)}}] &&
		(!f.kind.writes() || n.open(s, f.key).register.Fresh(f.op))
}
