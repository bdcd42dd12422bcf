package engine

import (
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// A state that comes in pages is put together in the slot's draft, in memory and on
// disk, while the register keeps the state that it had. The differences of accepts
// that arrive meanwhile go to the draft too. The first page or accept that brings
// the draft to its own hash is accepted like any other, with the draft's parts. So
// nothing depends on the order or the source of pages, and half a copy never counts.

// copying says where to go on with the slot's draft. It is only a hint: if it is
// wrong, the hash does not match in the end, and all parts are compared again.
type copying struct {
	// left is the span that has yet to be compared, as a page of this epoch gave it.
	left  idSpan
	epoch uint32
	// yielded says that a takeover has been given up for lack of this register.
	yielded bool
}

// notePage prepares for a page that leaves a span to compare, or none.
func (n *Node) notePage(s *slot, c *table.Change, left idSpan, epoch uint32) {
	if !s.registers.Draft().For(c.Key) {
		if left.empty() || c.Key[0] == headerSpace || s.registers.Applies(s.registers.Get(c.Key), c) {
			return
		}
		n.dropDraft(s)
		s.registers.ForkDraft(c.Key)
		n.disk.unstored = wire.AppendBytes(appendRecord(n.disk.unstored, recordFork, s), c.Key)
	}
	s.copying.left, s.copying.epoch = left, epoch
}

// amendDraft takes a change that does not apply to the register as it is held, and
// reports whether the draft has thereby become its state.
func (n *Node) amendDraft(s *slot, c *table.Change, encoded []byte, when table.When) bool {
	n.disk.unstored = append(appendRecord(n.disk.unstored, recordDraft, s), encoded...)
	if !s.registers.AmendDraft(c) {
		return false
	}
	n.install(s, c, when)
	state := *c
	state.Add, state.Drop = nil, nil
	n.disk.unstored = state.Append(appendRecord(n.disk.unstored, recordInstall, s))
	n.stats.Accepts++
	return true
}

func (n *Node) install(s *slot, c *table.Change, when table.When) {
	n.endDraft(s)
	s.registers.InstallDraft(c, when)
	s.highest = s.highest.Max(c.Ballot)
}

// dropDraft needs no record: a draft that is never installed is dropped by Start.
func (n *Node) dropDraft(s *slot) {
	if s.registers.Draft() != nil {
		n.endDraft(s)
		s.registers.DropDraft()
	}
}

func (n *Node) endDraft(s *slot) {
	n.disk.carryAfresh(s, s.registers.Draft().Key)
	s.copying = copying{}
}

// askForMore sends a message that will bring more to store. If a page already waits
// behind a commit it waits too, so that the disk sets the pace and commits stay small.
func (n *Node) askForMore(to *peer, message []byte) {
	if n.disk.storing && len(n.disk.unstored) >= n.limits.PageBytes {
		n.sendOnceStored(to, message)
	} else {
		n.send(to, message)
	}
}
