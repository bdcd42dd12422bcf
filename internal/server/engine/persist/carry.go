package persist

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/table"
)

// carrier keeps disk use in proportion to live data. Beside its new states each commit carries
// some unchanged ones, taking the slots in turn. A slot's turn writes again all that it has in
// commits before a watermark. When every slot has had a turn since, those commits hold nothing
// that is needed, and their space is free.
//
// The watermark lags behind the newest commit, so most registers that are in use have been
// written after it anyway, and are skipped.
//
// The file says how much is to be carried, and each engine does the part that its own slots are of
// all. So an engine at rest does not keep the oldest commits while another fills the file.
type carrier struct {
	node   *paxos.Node
	limits *limit.Limits
	file   *view

	// first is the number of this run's first commit.
	first uint64
	// turns has each slot, in the order of their watermarks. enlisted is how many of those known have joined.
	turns    fifo.Queue[turn]
	enlisted int
	// underWay is the watermark of the first slot's turn, once that has begun.
	underWay mark
	cursor   cursor
	// draft is the last that the turn has begun to carry. The commits since the watermark lack none of its parts below draftLacks.
	draft      *table.Draft
	draftLacks table.Ballot
	// saved is holdings.saved, and saving that of the turn under way.
	saved, saving int64

	// credit is the bytes that may be carried; a large part overdraws it.
	credit int
	// counted is how much of the file's earnings has gone into that.
	counted int64
	// shrinking asks for a commit even without new states.
	shrinking bool
	change    table.Change

	// stages and largest describe the turns, but only while the disk is tight.
	stages  []stage
	largest int64
}

// turn says that a slot needs no commit before the mark.
type turn struct {
	slot *paxos.Slot
	mark
	// saved is its part of holdings.saved.
	saved int64
}

// cursor says how far a turn has come.
type cursor struct {
	position table.Position
	// key and part are set if only some of a register's parts have been carried, or of its draft's.
	key   []byte
	part  table.Ballot
	draft bool
	// last is the newest of the register's parts when its turn came. Later ones are in later commits, and a turn
	// that went on to them might never end.
	last table.Ballot
	// installs is the slot's count as of then.
	installs uint32
}

const (
	// shrinkStep is what a commit carries when live data has shrunk.
	shrinkStep = 256 << 10
	// passStep is the size to which a pass fills each commit.
	passStep = 1 << 20
	// wholeShare is the part of Limits.UnstoredBytes that one step of a pass may carry.
	wholeShare = 4
	// skipCost is the credit that it takes to skip a record. It is about twice a small
	// record's size, since looking at one costs the processor as much as storing it.
	skipCost = 128
	// shortestRound is the least new bytes over which a round of turns is spread, as a multiple of Limits.KeptBytes.
	// It takes no more than one part in roundShare of the disk.
	shortestRound, roundShare = 64, 32
	// hardStateBytes bounds what a slot stores beside its registers.
	hardStateBytes = 256
)

// size bounds what it takes to write all of it again.
func (h holdings) size() int64 { return h.bytes + h.slots*hardStateBytes }

// start takes up the turns where the last run left them, so that frequent restarts do not
// keep the disk full. Carried has the commit from which each slot's last turn needs the file.
func (c *carrier) start(f *File, carried map[uint16]uint64) {
	var turns []turn
	for _, s := range c.node.Known() {
		turns = append(turns, turn{slot: s, mark: f.loaded(carried[s.ID()])})
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.commit, b.commit) })
	for _, t := range turns {
		c.turns.Push(t)
	}
	c.first, c.enlisted = f.number, len(turns)
}

// ordinal counts this run's commits from 1. Records that were loaded have 0. A record has that
// of the commit which was open as its step began, and may have gone into a later one.
func (c *carrier) ordinal(commit uint64) uint32 { return uint32(commit + 1 - c.first) }

// part says what the engine needs of the file. The turns are in order of their marks, so the
// first has the oldest commit.
func (c *carrier) part() part {
	held := c.node.Table.Usage()
	p := part{holdings: holdings{slots: int64(c.turns.Len()), records: held.Records, bytes: held.Bytes, receiptBytes: held.ReceiptBytes, saved: c.saved}, keepFrom: needsNothing}
	if p.largest = p.live(); c.stages != nil {
		p.stages, p.largest = c.stages, c.largest
	}
	if c.turns.Len() > 0 {
		p.keepFrom, p.keepOffset = c.turns.Nth(0).commit, c.turns.Nth(0).offset
	}
	return p
}

// newest returns the mark of the last turn, or else the given one.
func (c *carrier) newest(otherwise mark) mark {
	if c.turns.Len() == 0 {
		return otherwise
	}
	return c.turns.Nth(c.turns.Len() - 1).mark
}

func (c *carrier) keptBytes() int64 {
	if c.turns.Len() == 0 {
		return 0
	}
	return c.file.written - c.turns.Nth(0).offset
}

