package paxos

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file is the second half of a takeover. The candidate confirms its promises, and
// learns in the same step where the quorum is not consistent. There it adopts, for each
// register, the state with the highest effective ballot.

// adoptionSeq is the seq at which a new owner holds what it has found.
const adoptionSeq = table.AdoptionSeq

// mostFetchers bounds a node's campaigns that await registers at a time. Nothing says how large those are,
// and all else on their links waits behind them.
const mostFetchers = 2

type merge struct {
	ranges []table.Range
	differ delta.Marks
	todo   delta.Spans
	// fetching names the registers that have been asked for, and of whom.
	fetching map[string]*quorum.Peer
	// paged are those that one answer has not resolved. They take turns with the draft.
	paged []string
	pages int
}

// account is what an elector has said of its copy.
type account struct {
	copy    surveyedCopy
	listing delta.Listing
}

// survey asks again each run that has promised. One may have restarted on an old disk
// since, and helped another candidate to the same epoch. Nothing is written before all
// have answered, so of two such candidates at most one goes on.
func (c *candidate) survey() {
	c.phase, c.headerData = surveying, bytes.Clone(c.countedBy())
	c.electors = slices.DeleteFunc(c.electors, func(el elector) bool { return !el.agrees })
	accounts := make([]account, len(c.electors))
	for i := range c.electors {
		c.electors[i].account = &accounts[i]
	}
	c.ranges = c.slot.registers.Ranges()
	c.differ = make(delta.Marks, len(c.ranges))
	c.askElectors(&msg.Survey{Ranges: c.ranges, Through: c.slot.through})
}

func (c *candidate) askElectors(question msg.Body) {
	c.slot.emit(Event{Kind: CampaignAdvanced})
	for i := range c.electors {
		c.electors[i].answered = false
		c.slot.send(c.electors[i].peer, c.epoch, question)
	}
}

func (c *candidate) onSurveyed(el *elector, m *msg.Surveyed) {
	el.answered, el.copy = true, surveyedCopy{m.Copy, c.slot.node.Date}
	el.copy.Patches = bytes.Clone(m.Copy.Patches)
	c.differ.Add(m.Marks)
	if !c.allAnswered() {
		return
	}
	c.phase, c.todo = merging, c.differ.Spans(c.ranges)
	if len(c.todo) > 0 && c.mergeByPatches() {
		c.todo = nil
	}
	c.mergeNext()
}

// yieldToFurthest leaves the slot to the member with the latest exact copy, if the listing will be long, going by a
// page that has this end. That member needs none. It does so once, as the other may be unable to take over.
func (c *candidate) yieldToFurthest(end table.Position) bool {
	s, best := c.slot, c.furthest()
	long := c.todo.Width() > (end-c.todo[0].From)*table.Position(s.node.limits.FetchPages)
	if !long || c.basis != byTrust || s.leeway.yielded || !s.through.Less(best.copy.Through) || !c.header.Votes(best.peer) || best.peer.Full() {
		return false
	}
	s.leeway.yielded = true
	c.leaveTo(best.peer)
	return true
}

// mergeNext asks for the next page, or ends the merge. The quorum was counted by one header,
// so the candidate wins only if that is the header which the merge has chosen.
func (c *candidate) mergeNext() {
	switch {
	case len(c.todo) > 0:
		c.askElectors(&msg.List{Span: c.todo[0]})
	case c.basis != bySalvage && !bytes.Equal(c.slot.registers.Get(headerKey).Head(), c.headerData):
		c.fail(Interrupted) // The quorum was counted by a header that none of it holds.
	case c.basis == byTrust:
		c.win()
	default:
		c.nameElectors()
	}
}

func (c *candidate) onListed(el *elector, m *msg.Listed) {
	if m.From != c.todo[0].From {
		return
	}
	el.answered, el.listing = true, m.Listing
	el.listing.Entries = bytes.Clone(m.Entries)
	if c.allAnswered() {
		c.mergePage()
	}
}

// mergePage resolves every register in the span that all listings cover.
func (c *candidate) mergePage() {
	end := table.End
	for i := range c.electors {
		end = min(end, c.electors[i].listing.To)
	}
	if c.yieldToFurthest(end) {
		return
	}
	keys, views := collate(c.electors, end)
	c.todo, c.fetching = c.todo.After(end), map[string]*quorum.Peer{}
	var lacking []string
	for _, key := range keys {
		if !c.resolve([]byte(key), views[key]) {
			c.fail(Interrupted)
			return
		}
		if c.fetching[key] != nil {
			lacking = append(lacking, key)
		}
	}
	if len(lacking) == 0 {
		c.mergeNext()
	} else {
		c.fetchAll(lacking)
	}
}

// fetchAll asks for the registers that a page has shown to be missing here, unless too many campaigns do so.
func (c *candidate) fetchAll(keys []string) {
	n := c.slot.node
	n.fetchers = slices.DeleteFunc(n.fetchers, func(f *candidate) bool { return f == c })
	if holder := c.fetching[keys[0]]; n.Fetchers()+n.OtherFetchers >= mostFetchers && c.header.Votes(holder) {
		c.leaveTo(holder)
		return
	}
	n.fetchers = append(n.fetchers, c)
	for _, key := range keys {
		c.fetch(key)
	}
}

