package hub

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file tells which slots depend on a congested link. To hurry those, or to ask again, would only lengthen its queue.

// Congested is pacing.Pacer.Congested.
func (p *Port) Congested(peer *quorum.Peer) bool {
	return peer != p.self && p.choresWith(peer).congested
}

// NeedsCongested reports whether a slot has a congested member, and no majority of others that have not restarted.
func (p *Port) NeedsCongested(h *quorum.Header) bool {
	return slices.ContainsFunc(h.Members, func(m quorum.Member) bool { return p.Congested(m.Peer) }) &&
		!h.Majority(func(m *quorum.Member) bool { return m.Present() && !p.Congested(m.Peer) })
}

// AwaitsCongested reports whether such a slot's congested member has yet to answer all that it was sent before some time.
func (p *Port) AwaitsCongested(h *quorum.Header, before time.Duration) bool {
	return p.NeedsCongested(h) && slices.ContainsFunc(h.Members, func(m quorum.Member) bool {
		return m.Peer.Alive && p.Congested(m.Peer) && p.Answered(m.Peer) < before
	})
}
