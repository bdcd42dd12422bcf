package engine

import (
	"bytes"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file is the second half of a takeover. The candidate confirms its
// promises, and learns in the same step where the quorum is not consistent.
// There it adopts, for each register, the state with the highest effective ballot.

// adoptionSeq is the seq at which a new owner holds what it has found.
const adoptionSeq = 1

type merge struct {
	ranges []table.Range
	differ []bool
	todo   spans
	// fetching names the registers that have been asked for, and of whom.
	fetching map[string]*peer
	// paged are those that one answer has not settled. They take turns with the draft.
	paged [][]byte
	pages int
}

func (n *Node) survey(s *slot, c *campaign) {
	c.phase = surveying
	c.electors = slices.DeleteFunc(c.electors, func(el elector) bool { return !el.agrees })
	c.ranges = s.registers.Ranges()
	c.differ = make([]bool, len(c.ranges))
	n.askElectors(s, c, appendRanges(n.begin(msgSurvey, s.id, c.epoch), c.ranges))
}

func (n *Node) askElectors(s *slot, c *campaign, message []byte) {
	n.campaignAt(s, n.awake+giveUpAfter)
	for i := range c.electors {
		c.electors[i].answered = false
		n.send(c.electors[i].peer, message)
	}
}

// promisedTo returns the slot if its promise is still the message's epoch, and
// nothing has been accepted under it but what the candidate has adopted itself.
func (n *Node) promisedTo(e envelope, r *wire.Reader) *slot {
	if r.Err() != nil {
		return nil
	}
	s := n.slot(e.slot)
	if s.promise != e.epoch {
		n.reject(e, s)
		return nil
	}
	return s
}

func (n *Node) onSurvey(e envelope, r *wire.Reader) {
	ranges := readRanges(r)
	if s := n.promisedTo(e, r); s != nil {
		n.send(e.from, appendDiffering(n.begin(msgSurveyed, s.id, e.epoch), s, ranges))
	}
}

func (n *Node) onSurveyed(e envelope, r *wire.Reader) {
	answer := r.Bytes()
	s, el := n.awaited(e, surveying, r)
	if el == nil {
		return
	}
	c := s.campaign
	el.answered = true
	if markDiffering(c.differ, answer); c.allAnswered() {
		c.phase, c.todo = merging, spansOf(c.ranges, c.differ)
		n.mergeNext(s, c)
	}
}

func (n *Node) mergeNext(s *slot, c *campaign) {
	switch {
	case len(c.todo) > 0:
		n.askElectors(s, c, c.todo[0].append(n.begin(msgList, s.id, c.epoch)))
	case c.basis == bySalvage || bytes.Equal(s.registers.Get(headerKey).Head(), c.headerData):
		n.beginTenure(s, c)
	default:
		// The quorum was counted by a header that none of it holds.
		n.failCampaign(s)
	}
}

func (n *Node) onList(e envelope, r *wire.Reader) {
	within := readSpan(r)
	if s := n.promisedTo(e, r); s != nil {
		page := n.list(s, within)
		n.send(e.from, page.append(n.begin(msgListing, s.id, e.epoch)))
	}
}

func (n *Node) onListing(e envelope, r *wire.Reader) {
	page := readListing(r)
	s, el := n.awaited(e, merging, r)
	if el == nil || page.from != s.campaign.todo[0].from {
		return
	}
	page.entries = bytes.Clone(page.entries)
	el.answered, el.listing = true, page
	if c := s.campaign; c.allAnswered() {
		n.mergePage(s, c)
	}
}

// mergePage settles every register in the span that all listings cover.
func (n *Node) mergePage(s *slot, c *campaign) {
	end := table.End
	for i := range c.electors {
		end = min(end, c.electors[i].listing.to)
	}
	keys, views := collate(c.electors, end)
	c.todo, c.fetching = c.todo.after(end), map[string]*peer{}
	for _, key := range keys {
		if !n.settle(s, c, []byte(key), views[key]) {
			n.failCampaign(s)
			return
		}
	}
	if len(c.fetching) == 0 {
		n.mergeNext(s, c)
	}
}

// collate gives each listed key one entry for each elector. Where an elector has
// no record, the register is absent there, accepted at its floor.
func collate(electors []elector, end table.Position) (keys []string, views map[string][]entry) {
	views = map[string][]entry{}
	for i := range electors {
		_ = electors[i].listing.each(func(e entry) { // readListing has checked the entries
			view := views[string(e.key)]
			if view == nil {
				if table.PositionOf(e.key) >= end {
					return
				}
				view = make([]entry, len(electors))
				for j := range view {
					view[j].ballot = electors[j].listing.floor
				}
				keys = append(keys, string(e.key))
				views[keys[len(keys)-1]] = view
			}
			view[i] = e
		})
	}
	return keys, views
}

// settle makes the register's latest state the one held here, or asks for it.
func (n *Node) settle(s *slot, c *campaign, key []byte, view []entry) bool {
	latest, split := 0, false
	for i, e := range view {
		if split = split || e.stamp != view[0].stamp; view[latest].ballot.Less(e.ballot) {
			latest = i
		}
	}
	if split && key[0] != headerSpace {
		n.stats.RepairWrites++
	}
	switch stamp, holder := view[latest].stamp, c.electors[latest].peer; {
	case stamp == s.registers.Get(key).Stamp():
	case stamp.Epoch == 0:
		return n.acceptAs(s, n.tombstone(key), table.Ballot{Epoch: c.epoch, Seq: adoptionSeq})
	default:
		c.fetching[string(key)] = holder
		n.fetch(s, c, key)
	}
	return true
}

func (n *Node) fetch(s *slot, c *campaign, key []byte) {
	n.campaignAt(s, n.awake+giveUpAfter)
	n.askForMore(c.fetching[string(key)], n.wantFor(s, key, c.epoch).append(n.begin(msgFetch, s.id, c.epoch)))
}

func (n *Node) onFetch(e envelope, r *wire.Reader) {
	w := readWant(r)
	if s := n.promisedTo(e, r); s != nil {
		change, left := n.supply(s, w)
		n.send(e.from, left.append(change.Append(n.begin(msgFetched, s.id, e.epoch))))
	}
}

func (n *Node) onFetched(e envelope, r *wire.Reader) {
	change, s := &n.incoming, n.slots[e.slot]
	change.Read(r)
	left := readIDSpan(r)
	if r.Err() != nil || s == nil {
		return
	}
	c := s.campaign
	if c == nil || c.epoch != e.epoch || c.fetching[string(change.Key)] != e.from {
		return
	}
	hasTurn := len(c.paged) == 0 || bytes.Equal(c.paged[0], change.Key)
	if hasTurn {
		n.notePage(s, change, left, c.epoch)
	}
	switch {
	case n.acceptAs(s, change, table.Ballot{Epoch: c.epoch, Seq: adoptionSeq}):
		n.endFetch(s, c, change.Key)
	case left.empty():
		n.failCampaign(s)
	default:
		if !slices.ContainsFunc(c.paged, isKey(change.Key)) {
			c.paged = append(c.paged, bytes.Clone(change.Key))
		}
		if hasTurn && !n.yield(s, c, e.from) {
			n.fetch(s, c, c.paged[0])
		}
	}
}

func isKey(key []byte) func([]byte) bool {
	return func(other []byte) bool { return bytes.Equal(key, other) }
}

func (n *Node) endFetch(s *slot, c *campaign, key []byte) {
	delete(c.fetching, string(key))
	i := slices.IndexFunc(c.paged, isKey(key))
	if i >= 0 {
		c.paged = slices.Delete(c.paged, i, i+1)
	}
	if len(c.fetching) == 0 {
		n.mergeNext(s, c)
	} else if i == 0 && len(c.paged) > 0 {
		n.fetch(s, c, c.paged[0])
	}
}

// yield leaves the slot to the holder of a register that is slow to fetch, which can
// serve without that wait. It does so once, as the holder may be unable to take over.
func (n *Node) yield(s *slot, c *campaign, holder *peer) bool {
	if c.pages++; c.pages < n.limits.FetchPages || s.copying.yielded || !n.fit(holder) || !c.header.votes(holder) {
		return false
	}
	s.copying.yielded = true
	for _, m := range c.header.members {
		if m.peer != n.self {
			n.sendResign(m.peer, s, c.epoch, holder.id)
		}
	}
	n.abandon(s)
	n.vacate(s, c.epoch, holder.id)
	return true
}