// Fetchers returns how many campaigns await registers.
func (n *Node) Fetchers() int {
	n.fetchers = slices.DeleteFunc(n.fetchers, func(f *candidate) bool { return f.slot.candidate != f || len(f.fetching) == 0 })
	return len(n.fetchers)
}

// Fetches reports whether the slot's campaign awaits a register from a peer of which something holds.
func (s *Slot) Fetches(from func(*quorum.Peer) bool) bool {
	for _, holder := range s.candidate.fetching {
		if from(holder) {
			return true
		}
	}
	return false
}

// collate gives each listed key one entry for each elector. Where an elector has
// no record, the register is absent there, accepted at its floor.
func collate(electors []elector, end table.Position) (keys []string, views map[string][]delta.Entry) {
	views = map[string][]delta.Entry{}
	for i := range electors {
		for e := range electors[i].listing.All {
			view := views[string(e.Key)]
			if view == nil {
				if table.PositionOf(e.Key) >= end {
					continue
				}
				view = make([]delta.Entry, len(electors))
				for j := range view {
					view[j].Ballot = electors[j].listing.Floor
				}
				keys = append(keys, string(e.Key))
				views[keys[len(keys)-1]] = view
			}
			view[i] = e
		}
	}
	return keys, views
}

// resolve makes the register's latest state the one held here, or notes who has it. That is the
// state with the highest ballot, as in Paxos: if any was chosen, it is that one or one derived
// from it.
func (c *candidate) resolve(key []byte, view []delta.Entry) bool {
	latest, split := 0, false
	for i, e := range view {
		split = split || e.FirstBallot != view[0].FirstBallot
		if view[latest].Ballot.Less(e.Ballot) {
			latest = i
		}
	}
	if split && key[0] != HeaderSpace {
		c.slot.node.Stats.RepairWrites++
	}
	c.noteArrears(view, view[latest])
	switch firstBallot := view[latest].FirstBallot; {
	case firstBallot == c.slot.registers.Get(key).FirstBallot():
	case firstBallot.Epoch == 0:
		return c.adopt(tombstone(key))
	default:
		c.fetching[string(key)] = c.electors[latest].peer
	}
	return true
}

// noteArrears remembers which electors lack a register's latest state, and since when.
func (c *candidate) noteArrears(view []delta.Entry, latest delta.Entry) {
	since := cmp.Or(latest.FirstBallot, latest.Ballot)
	since.Seq = max(since.Seq, 1) - 1
	for i, e := range view {
		switch el := &c.electors[i]; {
		case e.FirstBallot == latest.FirstBallot:
		case el.arrears == nil:
			el.arrears = &arrears{spans: c.differ.Spans(c.ranges), since: since}
		case since.Less(el.arrears.since):
			el.arrears.since = since
		}
	}
}

func (c *candidate) adoptionBallot() table.Ballot {
	return table.Ballot{Epoch: c.epoch, Seq: adoptionSeq}
}

func (c *candidate) adopt(state table.Change) bool { return c.slot.acceptAs(state, c.adoptionBallot()) }

func (c *candidate) fetch(key string) {
	c.slot.emit(Event{Kind: CampaignAdvanced})
	c.slot.askForMore(c.fetching[key], c.epoch, &msg.Fetch{Want: c.slot.want([]byte(key), c.epoch)})
}

func (c *candidate) onFetched(from *quorum.Peer, m *msg.Fetched) {
	key := string(m.State.Key)
	if c.fetching[key] != from {
		return
	}
	hasTurn := len(c.paged) == 0 || c.paged[0] == key
	taken := !hasTurn || c.slot.makesRoomFor(&m.Page, c.knownChosen())
	if hasTurn && taken {
		c.slot.notePage(&m.Page, c.epoch)
	}
	switch {
	case taken && c.adopt(m.State.Change):
		c.endFetch(key)
	case m.Left.Empty() || hasTurn && c.slot.refuses(&m.State.Change): // A member with room, or with that state, must take over.
		c.fail(Interrupted)
	default:
		if !slices.Contains(c.paged, key) {
			c.paged = append(c.paged, key)
		}
		if hasTurn && !c.giveWay(from) {
			c.fetch(key)
		}
	}
}

// knownChosen returns a ballot as of which the slot's quorums have every register. A salvage may have lost them all.
func (c *candidate) knownChosen() table.Ballot {
	if c.basis == bySalvage {
		return table.Ballot{}
	}
	return c.header.Chosen
}

func (c *candidate) endFetch(key string) {
	delete(c.fetching, key)
	i := slices.Index(c.paged, key)
	if i >= 0 {
		c.paged = slices.Delete(c.paged, i, i+1)
	}
	if len(c.fetching) == 0 {
		c.mergeNext()
	} else if i == 0 && len(c.paged) > 0 {
		c.fetch(c.paged[0])
	}
}

// giveWay leaves the slot to the holder of a register that is slow to fetch, which can
// serve without that wait. It does so once, as the holder may be unable to take over.
func (c *candidate) giveWay(holder *quorum.Peer) bool {
	s := c.slot
	c.pages++
	if c.pages < s.node.limits.FetchPages || s.copying.gaveWay || !c.header.Votes(holder) {
		return false
	}
	s.copying.gaveWay = true
	c.leaveTo(holder)
	return true
}

func (c *candidate) leaveTo(holder *quorum.Peer) {
	c.abandon(holder)
	c.slot.vacate(holder, c.epoch, Resigned)
}
