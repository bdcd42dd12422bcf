package forward

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

// This file lets a crowd that reads one large value share a try, so that the value is copied and sent once.
//
// A read shares the try of the request just ahead of it in its slot's queue, if that is the same read and was sent
// in the same batch. Both had then arrived before the try left, and nothing of any connection lies between
// them. So it is as if the owner had run the two together. The read keeps its place and has a ticket of its own, and
// every rule for failures and resending holds for it as for any other.
//
// Reads of a value that is known to be small do not share. They cost little, and their owner must count them to know what is hot.
//
// Reads of different batches have tries of their own, which the owner may still answer together; see execute's echo.go.

// share reports whether a request that is being sent need not be, and then has it await the try ahead of it.
func (r *Router) share(rt *route, req *Request) bool {
	ahead := req.transit.previous
	if req.Kind != Read || req.transit.hash == rt.small || req.transit.doubtful || ahead == nil || ahead.Kind != Read || ahead.transit.doubtful {
		return false
	}
	sentNow := ahead.transit.ticket != 0 && ahead.transit.batch == r.batch
	// An owner answers a window of large reads at a time. The copies of that must fit the room for requests.
	hasRoom := int(ahead.transit.sharers)+2 <= r.Limits.PendingBytes/max(r.Limits.CostlyWindow, 1)
	if sentNow && hasRoom && bytes.Equal(ahead.Key, req.Key) && bytes.Equal(ahead.Op, req.Op) && !op.IsDrawn(req.Op) {
		req.transit.answeredBy, req.transit.sharers = ahead.transit.answeredBy, ahead.transit.sharers+1
	}
	return req.transit.answeredBy != req.transit.ticket
}

// awaits reports whether the answer to a try is also that of the request, which may be nil.
func (req *Request) awaits(ticket uint64) bool {
	return req != nil && req.transit.ticket != 0 && req.transit.answeredBy == ticket
}

// SharedReply is the one copy of a large reply that a crowd has been given.
type SharedReply struct {
	reply []byte
	// Forms is for the callers to share what they make of it.
	Forms sync.Map
}

func (r *Router) setReply(req *Request, reply []byte, shared *SharedReply) {
	switch req.Loan, r.lent = r.lent, nil; {
	case shared != nil && req.TakesShared:
		if shared.reply == nil {
			shared.reply = bytes.Clone(reply)
		}
		req.Reply, req.Shared = shared.reply, shared
	case r.handed != nil:
		req.Reply, r.handed = r.handed, nil
	default:
		req.Reply = append(pool.Borrow(req.Reply, len(reply)), reply...)
	}
}

// ReplyToAll gives several tries of one slot the same reply, which each of their nodes is sent once. It spoils the list.
func (r *Router) ReplyToAll(crowd []Origin, reply []byte) {
	for len(crowd) > 0 {
		to := crowd[0]
		m := msg.Reply{Ticket: to.Ticket, Outcome: msg.Answered, Reply: reply}
		crowd = slices.DeleteFunc(crowd[1:], func(other Origin) bool {
			sameLink := other.Peer == to.Peer && other.Generation == to.Generation
			if sameLink {
				m.Outcome, m.Others = msg.AnsweredAll, binary.LittleEndian.AppendUint64(m.Others, other.Ticket)
			}
			return sameLink
		})
		r.deliver(to, &m)
	}
}

// takeAnswers is OnReply for msg.AnsweredAll.
func (r *Router) takeAnswers(from *quorum.Peer, m *msg.Reply) {
	one, shared := msg.Reply{Ticket: m.Ticket, Outcome: msg.Answered, Reply: m.Reply}, new(SharedReply)
	r.takeAnswer(from, &one, shared)
	for others := wire.NewReader(m.Others); others.Len() > 0; {
		one.Ticket = others.Uint64()
		r.takeAnswer(from, &one, shared)
	}
}
