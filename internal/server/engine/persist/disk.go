// Package persist takes consensus's records to the disk and back. It gathers them into
// commits, holds back the answers that vouch for them, and keeps disk use in proportion
// to live data. docs/storage.md has the format.
package persist

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

const (
	// stalledAfter is how long a commit may take before the node gives its slots away.
	stalledAfter = time.Second
	// After a commit that takes slowCommit, the disk counts as slow for slowLasts.
	slowCommit, slowLasts = 40 * time.Millisecond, time.Second
)

// Commit is a batch of records for the disk.
type Commit struct {
	Number uint64
	// Payload stays valid until it has been reported as stored.
	Payload []byte
	// KeepFrom is the oldest commit that holds the only copy of anything, once
	// this one is durable.
	KeepFrom uint64
}

// Disk has one commit under way at a time. The next takes all that has gathered meanwhile.
type Disk struct {
	node   *paxos.Node
	links  *link.Set
	clock  *timing.Clock
	limits *limit.Limits

	commit Commit
	// storing says that commit has been handed out, at storingAt.
	storing   bool
	storingAt time.Duration
	stalled   bool
	slowUntil time.Duration
	// The mail in current awaits the commit under way, and that in next the one after it.
	current, next heldMail

	lifetime lifetime
	carrier  carrier
	loader   loader
}

type heldMail struct {
	letters []letter
	data    []byte
}

// letter is a message that ends at end in heldMail.data.
type letter struct {
	to      *quorum.Peer
	session uint32
	end     int
}

// New returns a disk with no commits.
func New(node *paxos.Node, links *link.Set, clock *timing.Clock, limits *limit.Limits) *Disk {
	node.RecordLimit = limits.UnstoredBytes
	return &Disk{node: node, links: links, clock: clock, limits: limits, carrier: carrier{node: node, limits: limits}, loader: loader{node: node}}
}

func (d *Disk) unstored() int { return len(d.node.Output.Records) }

// Durable reports whether all that the node holds is on disk.
func (d *Disk) Durable() bool { return !d.storing && d.unstored() == 0 }

// Backlogged reports whether so much awaits the disk that writes should be refused.
func (d *Disk) Backlogged() bool { return d.unstored() > d.limits.UnstoredBytes }

// Stalled reports whether the commit under way has taken far too long.
func (d *Disk) Stalled() bool { return d.stalled }

// Slow reports whether a commit has lately taken long.
func (d *Disk) Slow() bool { return d.clock.Awake < d.slowUntil }

// SetFull says whether the disk is down to its reserve, so that old commits must go soon.
func (d *Disk) SetFull(full bool) { d.carrier.full = full }

// SendAfterSync sends a message once all records so far are durable, unless its link has ended
// by then.
func (d *Disk) SendAfterSync(m paxos.Mail) {
	if d.Durable() {
		d.links.SendEncoded(m.To, m.Data)
		return
	}
	held := &d.current
	if d.unstored() > 0 {
		held = &d.next
	}
	held.data = append(held.data, m.Data...)
	held.letters = append(held.letters, letter{m.To, d.links.Session(m.To), len(held.data)})
}

// NextCommit returns what has gathered, or nil if that is nothing or a commit is under way.
func (d *Disk) NextCommit() *Commit {
	records := &d.node.Output.Records
	*records = d.carrier.add(*records, !d.storing)
	if d.storing || len(*records) == 0 {
		return nil
	}
	payload := d.lifetime.appendRecord(*records)
	*records = d.commit.Payload[:0]
	// A slow disk would have to grow its buffers again for each commit.
	const largestKept = 4 << 20
	if cap(*records) > largestKept && !d.Slow() {
		*records = nil
	}
	d.commit = Commit{Number: d.carrier.number, Payload: payload, KeepFrom: d.carrier.keepFrom()}
	d.carrier.committed(len(payload))
	d.storing, d.storingAt = true, d.clock.Awake
	d.current, d.next = d.next, d.current
	return &d.commit
}

// Stored reports that the last commit is durable, and sends the mail that waited for it.
func (d *Disk) Stored() {
	d.storing, d.stalled, d.node.RecordLimit = false, false, d.limits.UnstoredBytes
	start := 0
	for _, l := range d.current.letters {
		if d.links.Session(l.to) == l.session {
			d.links.SendEncoded(l.to, d.current.data[start:l.end])
		}
		start = l.end
	}
	d.current = heldMail{d.current.letters[:0], d.current.data[:0]}
}

// Tick judges the commit under way.
func (d *Disk) Tick() {
	if waited := d.clock.Awake - d.storingAt; d.storing && waited >= slowCommit {
		d.slowUntil, d.stalled = d.clock.Awake+slowLasts, waited >= stalledAfter
	}
	if d.stalled {
		// Leave the rest to the catch-up, which is paced. One commit of all that had
		// piled up would hold up the node when the disk came back.
		d.node.RecordLimit = d.limits.UnstoredBytes / 32
	}
	d.carrier.tick()
}
