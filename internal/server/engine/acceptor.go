package engine

import (
	"bytes"
	"encoding/binary"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// admit applies the rule for all that an owner sends: the epoch must be at least
// the promise, which it then raises. It returns the slot, or nil after a rejection.
func (n *Node) admit(e envelope, r *wire.Reader) *slot {
	if r.Err() != nil {
		return nil
	}
	s := n.slot(e.slot)
	if e.epoch < s.promise {
		n.reject(e, s)
		return nil
	}
	if e.epoch > s.promise || s.owner != e.from || !s.isServed {
		n.follow(s, e.from, e.epoch)
		n.setServed(s, s.owner != nil)
		s.vacancy.leeway = leeway{}
	}
	return s
}

// follow gives up any claim of this node's own, and promises the epoch to owner.
func (n *Node) follow(s *slot, owner *peer, epoch uint32) {
	if owner != n.self {
		n.stepDown(s, 0)
		n.abandon(s)
		s.vacancy.end()
	}
	if epoch > s.promise {
		s.promise = epoch
		n.setServed(s, false)
		n.storeStance(s)
	}
	if s.owner = owner; !owner.alive {
		n.orphan(s, 0) // the frame was a late one
	}
}

func (n *Node) reject(e envelope, s *slot) {
	m := binary.AppendUvarint(n.begin(msgReject, s.id, e.epoch), uint64(s.promise))
	m = binary.AppendUvarint(m, uint64(s.floor.Epoch))
	n.send(e.from, wire.AppendBool(m, s.owner != nil))
}

// readChange decodes a change that is proposed under the message's epoch.
func (n *Node) readChange(e envelope, r *wire.Reader) (c *table.Change, encoded []byte) {
	rest := r.Rest()
	n.incoming.Read(r)
	if n.incoming.Ballot.Epoch != e.epoch {
		r.Fail()
	}
	return &n.incoming, rest[:len(rest)-r.Len()]
}

func (n *Node) onAccept(e envelope, r *wire.Reader) {
	previous := table.Ballot{Epoch: e.epoch, Seq: r.Uvarint()}
	c, encoded := n.readChange(e, r)
	s := n.admit(e, r)
	if s == nil || !s.through.Less(c.Ballot) {
		return
	}
	if n.accept(s, c, encoded, true) && s.through == previous {
		s.through = c.Ballot
	} else {
		s.fallBehind()
	}
	n.oweAck(s)
}

func (n *Node) onRepair(e envelope, r *wire.Reader) {
	c, encoded := n.readChange(e, r)
	left := readIDSpan(r)
	if s := n.admit(e, r); s != nil && s.through.Less(c.Ballot) {
		s.fallBehind()
		n.notePage(s, c, left, e.epoch)
		n.accept(s, c, encoded, false)
	}
}

// accept stores one register's state, if its ballot is above the effective one
// and its difference leads from what is held, or drafted, to the state that it names.
func (n *Node) accept(s *slot, c *table.Change, encoded []byte, fresh bool) bool {
	held := s.registers.Get(c.Key)
	if !s.effective(held).Max(s.droppedAt).Less(c.Ballot) || n.takesNoAccepts() || !fresh && n.overflows(s, held, c) {
		return false
	}
	drafted := s.registers.Draft().For(c.Key)
	if !s.registers.Applies(held, c) {
		return drafted && n.amendDraft(s, c, encoded, n.when(s, fresh))
	}
	if drafted {
		n.dropDraft(s)
	}
	if n.put(s, c, n.when(s, fresh)) != nil {
		return false
	}
	n.storeChange(s, encoded)
	return true
}

// put places a state in memory.
func (n *Node) put(s *slot, c *table.Change, when table.When) error {
	if c.Key[0] == headerSpace {
		h, err := n.parseHeader(c.Head)
		if err != nil {
			return err
		}
		n.setHeader(s, h)
	}
	s.registers.Put(c, when)
	s.highest = s.highest.Max(c.Ballot)
	return nil
}

func (n *Node) oweAck(s *slot) {
	if !s.unacked {
		s.unacked = true
		n.unacked = append(n.unacked, s)
	}
}

// sendAcks gives each owner one answer for all of a slot's accepts in this batch.
func (n *Node) sendAcks() {
	for _, s := range n.unacked {
		s.unacked = false
		if s.owner == nil {
			continue
		}
		var through uint64
		if s.through.Epoch == s.promise {
			through = s.through.Seq
		}
		m := binary.AppendUvarint(n.begin(msgAccepted, s.id, s.promise), through)
		n.sendOnceStored(s.owner, n.grantOf(s).Append(m))
	}
	n.unacked = n.unacked[:0]
}

// onConfirm vouches that nothing higher has been promised. That needs no disk.
func (n *Node) onConfirm(e envelope, r *wire.Reader) {
	round := r.Uvarint()
	if s := n.admit(e, r); s != nil {
		m := binary.AppendUvarint(n.begin(msgConfirmed, s.id, e.epoch), round)
		n.send(e.from, n.grantOf(s).Append(m))
	}
}

// sweep is an accept of a whole slot, as its owner held it at one ballot.
type sweep struct {
	ballot table.Ballot
	digest table.Digest
	// grant, unless zero, makes incarnation grantee trusted.
	grant   table.Ballot
	grantee uint64
}

func (w *sweep) append(dst []byte) []byte {
	dst = appendDigest(binary.AppendUvarint(dst, w.ballot.Seq), w.digest)
	return binary.LittleEndian.AppendUint64(w.grant.Append(dst), w.grantee)
}

func (n *Node) onSweep(e envelope, r *wire.Reader) {
	w := sweep{table.Ballot{Epoch: e.epoch, Seq: r.Uvarint()}, readDigest(r), table.ReadBallot(r), r.Uint64()}
	ranges := readRanges(r)
	if s := n.admit(e, r); s != nil && !n.acceptSweep(s, w) {
		n.send(e.from, s.through.Max(s.wasThrough).Append(appendDiffering(n.begin(msgDiffers, s.id, e.epoch), s, ranges)))
	}
}

// acceptSweep raises the floor if the slot here is the one that w describes.
func (n *Node) acceptSweep(s *slot, w sweep) bool {
	if w.digest != s.registers.Digest() || w.ballot.Less(s.highest) || !s.droppedAt.Less(w.ballot) {
		return false
	}
	s.floor, s.through, s.highest, s.pointer = w.ballot, w.ballot, w.ballot, nil
	s.registers.DropTombstones(s.floor)
	n.dropDraft(s)
	if w.grantee == n.cfg.Incarnation && n.grantOf(s).Less(w.grant) {
		s.grant, s.grantee = w.grant, w.grantee
	}
	n.storeStance(s)
	n.oweAck(s)
	return true
}

func (n *Node) onDrop(e envelope, r *wire.Reader) {
	ballot, pointer := table.Ballot{Epoch: e.epoch, Seq: r.Uvarint()}, r.Bytes()
	if _, err := n.parseHeader(pointer); err != nil {
		r.Fail()
	}
	s := n.slots[e.slot]
	switch {
	case r.Err() != nil || s == nil:
	case e.epoch < s.promise:
		n.reject(e, s)
	case !ballot.Less(s.highest):
		n.follow(s, e.from, e.epoch)
		n.drop(s, ballot, pointer)
	}
}

// drop forgets a slot that has moved away, all but the promise and where it went.
func (n *Node) drop(s *slot, ballot table.Ballot, pointer []byte) {
	s.stance = stance{promise: s.promise, droppedAt: ballot, pointer: bytes.Clone(pointer)}
	s.highest, s.through, s.wasThrough, s.owner = ballot, table.Ballot{}, table.Ballot{}, nil
	n.setServed(s, false)
	n.clear(s)
	n.storeClear(s)
}

func (n *Node) clear(s *slot) {
	n.dropDraft(s)
	s.registers.Clear()
	n.setHeader(s, header{})
}
