// Package dating finds out how old a node's leases and expiries are, where it cannot
// tell by itself: after a reboot, or when their states were slow to arrive. It asks the
// other members. Any of them may answer at any time, since an age is a lower bound.
// docs/time.md has the rules.
package dating

import (
	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/engine/persist"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// Dater looks through one slot after another, a page at each tick. It awaits no answers:
// they are lost only with their link, and the peer's return starts another look.
type Dater struct {
	node   *paxos.Node
	links  *link.Set
	disk   *persist.Disk
	limits *limit.Limits

	slots dense.Map[standing]
	queue fifo.Queue[*paxos.Slot]
	// current is the slot that has been seen up to position; found says that it had a state to ask about.
	current  *paxos.Slot
	position table.Position
	found    bool
	states   []byte
}

// standing is a slot's. It is doubtful until a look finds every age exact.
type standing struct{ queued, doubtful bool }

// New returns a dater with no doubts.
func New(node *paxos.Node, links *link.Set, disk *persist.Disk, limits *limit.Limits) *Dater {
	return &Dater{node: node, links: links, disk: disk, limits: limits}
}

// Doubt has a slot looked through.
func (d *Dater) Doubt(s *paxos.Slot) {
	standing := d.slots.At(int(s.ID()))
	if !standing.queued {
		d.queue.Push(s)
	}
	standing.queued, standing.doubtful = true, true
}

// PeerRegained asks again wherever the peer may know more.
func (d *Dater) PeerRegained(p *quorum.Peer) {
	for _, s := range d.node.Known() {
		if d.slots.At(int(s.ID())).doubtful && s.Header().Has(p) {
			d.Doubt(s)
		}
	}
}

// Busy reports whether Tick has work.
func (d *Dater) Busy() bool { return d.current != nil || d.queue.Len() > 0 }

// Tick asks about one page of records.
func (d *Dater) Tick() {
	if d.disk.Backlogged() {
		return
	}
	for records, bytes := d.limits.PageRecords, d.limits.PageBytes; records > 0 && bytes > 0 && d.Busy(); records-- {
		if d.current == nil {
			d.current, d.position, d.found = d.queue.Pop(), 0, false
			d.current.ClearUndated()
			d.slots.At(int(d.current.ID())).queued = false
		}
		s := d.current
		peers, jammed := d.reachable(s)
		if jammed {
			return
		}
		if len(peers) == 0 {
			d.current = nil
			continue
		}
		records -= d.list(s, records, bytes)
		bytes -= len(d.states)
		for i := 0; i < len(peers) && len(d.states) > 0; i++ {
			d.links.Send(peers[i], s.ID(), 0, &msg.Ages{States: d.states})
		}
		if d.position == table.End {
			standing := d.slots.At(int(s.ID()))
			d.current, standing.doubtful = nil, d.found || standing.queued
		}
	}
}

// reachable returns the other members that can be asked, and whether all of them should wait.
func (d *Dater) reachable(s *paxos.Slot) (peers []*quorum.Peer, jammed bool) {
	for _, m := range s.Header().Members {
		if m.Peer.Alive && m.Peer != d.links.Self() {
			peers, jammed = append(peers, m.Peer), jammed || d.links.Jammed(m.Peer)
		}
	}
	return peers, jammed
}

// list puts the slot's next inexact ages in d.states, and returns how many records it has seen.
func (d *Dater) list(s *paxos.Slot, records, bytes int) (seen int) {
	d.states = d.states[:0]
	d.position = s.Registers().Walk(d.position, table.End, func(r table.Record) bool {
		if r.Timed() && !r.When().Exact {
			d.states, d.found = d.ageOf(r).Append(d.states), true
		}
		seen++
		return seen < records && len(d.states) < bytes
	})
	return seen
}

func (d *Dater) ageOf(r table.Record) msg.StateAge {
	return msg.StateAge{Key: r.Key(), Stamp: r.Stamp(), Age: r.Age(d.node.Date.Stored)}
}

// OnAges learns from an answer, and answers a question with the ages that are better known here.
func (d *Dater) OnAges(from *quorum.Peer, s *paxos.Slot, m *msg.Ages) error {
	d.states = d.states[:0]
	for r := wire.NewReader(m.States); r.Len() > 0; {
		theirs := msg.ReadStateAge(&r)
		if r.Err() != nil {
			return r.Err()
		}
		held := s.Registers().Get(theirs.Key)
		if !held.Timed() || held.Stamp() != theirs.Stamp {
			continue
		}
		if m.Answer {
			s.Backdate(held, theirs.Age)
		} else if ours := d.ageOf(held); ours.Age.Exact || ours.Age.Duration > theirs.Age.Duration {
			d.states = ours.Append(d.states)
		}
	}
	if len(d.states) > 0 {
		d.links.Send(from, s.ID(), 0, &msg.Ages{Answer: true, States: d.states})
	}
	return nil
}