// tick notices if deletions have left the disk far larger than what is live, which new
// writes alone might never mend. A file at rest needs no slack for them.
func (c *carrier) tick(atRest bool) {
	total := c.file.total
	total.saved = 0
	expected := 3*total.size() + 2*lag(total, c.file.full) + total.records*skipCost + 2*shrinkStep
	most := expected + 4*c.limits.KeptBytes + c.leastRound()
	if atRest {
		most = max(expected, c.limits.KeptBytes)
	}
	c.shrinking = c.file.window > most
}

func (c *carrier) leastRound() int64 {
	return min(shortestRound*c.limits.KeptBytes, cmp.Or(c.file.capacity, math.MaxInt64)/roundShare)
}

// earnings is how much is to be carried for a step's new bytes. With little data that is less than usual, or one busy
// register would have every slot take dozens of turns a second.
func (c *carrier) earnings(fresh int) int64 {
	usual := earnings(fresh, c.file.full)
	if size, least := c.file.total.size(), c.leastRound(); size < least && !c.file.full {
		return (usual*size + least - 1) / least
	}
	return usual
}

// add appends the engine's share of unchanged states to a step's new records, which have earned own. It reports
// whether it has left some of that share for the next step.
func (c *carrier) add(payload []byte, own int64) (_ []byte, more bool) {
	c.enlist()
	c.earn(c.file.earned + own)
	if c.file.passUntil != 0 {
		return c.addToPass(payload)
	}
	if c.keptBytes() <= c.limits.KeptBytes || !c.behind() {
		c.credit = min(c.credit, 0)
		return payload, false
	}
	later := max(c.credit-max(int(own), c.limits.CarryBytes), 0)
	if c.credit-later > c.file.room {
		later = c.credit - c.file.room
	}
	c.credit -= later
	payload = pool.Move(payload, c.credit)
	for c.credit > 0 && c.behind() {
		before := len(payload)
		payload = c.goOn(payload, c.turns.Nth(0).slot)
		c.credit -= len(payload) - before
	}
	c.credit += later
	return payload, later > 0
}

// enlist puts each new slot at the end of the queue, with the mark of the slot before it. That
// keeps the marks in order. The present watermark would not: a turn that is under way joins the
// queue later, with an earlier one.
func (c *carrier) enlist() {
	for _, s := range c.node.Known()[c.enlisted:] {
		c.turns.Push(turn{slot: s, mark: c.newest(c.file.watermark)})
		c.enlisted++
	}
}

// earn adds the engine's share of what the file has earned since the last step.
func (c *carrier) earn(earned int64) {
	gain := max(earned-c.counted, 0)
	c.counted += gain
	if c.shrinking {
		gain, c.shrinking = gain+shrinkStep, false
	}
	if own := c.part().size(); gain > 0 && own > 0 {
		share := float64(own) / float64(max(c.file.total.size(), own))
		c.credit += int(math.Ceil(float64(gain) * share))
	}
}

// passing reports whether the engine has yet to do its part of a pass.
func (c *carrier) passing() bool { return c.needsBefore(c.file.passUntil) }

// addToPass is add in a pass, which has room for one turn of each slot and no more. A turn from
// before it would not count. A restart begins a turn again, so once there is no room
// for that, the rest of it goes into one commit, unless the slot is too large for one step.
func (c *carrier) addToPass(payload []byte) (_ []byte, more bool) {
	if c.passing() && c.underWay.commit < c.file.passUntil {
		c.underWay = mark{}
	}
	// New records may not outrun it, or they would use their allowance up.
	least, most := int(earnings(len(payload), true)), c.limits.UnstoredBytes/wholeShare
	if c.file.openBytes < passStep {
		least, more = max(least, c.limits.CarryBytes), true
	}
	if order := c.file.order; order.step > 0 {
		if least = min(least, order.step); int64(c.file.openBytes) >= order.stride {
			least, more = 0, false
		}
	}
	for done := 0; c.passing() && done < most && (done < least && c.mayGoOn() || c.mustFinish(done, most)); {
		before := len(payload)
		c.credit = c.limits.CarryBytes
		payload = c.goOn(payload, c.turns.Nth(0).slot)
		done += len(payload) - before
	}
	c.credit = 0
	return payload, more && c.passing() && c.mayGoOn()
}

func (c *carrier) mayGoOn() bool { return c.underWay.commit != 0 || c.hasItsTurn() }

// mustFinish reports whether the turn under way is to end in a step that has carried so much, and may carry no more than most.
func (c *carrier) mustFinish(done, most int) bool {
	return c.underWay.commit != 0 && int64(done) >= c.file.wasteable && c.turns.Nth(0).slot.Registers().Bytes() <= int64(most)
}

// behind reports whether some slot needs a commit before the watermark.
func (c *carrier) behind() bool { return c.needsBefore(c.file.watermark.commit) }

func (c *carrier) needsBefore(commit uint64) bool {
	return c.turns.Len() > 0 && c.turns.Nth(0).commit < commit
}

