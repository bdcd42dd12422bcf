package engine

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// Nodes 1 and 2 cannot reach each other. 3 and 4 reach both.
func TestALostWelcomeDoesNotBlockTheTunnel(t *testing.T) {
	var nodes [5]*host
	for id := 1; id <= 4; id++ {
		nodes[id] = newHost(Config{ID: NodeID(id), Incarnation: 1, Run: uint64(id)})
		if err := nodes[id].Start(0, 1); err != nil {
			t.Fatal(err)
		}
	}
	join := func(a, b int) {
		nodes[a].PeerUp(NodeID(b), 1, uint64(b))
		nodes[b].PeerUp(NodeID(a), 1, uint64(a))
		for _, ends := range [][2]int{{a, b}, {b, a}} {
			n := nodes[ends[0]]
			n.links.Befriend(&quorum.Header{Members: []quorum.Member{{Peer: n.links.Peer(NodeID(ends[1]))}}})
		}
	}
	join(1, 3)
	join(1, 4)
	join(2, 3)
	join(2, 4)
	a, b := nodes[1], nodes[2]
	var deafTo NodeID // the relay of the first knock, whose frames to node 1 are lost from then on
	for now := time.Duration(0); now < 2*time.Second; now += time.Millisecond {
		a.links.NeedFor(a.links.Peer(2), timing.IdleTick)
		if a.Hears(2) {
			if deafTo == 0 {
				t.Fatal("no welcome was lost")
			}
			return
		}
		for _, n := range nodes[1:] {
			for _, f := range n.Flush().Frames {
				if f.To != 1 || n.cfg.ID != deafTo {
					_ = nodes[f.To].Receive(n.cfg.ID, f.Data)
				}
				if b.Hears(1) && deafTo == 0 {
					deafTo = n.cfg.ID
				}
			}
			n.Advance(now, time.Now())
		}
	}
	t.Fatal("node 1 never reaches node 2, though one relay works")
}
