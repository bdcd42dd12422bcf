package engine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
)

// carrier keeps disk use in proportion to live data. Beside its new states each
// commit carries about as many bytes of unchanged ones, taking the slots in turn.
// When every slot has had a turn since some commit, that commit holds nothing
// that is needed, and its space is free.
type carrier struct {
	// turns is ordered by commit. The slot whose turn is under way is in it
	// twice: at the front, and with the commit at which that turn began.
	// It slides along turnRoom, and goes back to the start when it gets to the end.
	turns, turnRoom []turn
	// underWay is that second entry, and cursor says how far the turn has come.
	underWay turn
	cursor   carryCursor
	// credit is the bytes that may be carried; a large part overdraws it.
	credit int
	// matched is how much of the next commit has had its share.
	matched int
	// written is the size of all commits so far.
	written int64
	// shrinking asks for a commit even without new states.
	shrinking bool
	// These are needed only between Load and Start.
	loaded      []int64
	loadedTurns map[*slot]uint64
	group       []record
}

// turn says that a slot needs no commit before this one, which starts at offset.
type turn struct {
	slot   *slot
	commit uint64
	offset int64
}

type carryCursor struct {
	position table.Position
	// key and part are set if only some of a register's parts have been carried,
	// or of its draft's.
	key   []byte
	part  table.Ballot
	draft bool
}

const (
	// commitFraming is about what the store adds to a payload. commitOverhead also
	// leaves room in a block for the last record carried.
	commitFraming  = 88
	commitOverhead = commitFraming + 300
	// shrinkStep is what a commit carries when live data has shrunk.
	shrinkStep = 256 << 10
)

func (d *persister) enlist(s *slot) {
	if len(d.turns) == cap(d.turns) {
		d.turnRoom = append(slices.Grow(d.turnRoom[:0], 2*len(d.turns)+1), d.turns...)
		d.turns = d.turnRoom
	}
	d.turns = append(d.turns, turn{s, d.commit.Number + 1, d.written})
}

func (d *persister) keepFrom() uint64 { return d.turns[0].commit }

func (d *persister) keptBytes() int64 {
	if len(d.turns) == 0 {
		return 0
	}
	return d.written - d.turns[0].offset
}

func (d *persister) noteCarried(s *slot, commit uint64) {
	if d.loadedTurns == nil {
		d.loadedTurns = map[*slot]uint64{}
	}
	d.loadedTurns[s] = commit
}

// resume restores the turns, so that frequent restarts do not keep the disk full.
func (d *persister) resume(keptFrom uint64) {
	for i := range d.turns {
		t := &d.turns[i]
		t.commit, t.offset = min(max(d.loadedTurns[t.slot], keptFrom), max(d.commit.Number, 1)), 0
		if back := int(d.commit.Number + 1 - t.commit); back > 0 && back <= len(d.loaded) {
			t.offset = d.loaded[len(d.loaded)-back]
		}
	}
	d.loaded, d.loadedTurns, d.group = nil, nil, nil
}

func (n *Node) onDisk(payload int) int64 {
	return int64(((payload+commitFraming)/n.limits.BlockBytes + 1) * n.limits.BlockBytes)
}

// keepsTooMuch reports whether deletions have left the disk far larger than what
// is live, which new writes alone might never mend.
func (n *Node) keepsTooMuch() bool {
	const stanceBytes = 256 // with a pointer, at most
	return n.disk.keptBytes() > 3*(n.table.Bytes+int64(len(n.known))*stanceBytes)+4*n.limits.KeptBytes+2*shrinkStep
}

