package paxos

import (
	"bytes"
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// live takes a slot through its founding, writes, a catch-up, a split takeover and a move.
// It asks nothing of a node that an earlier step has left unable.
func live(c *cluster) {
	asOwner := func(id quorum.NodeID, do func(*node, *Leader)) {
		n := c.nodes[id]
		if s := n.slot(); s.Held() && s.Leader() == nil && !s.Campaigning() {
			c.campaign(id)
		}
		if n.leader().Serves() {
			do(n, n.leader())
			c.run()
		}
	}
	addPart := func(_ *node, l *Leader) {
		l.Propose(&table.Change{Key: key("large"), Add: []table.Part{{ID: l.NextID(), Data: []byte("part")}}}, table.HashOf(key("large")))
	}
	asOwner(1, addPart)
	c.isolate(3)
	asOwner(1, func(n *node, _ *Leader) { n.write("k", "v") })
	c.rejoin(3)
	asOwner(1, func(n *node, _ *Leader) { n.read() })
	c.hold(1, 2)
	asOwner(1, addPart)
	c.isolate(1)
	asOwner(2, func(_ *node, l *Leader) { l.MoveTo([]quorum.NodeID{2, 3, 4}) })
	c.rejoin(1)
	asOwner(2, func(_ *node, l *Leader) { l.HandOver(nil) })
	asOwner(4, addPart)
	c.reboot(3, c.nodes[3].disk)
}

// One message of any making arrives at any point of a slot's life. No node may panic, send
// something malformed or store what it cannot load.
func FuzzStep(f *testing.F) {
	c, count := foundCluster(f, 4, 3), uint8(0)
	c.onMail = func(r route, e msg.Envelope, body msg.Body) {
		for _, late := range []uint8{0, 1, 20} {
			f.Add(count+late, uint8(r.from-1), msg.Append(nil, 0, e.Epoch, body))
		}
		count++
	}
	live(c)
	f.Fuzz(func(t *testing.T, at, sender uint8, data []byte) {
		r := wire.NewReader(bytes.Clone(data))
		e := msg.ReadEnvelope(&r)
		body, err := msg.NewDecoder().Body(e.Kind, &r)
		if err != nil {
			return
		}
		if accept, ok := body.(*msg.Accept); ok {
			accept.Hash = table.HashOf(accept.State.Key)
		}
		c, count, from := foundCluster(t, 4, 3), 0, quorum.NodeID(1+sender%4)
		c.onMail = func(r route, _ msg.Envelope, _ msg.Body) {
			if n := c.nodes[r.to]; count == int(at) && from != n.id {
				_ = n.Step(n.peers.Peer(from), e, body) // An error is a proper outcome.
				n.handleEvents()
			}
			count++
		}
		live(c)
	})
}
