package engine

import (
	"bytes"
	"time"
)

// host is a node of one shard, which takes in whatever its links bring at once.
type host struct {
	*Node
	*Shared
	mono time.Duration
	wall time.Time
	out  output
}

// output is that of a step of both.
type output struct {
	Frames []Frame
	Done   []*Request
	Wake   time.Duration
}

func newHost(cfg Config) *host {
	shared := NewShared(cfg)
	return &host{Node: New(cfg, shared, 0), Shared: shared}
}

func (n *host) Advance(mono time.Duration, wall time.Time) {
	n.mono, n.wall = mono, wall
	n.Links.Advance(mono, wall, n.File.Durable())
	n.Node.Advance(mono, wall)
}

func (n *host) catchUp() {
	if n.links.Pending() {
		n.Node.Advance(n.mono, n.wall)
	}
}

func (n *host) Flush() *output {
	n.Links.Tick()
	n.out.Done = n.out.Done[:0]
	for first := true; first || n.links.Pending(); first = false {
		n.catchUp()
		ready := n.Node.Flush()
		n.out.Done, n.out.Wake = append(n.out.Done, ready.Done...), ready.Wake
	}
	ready := n.Links.Flush()
	n.out.Frames, n.out.Wake = ready.Frames, min(n.out.Wake, ready.Wake)
	if len(ready.Refused) > 0 {
		panic(ready.Refused[0].Cause)
	}
	return &n.out
}

func (n *host) Receive(from NodeID, frame []byte) error {
	defer n.catchUp()
	return n.Links.Receive(from, bytes.Clone(frame), nil)
}

func (n *host) PeerUp(id NodeID, incarnation, run uint64) {
	n.Links.Up(id, incarnation, run)
	n.catchUp()
}

func (n *host) PeerDown(id NodeID) {
	n.Links.Down(id)
	n.catchUp()
}

func (n *host) SetJams(ids []NodeID) {
	n.Links.SetJams(ids)
	n.Node.Advance(n.mono, n.wall)
}

func (n *host) SetDiskLimit(live int64) {
	n.File.SetFull(live != 0)
	n.Node.SetDiskLimit(live)
}

// mesh is cores that are all linked to each other. One that is down is nil.
type mesh []*host

func (m mesh) add(i int, n *host) {
	m[i] = n
	for _, other := range m {
		if other != nil {
			n.PeerUp(other.cfg.ID, other.cfg.Incarnation, other.cfg.Run)
			other.PeerUp(n.cfg.ID, n.cfg.Incarnation, n.cfg.Run)
		}
	}
}

func (m mesh) kill(i int) {
	m[i] = nil
	for _, n := range m {
		if n != nil {
			n.PeerDown(NodeID(i + 1))
		}
	}
}

// nextCommit returns nil if none is due.
func (n *host) nextCommit() *Commit {
	if commit, due := n.File.NextCommit(); due {
		return &commit
	}
	return nil
}

// loadCommit is how a node with one engine loads.
func (n *host) loadCommit(payload []byte) error {
	n.File.Count(payload)
	return n.Load(payload)
}