// goOn takes the next step of a slot's turn.
//
// A draft is carried first. One that was forked in this turn is carried after its register, since it may rest on
// parts that the turn had not reached. What has been carried of a draft is not carried again once that is installed:
// a pass has room for each part only once.
func (c *carrier) goOn(payload []byte, s *paxos.Slot) []byte {
	registers, at := s.Registers(), c.cursor
	end := len(payload) + c.credit
	switch {
	case c.underWay.commit == 0:
		c.underWay, c.cursor, c.saving = c.file.watermark, cursor{}, 0
		if c.draft, c.draftLacks = registers.StoredDraft(), (table.Ballot{}); c.draft != nil {
			c.cursor.key, c.cursor.draft = c.draft.Key, true
		}
		return s.AppendDates(s.AppendHardState(payload))
	case at.key != nil:
		c.cursor = cursor{position: at.position}
		switch {
		case at.draft && c.draft == registers.StoredDraft():
			return c.carryDraft(payload, s, end)
		case at.draft && (!c.draft.Installed || at.position <= table.PositionOf(at.key)): // It is gone, or its register is yet to come.
			return payload
		case at.draft || at.installs != s.DraftsInstalled(): // The register's parts may now be a draft's.
			at.part, at.last = c.firstLacking(at.key), table.LastID
		}
		if r := registers.Get(at.key); r != nil {
			return c.carryRecord(payload, s, r, at.part, at.last, end)
		}
		return payload
	case at.position < table.End:
		position := registers.Walk(at.position, table.End, func(r table.Record) bool {
			if c.writtenSinceWatermark(r) && !registers.StoredDraft().For(r.Key()) {
				c.credit, end = c.credit-skipCost, end-skipCost
				c.saving += max(2*registers.BytesOf(r)-skipCost, 0) // as many new bytes would have gone with it
			} else {
				payload = c.carryRecord(payload, s, r, c.firstLacking(r.Key()), table.LastID, end)
			}
			return len(payload) < end && c.cursor.key == nil
		})
		c.cursor.position = position
		return payload
	}
	if c.underWay.commit < c.newest(mark{}).commit {
		panic("persist: the turns are out of order, so a commit that is needed could be freed")
	}
	c.saved += c.saving - c.turns.Pop().saved
	c.turns.Push(turn{s, c.underWay, c.saving})
	payload = s.AppendCarried(payload, c.underWay.commit)
	c.underWay = mark{}
	return payload
}

// firstLacking returns the ID from which a register's parts are to be carried.
func (c *carrier) firstLacking(key []byte) table.Ballot {
	if c.draft.For(key) && c.draft.Installed {
		return c.draftLacks
	}
	return table.Ballot{}
}

// writtenSinceWatermark reports whether all of a record is in commits that will be kept. It compares
// distances from the present commit, which stay right when the 32-bit ordinals wrap around.
func (c *carrier) writtenSinceWatermark(r table.Record) bool {
	return c.underWay.commit >= c.first && uint64(c.ordinal(c.file.open)-r.When().Commit) <= c.file.open-c.underWay.commit
}

// carryRecord appends a record with its parts between two IDs.
func (c *carrier) carryRecord(payload []byte, s *paxos.Slot, r table.Record, from, last table.Ballot, end int) []byte {
	r.Describe(&c.change)
	cut := c.takeParts(s, s.Registers().Parts(r), from, last, end-len(payload))
	r.SetCommit(c.ordinal(c.file.open), !cut && from == table.Ballot{})
	payload = s.AppendChange(payload, &c.change, r.When())
	if draft := s.Registers().StoredDraft(); !cut && draft.For(r.Key()) && draft.Forked && draft != c.draft {
		c.draft, c.draftLacks = draft, table.Ballot{}
		payload = c.carryDraft(payload, s, end)
	}
	return payload
}

func (c *carrier) carryDraft(payload []byte, s *paxos.Slot, end int) []byte {
	parts, from := s.Registers().DraftParts(), c.draftLacks
	c.change.Reset()
	c.change.Key, c.change.Sum = s.Registers().StoredDraft().Key, parts.Sum()
	if c.draftLacks = table.LastID; c.takeParts(s, parts, from, table.LastID, end-len(payload)) {
		c.cursor.draft, c.draftLacks = true, c.cursor.part
	}
	return s.AppendDraft(payload, &c.change)
}

// takeParts adds parts between two IDs to the change. If they do not fit, it stops
// the cursor at the first that is left, unless another key of the same position has stopped it.
func (c *carrier) takeParts(s *paxos.Slot, parts *table.Parts, from, last table.Ballot, room int) (cut bool) {
	if parts == nil {
		return false
	}
	parts.Ascend(from, func(part table.Part) bool {
		if last.Less(part.ID) {
			return false
		}
		cut = room <= 0 && len(c.change.Add) > 0 && c.cursor.key == nil
		if cut {
			c.cursor.key, c.cursor.part, c.cursor.installs = bytes.Clone(c.change.Key), part.ID, s.DraftsInstalled()
		} else {
			c.change.Add, room = append(c.change.Add, part), room-len(part.Data)
		}
		return !cut
	})
	if cut {
		parts.DescendFrom(last, func(newest table.Part) bool { c.cursor.last = newest.ID; return false })
	}
	return cut
}
