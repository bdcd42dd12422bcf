package persist

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/table"
)

// carrier keeps disk use in proportion to live data. Beside its new states each commit carries
// some unchanged ones, taking the slots in turn. A slot's turn writes again all that it has in
// commits before a horizon. When every slot has had a turn since, those commits hold nothing
// that is needed, and their space is free.
//
// The horizon lags behind the newest commit, so most registers that are in use have been
// written after it anyway, and are skipped.
type carrier struct {
	node   *paxos.Node
	limits *limit.Limits
	full   bool

	// number is that of the next commit, and first that of this run's first.
	number, first uint64
	// written is the size of all commits so far.
	written int64
	// horizon never falls. marks are some later commits, which it becomes in turn.
	horizon mark
	marks   fifo.Queue[mark]

	// turns has each slot, in the order of their horizons. enlisted counts them.
	turns    fifo.Queue[turn]
	enlisted int
	// underWay is the horizon of the first slot's turn, once that has begun.
	underWay mark
	cursor   cursor

	// credit is the bytes that may be carried; a large part overdraws it.
	credit int
	// matched is how much of the next commit has had its share.
	matched int
	// shrinking asks for a commit even without new states.
	shrinking bool
	change    table.Change
}

// mark is a commit, and the size of all before it.
type mark struct {
	commit uint64
	offset int64
}

// turn says that a slot needs no commit before the mark.
type turn struct {
	slot *paxos.Slot
	mark
}

// cursor says how far a turn has come.
type cursor struct {
	position table.Position
	// key and part are set if only some of a register's parts have been carried, or of its draft's.
	key   []byte
	part  table.Ballot
	draft bool
	// draftsEnded is the slot's count as of then.
	draftsEnded uint32
}

const (
	// commitFraming is about what the store adds to a payload. commitOverhead also
	// leaves room in a block for the last record carried.
	commitFraming  = 88
	commitOverhead = commitFraming + 300
	// shrinkStep is what a commit carries when live data has shrunk.
	shrinkStep = 256 << 10
	// lagPerRecord sets how far the horizon lags: about one and a half small records for each that is held.
	lagPerRecord = 96
	// skipCost is the credit that it takes to skip a record. It is about twice a small
	// record's size, since looking at one costs the processor as much as storing it.
	skipCost = 128
	// fullShare is how many times its new bytes a commit carries while the disk is full.
	// That shrinks what is kept to little more than what is live.
	fullShare = 8
)

// start takes up the turns where the last run left them, so that frequent restarts do not
// keep the disk full. Offsets are those of the kept commits, which end with last.
func (c *carrier) start(last, keptFrom uint64, offsets []int64, carried map[uint16]uint64) {
	c.number, c.first = last+1, last+1
	at := func(commit uint64) mark {
		m := mark{commit: min(max(commit, keptFrom), max(last, 1))}
		if back := int(last + 1 - m.commit); back > 0 && back <= len(offsets) {
			m.offset = offsets[len(offsets)-back]
		}
		return m
	}
	var turns []turn
	for _, s := range c.node.Known() {
		turns = append(turns, turn{s, at(carried[s.ID()])})
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.commit, b.commit) })
	c.horizon = at(0)
	for _, t := range turns {
		c.turns.Push(t)
		c.horizon = t.mark
	}
	c.enlisted = len(turns)
	c.begin()
}

// begin prepares for the records of the next commit.
func (c *carrier) begin() {
	c.matched = 0
	c.node.Date.Commit = c.ordinal(c.number)
	// An eighth of the lag is fine enough, and keeps the marks few.
	if c.marks.Len() == 0 || c.written-c.marks.Nth(c.marks.Len()-1).offset >= c.lag()/8 {
		c.marks.Push(mark{c.number, c.written})
	}
	for c.marks.Len() > 0 && c.written-c.marks.Nth(0).offset >= c.lag() {
		c.horizon = c.marks.Pop()
	}
}

// ordinal counts this run's commits from 1. Records that were loaded have 0.
func (c *carrier) ordinal(commit uint64) uint32 { return uint32(commit + 1 - c.first) }

func (c *carrier) lag() int64 {
	if c.full {
		return 0
	}
	return c.node.Table.Records * lagPerRecord
}

func (c *carrier) committed(payload int) {
	c.written += c.onDisk(payload)
	c.number++
	c.begin()
}

func (c *carrier) onDisk(payload int) int64 {
	return int64(((payload+commitFraming)/c.limits.BlockBytes + 1) * c.limits.BlockBytes)
}

// keepFrom returns the oldest commit that any slot needs. The turns are in order of their
// marks, so it is the first one's.
func (c *carrier) keepFrom() uint64 { return c.turns.Nth(0).commit }

func (c *carrier) keptBytes() int64 {
	if c.turns.Len() == 0 {
		return 0
	}
	return c.written - c.turns.Nth(0).offset
}

// tick notices if deletions have left the disk far larger than what is live, which new
// writes alone might never mend.
func (c *carrier) tick() {
	const hardStateBytes = 256 // with a pointer, at most
	t := &c.node.Table
	expected := 3*(t.Bytes+int64(c.enlisted)*hardStateBytes) + 2*c.lag() + t.Records*skipCost
	c.shrinking = c.keptBytes() > expected+4*c.limits.KeptBytes+2*shrinkStep
}