// carry adds a share of unchanged states for the fresh bytes at the payload's end. A
// small commit fills the rest of its block with them, which costs nothing.
func (n *Node) carry(payload []byte, fresh int) []byte {
	d := &n.disk
	if d.keptBytes() <= n.limits.KeptBytes {
		return payload
	}
	d.credit = min(d.credit, 0) + max(fresh, n.limits.BlockBytes-commitOverhead-len(payload))
	if d.shrinking {
		d.credit, d.shrinking = d.credit+shrinkStep, false
	}
	end := len(payload) + d.credit
	for number := d.commit.Number + 1; len(payload) < end && d.turns[0].commit < number; {
		s := d.turns[0].slot
		if d.underWay.slot == nil {
			d.enlist(s)
			d.underWay, d.cursor = d.turns[len(d.turns)-1], carryCursor{}
			if draft := s.registers.Draft(); draft != nil {
				d.cursor = carryCursor{key: draft.Key, draft: true}
			}
			payload = appendStance(payload, s)
		}
		if payload = n.carryRecords(payload, s, end); d.cursor.position == table.End && d.cursor.key == nil {
			payload = binary.AppendUvarint(appendRecord(payload, recordCarried, s), d.underWay.commit)
			d.turns, d.underWay = d.turns[1:], turn{}
		}
	}
	d.credit = end - len(payload)
	return payload
}

// carryRecords goes on with a slot's turn until the payload reaches size end.
//
// A draft is carried first, and again after its register: one that was forked in
// this turn may rest on parts that the turn had not reached.
func (n *Node) carryRecords(payload []byte, s *slot, end int) []byte {
	cursor := &n.disk.cursor
	if key, from, draft := cursor.key, cursor.part, cursor.draft; key != nil {
		*cursor = carryCursor{position: cursor.position}
		if draft {
			return n.carryDraft(payload, s, from, end)
		}
		if r := s.registers.Get(key); r != nil {
			payload = n.carryRecord(payload, s, r, from, end)
		}
		return payload
	}
	cursor.position = s.registers.Walk(cursor.position, table.End, func(r table.Record) bool {
		payload = n.carryRecord(payload, s, r, table.Ballot{}, end)
		return len(payload) < end && cursor.key == nil
	})
	return payload
}

// carryRecord appends a record with its parts from the given one on.
func (n *Node) carryRecord(payload []byte, s *slot, r table.Record, from table.Ballot, end int) []byte {
	c, cursor := &n.change, &n.disk.cursor
	r.Describe(c)
	cut := cursor.take(c, s.registers.Parts(r), from, end-len(payload))
	payload = c.Append(appendRecord(payload, recordChange, s))
	if !cut && s.registers.Draft().For(r.Key()) {
		payload = n.carryDraft(payload, s, table.Ballot{}, end)
	}
	return payload
}

func (n *Node) carryDraft(payload []byte, s *slot, from table.Ballot, end int) []byte {
	c, cursor, parts := &n.change, &n.disk.cursor, s.registers.DraftParts()
	c.Reset()
	c.Key, c.Sum = s.registers.Draft().Key, parts.Sum()
	if cursor.take(c, parts, from, end-len(payload)) {
		cursor.draft = true
	}
	return c.Append(appendRecord(payload, recordDraft, s))
}

// take adds parts to c from the given one on. If they do not fit, it stops the cursor
// at the first that is left, unless another key of the same position has stopped it.
func (cursor *carryCursor) take(c *table.Change, parts *table.Parts, from table.Ballot, room int) (cut bool) {
	if parts == nil {
		return false
	}
	parts.Ascend(from, func(part table.Part) bool {
		if cut = room <= 0 && len(c.Add) > 0 && cursor.key == nil; cut {
			cursor.key, cursor.part = bytes.Clone(c.Key), part.ID
		} else {
			c.Add, room = append(c.Add, part), room-len(part.Data)
		}
		return !cut
	})
	return cut
}

// carryAfresh is for a register whose draft ends. If the turn is in the midst of
// either, it starts the register again, whose parts may now be the draft's.
func (d *persister) carryAfresh(s *slot, key []byte) {
	if d.underWay.slot == s && bytes.Equal(d.cursor.key, key) {
		d.cursor.part, d.cursor.draft = table.Ballot{}, false
	}
}
