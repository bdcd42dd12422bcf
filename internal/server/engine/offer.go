package engine

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file repairs the spans in which a member differs from the owner, a page at a time.

// lookBytes is what a page counts for each record that it only looks at.
const lookBytes = 16

// offerInTurn sends the next page, or has it wait for room in the peer's window. A
// catch-up that the slot's majority needs does not wait.
func (n *Node) offerInTurn(s *slot, f *follower) {
	p := f.peer
	if f.charge(0); f.leisurely && (len(p.offers) > 0 || p.offered >= n.limits.CatchUpBytes) {
		f.retryAt, p.offers = never, append(p.offers, s)
	} else {
		n.offer(s, f)
	}
}

// charge sets what the follower takes of its peer's window.
func (f *follower) charge(bytes int) {
	f.peer.offered += bytes - f.charged
	f.charged = bytes
}

func (n *Node) pumpOffers(p *peer) {
	for len(p.offers) > 0 && p.offered < n.limits.CatchUpBytes {
		s := p.offers[0]
		p.offers = p.offers[1:]
		if f := s.follower(p); f != nil && f.state == syncing && f.retryAt == never {
			n.offer(s, f)
		}
	}
}

func (n *Node) offer(s *slot, f *follower) {
	f.retryAt = n.awake + giveUpAfter
	var page listing
	if f.guessing {
		page = n.pushRecent(s, f)
	} else {
		page = n.list(s, f.todo[0])
	}
	if f.leisurely { // Urgent pages could fill the window for good.
		f.charge(min(page.size, n.limits.PageBytes))
	}
	if f.guessing && len(page.entries) == 0 && len(f.todo) == 1 && page.to == f.todo[0].to {
		n.sendSweep(s, f)
		return
	}
	m := binary.AppendUvarint(n.begin(msgOffer, s.id, s.lead.epoch), s.lead.seq)
	n.send(f.peer, page.append(wire.AppendBool(m, !f.guessing)))
}

// pushRecent guesses that the member lacks just what has changed since it was last
// caught up. It sends those states unasked, and lists the ones whose parts the member
// may have. A wrong guess costs a round trip: the sweep fails, and all is listed.
func (n *Node) pushRecent(s *slot, f *follower) listing {
	return n.walkPage(s, f.todo[0], func(page *listing, r table.Record) {
		changed := r.Stamp()
		if !r.Live() {
			changed = r.Ballot()
		}
		if !f.since.Less(changed) {
			page.size += lookBytes
			return
		}
		parts := s.registers.Parts(r)
		if page.count(r, parts); parts == nil || f.since.Epoch == 0 && parts.Bytes() < n.limits.PageBytes {
			n.repair(s, f, want{key: r.Key(), within: allIDs})
		} else {
			page.add(s, r)
		}
	})
}

// onOffer compares a page of the owner's listing with what is held here. Keys
// that a complete one does not list are absent at its ballot, and are accepted as such.
func (n *Node) onOffer(e envelope, r *wire.Reader) {
	ballot, complete, page := table.Ballot{Epoch: e.epoch, Seq: r.Uvarint()}, r.Bool(), readListing(r)
	s := n.admit(e, r)
	if s == nil || !s.through.Less(ballot) {
		return
	}
	s.fallBehind()
	var wants []byte
	shared := 0
	_ = page.each(func(theirs entry) { // readListing has checked the entries
		if theirs.stamp.Epoch == 0 {
			return
		}
		held := s.registers.Get(theirs.key)
		if held.Live() {
			shared++
		}
		if held.Stamp() != theirs.stamp && (held.Live() || theirs.key[0] == headerSpace || !n.atBrim()) {
			wants = n.wantFor(s, theirs.key, e.epoch).append(wants)
		}
	})
	if complete {
		for _, key := range unlisted(s, &page, shared) {
			n.acceptAs(s, n.tombstone([]byte(key)), ballot)
		}
	}
	n.askForMore(e.from, wire.AppendBytes(page.span.append(n.begin(msgWant, s.id, e.epoch)), wants))
}

// unlisted returns the registers that are live here and not in the page, given
// how many are live in both.
func unlisted(s *slot, page *listing, shared int) (keys []string) {
	s.registers.Walk(page.from, page.to, func(r table.Record) bool {
		if r.Live() {
			shared--
		}
		return true
	})
	if shared == 0 {
		return nil
	}
	listed := map[string]bool{}
	_ = page.each(func(e entry) { listed[string(e.key)] = e.stamp.Epoch != 0 })
	s.registers.Walk(page.from, page.to, func(r table.Record) bool {
		if r.Live() && !listed[string(r.Key())] {
			keys = append(keys, string(r.Key()))
		}
		return true
	})
	return keys
}

func (n *Node) onWant(e envelope, r *wire.Reader) {
	page, wants := readSpan(r), wire.NewReader(r.Bytes())
	s, f := n.answering(e, r)
	if f == nil || f.state != syncing || len(f.todo) == 0 || f.todo[0].from != page.from {
		return
	}
	for w := readWant(&wants); wants.Err() == nil; w = readWant(&wants) {
		if !n.repair(s, f, w) {
			// The next offer starts at this register, and so asks about its next page.
			page.to = min(max(table.PositionOf(w.key), page.from), page.to)
			break
		}
	}
	if !s.lead.serving {
		s.lead.progressAt = n.awake
	}
	if f.todo = f.todo.after(page.to); len(f.todo) > 0 {
		n.offerInTurn(s, f)
	} else {
		n.sendSweep(s, f)
	}
}

// repair answers a want, and reports whether one page was enough.
func (n *Node) repair(s *slot, f *follower, w want) bool {
	c, left := n.supply(s, w)
	c.Ballot = s.lead.ballot()
	n.send(f.peer, left.append(c.Append(n.begin(msgRepair, s.id, s.lead.epoch))))
	if left.empty() {
		n.stats.CatchUps++
	}
	return left.empty()
}