// add gives the new records at the payload's end their share of unchanged states. What
// piles up behind a slow commit gets its share in pieces, or one step would be long.
func (c *carrier) add(payload []byte, closing bool) []byte {
	for _, s := range c.node.Known()[c.enlisted:] {
		c.enlist(s)
	}
	fresh := len(payload) - c.matched
	if fresh >= c.limits.CarryBytes || closing && (fresh > 0 || c.shrinking) {
		if c.keptBytes() > c.limits.KeptBytes {
			payload = c.carry(payload, fresh)
		}
		c.matched = len(payload)
	}
	return payload
}

// enlist puts a new slot at the end of the queue, with the mark of the slot before it. That
// keeps the marks in order, which keepFrom relies on. The present horizon would not: a turn
// that is under way joins the queue later, with an earlier one.
func (c *carrier) enlist(s *paxos.Slot) {
	last := c.horizon
	if c.turns.Len() > 0 {
		last = c.turns.Nth(c.turns.Len() - 1).mark
	}
	c.turns.Push(turn{s, last})
	c.enlisted++
}

func (c *carrier) carry(payload []byte, fresh int) []byte {
	// A small commit fills the rest of its block, which costs the disk nothing.
	share := max(fresh, c.limits.BlockBytes-commitOverhead-len(payload))
	if c.full {
		share = fullShare * max(fresh, c.limits.BlockBytes)
	}
	if c.shrinking {
		share, c.shrinking = share+shrinkStep, false
	}
	c.credit = min(c.credit, 0) + share
	for c.credit > 0 && c.turns.Nth(0).commit < c.horizon.commit {
		before := len(payload)
		payload = c.goOn(payload, c.turns.Nth(0).slot)
		c.credit -= len(payload) - before
	}
	return payload
}

// goOn takes the next step of a slot's turn.
//
// A draft is carried first, and again after its register: one that was forked in this
// turn may rest on parts that the turn had not reached.
func (c *carrier) goOn(payload []byte, s *paxos.Slot) []byte {
	registers, at := s.Registers(), c.cursor
	end := len(payload) + c.credit
	switch {
	case c.underWay.commit == 0:
		c.underWay, c.cursor = c.horizon, cursor{draftsEnded: s.DraftsEnded()}
		if draft := registers.Draft(); draft != nil {
			c.cursor.key, c.cursor.draft = draft.Key, true
		}
		return s.AppendHardState(payload)
	case at.key != nil:
		c.cursor = cursor{position: at.position}
		if at.draftsEnded != s.DraftsEnded() { // The register's parts may now be the draft's.
			at.part, at.draft = table.Ballot{}, false
		}
		if at.draft {
			return c.carryDraft(payload, s, at.part, end)
		}
		if r := registers.Get(at.key); r != nil {
			return c.carryRecord(payload, s, r, at.part, end)
		}
		return payload
	case at.position < table.End:
		position := registers.Walk(at.position, table.End, func(r table.Record) bool {
			if c.writtenSinceHorizon(r) && registers.Parts(r) == nil {
				c.credit, end = c.credit-skipCost, end-skipCost
			} else {
				payload = c.carryRecord(payload, s, r, table.Ballot{}, end)
			}
			return len(payload) < end && c.cursor.key == nil
		})
		c.cursor.position = position
		return payload
	}
	if c.underWay.commit < c.turns.Nth(c.turns.Len()-1).commit {
		panic("persist: the turns are out of order, so a commit that is needed could be freed")
	}
	c.turns.Pop()
	c.turns.Push(turn{s, c.underWay})
	payload = s.AppendCarried(payload, c.underWay.commit)
	c.underWay = mark{}
	return payload
}

// writtenSinceHorizon reports whether a record is in a commit that will be kept. It compares
// distances from the present commit, which stay right when the 32-bit ordinals wrap around.
func (c *carrier) writtenSinceHorizon(r table.Record) bool {
	return c.underWay.commit >= c.first && uint64(c.ordinal(c.number)-r.When().Commit) <= c.number-c.underWay.commit
}

// carryRecord appends a record with its parts from the given one on.
func (c *carrier) carryRecord(payload []byte, s *paxos.Slot, r table.Record, from table.Ballot, end int) []byte {
	r.Describe(&c.change)
	r.SetCommit(c.ordinal(c.number))
	cut := c.takeParts(s, s.Registers().Parts(r), from, end-len(payload))
	payload = s.AppendChange(payload, &c.change, r.When())
	if !cut && s.Registers().Draft().For(r.Key()) {
		payload = c.carryDraft(payload, s, table.Ballot{}, end)
	}
	return payload
}

func (c *carrier) carryDraft(payload []byte, s *paxos.Slot, from table.Ballot, end int) []byte {
	parts := s.Registers().DraftParts()
	c.change.Reset()
	c.change.Key, c.change.Sum = s.Registers().Draft().Key, parts.Sum()
	if c.takeParts(s, parts, from, end-len(payload)) {
		c.cursor.draft = true
	}
	return s.AppendDraft(payload, &c.change)
}

// takeParts adds parts to the change from the given one on. If they do not fit, it stops
// the cursor at the first that is left, unless another key of the same position has stopped it.
func (c *carrier) takeParts(s *paxos.Slot, parts *table.Parts, from table.Ballot, room int) (cut bool) {
	if parts == nil {
		return false
	}
	parts.Ascend(from, func(part table.Part) bool {
		cut = room <= 0 && len(c.change.Add) > 0 && c.cursor.key == nil
		if cut {
			c.cursor.key, c.cursor.part, c.cursor.draftsEnded = bytes.Clone(c.change.Key), part.ID, s.DraftsEnded()
		} else {
			c.change.Add, room = append(c.change.Add, part), room-len(part.Data)
		}
		return !cut
	})
	return cut
}
