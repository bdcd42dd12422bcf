package engine

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
)

// trio is three nodes of one slot, joined by links that lose nothing.
type trio struct {
	nodes map[NodeID]*host
	now   time.Duration
	// onFrame and onCommit see what goes to node 1, and what it stores.
	onFrame, onCommit func([]byte)
}

var trioIDs = []NodeID{1, 2, 3}

func newTrioNode(id NodeID) *host {
	n := newHost(Config{ID: id, Incarnation: uint64(id), Run: uint64(id), RetryWindow: time.Minute})
	n.SetPlacement(func(slot uint16) []NodeID {
		if slot != 0 {
			return nil
		}
		return trioIDs
	})
	return n
}

func newTrio(tb testing.TB, onFrame, onCommit func([]byte)) *trio {
	c := &trio{nodes: map[NodeID]*host{}, onFrame: onFrame, onCommit: onCommit}
	for _, id := range trioIDs {
		n := newTrioNode(id)
		if err := n.Start(0, 1); err != nil {
			tb.Fatal(err)
		}
		n.found()
		for _, other := range trioIDs {
			n.PeerUp(other, uint64(other), uint64(other))
		}
		c.nodes[id] = n
	}
	if !c.write(tb) {
		tb.Fatal("the first write failed")
	}
	return c
}

func (c *trio) write(tb testing.TB) bool {
	add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1}
	r := &Request{Kind: Write, Key: []byte("uk"), Op: add.Append(nil), Status: Unknown}
	c.nodes[2].Submit(r)
	for range 20 {
		c.step(tb)
	}
	return r.Status == OK
}

func (c *trio) step(tb testing.TB) {
	c.now += timing.BusyTick
	for _, id := range trioIDs {
		n := c.nodes[id]
		n.Advance(c.now, time.Unix(1<<30, 0))
		ready := n.Flush()
		for _, frame := range ready.Frames {
			if frame.To == 1 {
				c.onFrame(frame.Data[link.FramePrefix:])
			}
			if err := c.nodes[frame.To].Receive(id, frame.Data); err != nil {
				tb.Fatalf("node %d sent a frame that node %d cannot read: %v", id, frame.To, err)
			}
		}
		if commit := n.nextCommit(); commit != nil {
			if id == 1 {
				c.onCommit(commit.Payload)
			}
			n.File.Stored()
		}
	}
}

// inject has node 2 send the messages in a frame of its own making.
func (c *trio) inject(to NodeID, messages []byte) error {
	from := c.nodes[2]
	from.links.Send(from.links.Peer(to), 0, 0, &msg.Who{})
	frames := from.Flush().Frames
	frame := frames[slices.IndexFunc(frames, func(f Frame) bool { return f.To == to })]
	n := c.nodes[to]
	err := n.Receive(2, append(bytes.Clone(frame.Data), messages...))
	for _, refusal := range n.Links.Flush().Refused {
		err = refusal.Cause
		n.PeerUp(2, 2, 2)
	}
	return err
}

func ignore([]byte) {}

// Whatever a peer sends, no node may panic or send a malformed frame of its own.
func FuzzReceive(f *testing.F) {
	newTrio(f, func(messages []byte) {
		f.Add(bytes.Clone(messages), true)
		if err := newTrio(f, ignore, ignore).inject(1, messages); err != nil {
			f.Fatalf("a recorded frame does not parse: %v", err)
		}
	}, ignore)
	for k := range byte(32) {
		f.Add([]byte{20, k, 0, 0, 2, 1, 1, 'u', 2, 9, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}, k%2 == 0)
	}
	f.Fuzz(func(t *testing.T, messages []byte, toOwner bool) {
		c := newTrio(t, ignore, ignore)
		to := NodeID(3)
		if toOwner {
			to = 1
		}
		_ = c.inject(to, messages) // An error is a proper outcome.
		c.write(t)
	})
}

// A payload is either refused, or gives a node that runs.
func FuzzLoad(f *testing.F) {
	newTrio(f, ignore, func(payload []byte) { f.Add(append([]byte(nil), payload...)) })
	f.Fuzz(func(t *testing.T, payload []byte) {
		n := newTrioNode(1)
		if n.loadCommit(payload) != nil || n.Start(1, 1) != nil {
			return
		}
		for i := range time.Duration(8) {
			n.Advance(i*timing.IdleTick, time.Unix(1<<30, 0))
			if wake := n.Flush().Wake; wake > timing.IdleTick {
				t.Fatalf("the node asks to sleep for %v", wake)
			}
		}
	})
}
