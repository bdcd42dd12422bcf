package engine

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/wire"
)

// A commit's payload is a series of records: one of these bytes, a slot, and the
// fields named here. The newest copy of anything wins. docs/storage.md has the format.
const (
	recordChange  = iota + 1 // change
	recordStance             // promise, floor, grant, grantee, ballot of the drop, pointer
	recordClear              // nothing
	recordCarried            // the oldest commit that the slot still needs
	recordFork               // key: the slot's draft starts from that register's parts
	recordDraft              // change, of which only the difference counts, for the draft
	recordInstall            // change, whose parts are the draft's
)

// persister gathers what must go to disk. One commit is under way at a time, and
// the next takes all that has gathered meanwhile.
type persister struct {
	unstored []byte
	commit   Commit
	// storing says that commit has been handed out, at storingAt.
	storing   bool
	storingAt time.Duration
	stalled   bool
	slowUntil time.Duration
	// promised are the peers with answers that await the disk.
	promised []*peer
	// loadedAt is the monotonic time to which records' dates are relative.
	loadedAt time.Duration
	carrier
}

func appendRecord(dst []byte, kind byte, s *slot) []byte {
	return binary.AppendUvarint(append(dst, kind), uint64(s.id))
}

func appendStance(dst []byte, s *slot) []byte {
	dst = binary.AppendUvarint(appendRecord(dst, recordStance, s), uint64(s.promise))
	dst = binary.LittleEndian.AppendUint64(s.grant.Append(s.floor.Append(dst)), s.grantee)
	return wire.AppendBytes(s.droppedAt.Append(dst), s.pointer)
}

func (n *Node) storeStance(s *slot) { n.disk.unstored = appendStance(n.disk.unstored, s) }

func (n *Node) storeChange(s *slot, encoded []byte) {
	n.disk.unstored = append(appendRecord(n.disk.unstored, recordChange, s), encoded...)
	n.stats.Accepts++
}

func (n *Node) storeClear(s *slot) {
	n.disk.unstored = appendStance(appendRecord(n.disk.unstored, recordClear, s), s)
}

func (n *Node) diskBacklogged() bool { return len(n.disk.unstored) > n.limits.UnstoredBytes }

// takesNoAccepts leaves a stalled disk to the catch-up, which is paced. One commit
// of all that had piled up would hold up the core when the disk came back.
func (n *Node) takesNoAccepts() bool {
	return n.diskBacklogged() || n.disk.stalled && len(n.disk.unstored) > n.limits.UnstoredBytes/32
}

// sendOnceStored sends a message when all that the node holds now is durable.
func (n *Node) sendOnceStored(to *peer, message []byte) {
	if n.Durable() || !to.linked {
		n.send(to, message)
		return
	}
	n.message = message
	if len(to.storing)+len(to.unstored) == 0 && !slices.Contains(n.disk.promised, to) {
		n.disk.promised = append(n.disk.promised, to)
	}
	if len(n.disk.unstored) > 0 {
		to.unstored = wire.AppendBytes(to.unstored, message)
	} else {
		to.storing = wire.AppendBytes(to.storing, message)
	}
}

// Durable reports whether all that the node holds is on disk.
func (n *Node) Durable() bool { return !n.disk.storing && len(n.disk.unstored) == 0 }

func (n *Node) nextCommit() *Commit {
	d := &n.disk
	// What piles up behind a slow commit gets its share in pieces, or one step would be long.
	if fresh := len(d.unstored) - d.matched; fresh >= n.limits.CarryBytes || !d.storing && (fresh > 0 || d.shrinking) {
		d.unstored = n.carry(d.unstored, fresh)
		d.matched = len(d.unstored)
	}
	if d.storing || len(d.unstored) == 0 {
		return nil
	}
	payload := d.unstored
	if d.unstored, d.matched = d.commit.Payload[:0], 0; !n.self.slow {
		d.unstored = trimmed(d.unstored)
	}
	d.commit = Commit{Number: d.commit.Number + 1, Payload: payload, KeepFrom: d.keepFrom()}
	d.written += n.onDisk(len(payload))
	d.storing, d.storingAt = true, n.awake
	for _, p := range d.promised {
		p.storing, p.unstored = p.unstored, p.storing[:0]
	}
	return &d.commit
}

// Stored reports that the last commit is durable. The answers that waited for
// it leave with the next Flush.
func (n *Node) Stored() {
	d := &n.disk
	if d.stalled {
		n.rankOrphans()
	}
	d.storing, d.stalled = false, false
	d.promised = slices.DeleteFunc(d.promised, func(p *peer) bool {
		if len(p.storing) > 0 {
			p.out, p.storing = append(p.out, p.storing...), p.storing[:0]
			n.touch(p)
		}
		return len(p.unstored) == 0
	})
}

func (n *Node) tickDisk() {
	d := &n.disk
	if d.storing && !d.stalled && n.awake-d.storingAt >= stalledAfter {
		d.stalled = true
		n.steerSoon()
	}
	if d.storing && n.awake-d.storingAt >= slowCommit {
		d.slowUntil = n.awake + slowLasts
	}
	n.self.slow = n.awake < d.slowUntil
	d.shrinking = n.keepsTooMuch()
}
