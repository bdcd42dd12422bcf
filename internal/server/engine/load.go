package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file reads the disk at start-up. Every error means that it is damaged.

// record is one of a payload, with the fields that its kind has.
type record struct {
	kind   byte
	slot   uint16
	change *table.Change
	stance stance
	commit uint64
}

// read decodes the next record, whose bytes then share the reader's memory.
func (d *record) read(r *wire.Reader) {
	switch d.kind, d.slot = r.Byte(), uint16(r.Below(Slots)); d.kind {
	case recordChange:
		d.change.Read(r)
	case recordDraft, recordInstall:
		if d.change.Read(r); r.Err() == nil && d.change.Key[0] == headerSpace {
			r.Fail()
		}
	case recordFork:
		d.change.Key = readKey(r)
	case recordStance:
		d.stance = stance{r.Uint32(), table.ReadBallot(r), table.ReadBallot(r), r.Uint64(), table.ReadBallot(r), r.Bytes()}
	case recordCarried:
		d.commit = r.Uvarint()
	case recordClear:
	default:
		r.Fail()
	}
}

// Load takes in the payload of a commit that is kept on disk. Call it, or else Deal,
// for each, oldest first.
func (n *Node) Load(payload []byte) error {
	n.countLoaded(payload)
	return n.loadRecords(payload)
}

func (n *Node) countLoaded(payload []byte) {
	d := &n.disk
	d.loaded = append(d.loaded, d.written)
	d.written += n.onDisk(len(payload))
}

// loadRecords takes records in groups, so that their cache misses overlap.
func (n *Node) loadRecords(records []byte) error {
	if n.disk.group == nil {
		for range groupSize {
			n.disk.group = append(n.disk.group, record{change: &table.Change{}})
		}
	}
	for r := wire.NewReader(records); r.Len() > 0; {
		group := n.disk.group[:0]
		for r.Len() > 0 && len(group) < groupSize {
			group = group[:len(group)+1]
			d := &group[len(group)-1]
			if d.read(&r); d.kind == recordChange {
				n.expectUse(d.slot, d.change.Key)
			}
		}
		if n.warm(); r.Err() != nil {
			return r.Err()
		}
		for i := range group {
			if err := n.loadRecord(&group[i]); err != nil {
				return err
			}
		}
		n.table.Compact()
	}
	return nil
}

func (n *Node) loadRecord(d *record) error {
	switch s := n.slot(d.slot); d.kind {
	case recordChange:
		return n.put(s, d.change, table.When{})
	case recordStance:
		s.stance, s.pointer = d.stance, bytes.Clone(d.stance.pointer)
		s.highest = s.highest.Max(s.floor).Max(s.droppedAt)
		s.registers.DropTombstones(s.floor)
	case recordClear:
		n.clear(s)
	case recordCarried:
		n.disk.noteCarried(s, d.commit)
	case recordFork:
		s.registers.ForkDraft(d.change.Key)
	case recordDraft, recordInstall:
		// The fork's commit may have gone; a later turn of the slot then has the other parts.
		if !s.registers.Draft().For(d.change.Key) {
			s.registers.BeginDraft(d.change.Key)
		}
		if s.registers.AmendDraft(d.change); d.kind == recordInstall {
			n.install(s, d.change, table.When{})
		}
	}
	return nil
}

// Deal is Load for a caller with several processors. It appends each record to one
// of the hands, always the same for a slot. Each hand is for a Share of its own.
func (n *Node) Deal(payload []byte, hands [][]byte) error {
	n.countLoaded(payload)
	d, r := record{change: &n.change}, wire.NewReader(payload)
	for r.Len() > 0 {
		rest := r.Rest()
		d.read(&r)
		hand := &hands[int(d.slot)%len(hands)]
		*hand = append(*hand, rest[:len(rest)-r.Len()]...)
	}
	return r.Err()
}

// Share loads some of a node's slots. It may be used at the same time as the node
// and its other shares.
type Share struct{ node *Node }

// NewShare returns an empty share, for Gather to take back before Start.
func (n *Node) NewShare() Share { return Share{New(n.cfg)} }

// Load takes in what has been dealt to the share's hand since the last call.
func (sh Share) Load(hand []byte) error { return sh.node.loadRecords(hand) }

// Gather takes over the slots of a share that has loaded all of its hand.
func (n *Node) Gather(sh Share) {
	var registers []*table.Slot
	for _, s := range sh.node.known {
		n.addSlot(s)
		registers = append(registers, &s.registers)
		n.disk.noteCarried(s, sh.node.disk.loadedTurns[s])
		h := s.header
		for i := range h.members {
			h.members[i].peer = n.peer(h.members[i].peer.id)
		}
		s.header = header{}
		n.setHeader(s, h)
	}
	n.table.Merge(&sh.node.table, registers)
}

// Start ends the loading of the commits keptFrom to lastCommit.
func (n *Node) Start(lastCommit, keptFrom uint64) error {
	n.disk.commit.Number = lastCommit
	for _, s := range n.known {
		if n.dropDraft(s); !s.registers.Whole() {
			return fmt.Errorf("slot %d: %w", s.id, errMissingParts)
		}
		if s.held() {
			s.wasThrough = s.highest
		}
		if n.cfg.Old && s.witness() && s.grantee != n.cfg.Incarnation {
			s.grant = table.Ballot{}
			n.storeStance(s)
		}
		n.orphan(s, 0)
	}
	n.disk.resume(max(keptFrom, 1))
	slices.SortStableFunc(n.disk.turns, func(a, b turn) int { return cmp.Compare(a.commit, b.commit) })
	return nil
}

var errMissingParts = errors.New("a register lacks parts of its state")
