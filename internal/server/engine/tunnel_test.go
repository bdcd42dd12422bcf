package engine

import (
	"testing"
	"time"
)

// Nodes 1 and 2 cannot reach each other. 3 and 4 reach both.
func TestALostWelcomeDoesNotBlockTheTunnel(t *testing.T) {
	var nodes [5]*Node
	for id := 1; id <= 4; id++ {
		nodes[id] = New(Config{ID: NodeID(id), Incarnation: 1, Run: uint64(id)})
		if err := nodes[id].Start(0, 1); err != nil {
			t.Fatal(err)
		}
	}
	join := func(a, b int) {
		nodes[a].PeerUp(NodeID(b), 1, uint64(b))
		nodes[b].PeerUp(NodeID(a), 1, uint64(a))
		nodes[a].peer(NodeID(b)).neighbour, nodes[b].peer(NodeID(a)).neighbour = true, true
	}
	join(1, 3)
	join(1, 4)
	join(2, 3)
	join(2, 4)
	a, b := nodes[1], nodes[2]
	var deafTo NodeID // the relay of the first knock, whose frames to node 1 are lost from then on
	for now := time.Duration(0); now < 2*time.Second; now += time.Millisecond {
		if a.needFor(a.peer(2), briefInterest); a.peer(2).linked {
			return
		}
		for _, n := range nodes[1:] {
			for _, f := range n.Flush().Frames {
				if via := b.peer(1).via; via != nil && deafTo == 0 {
					deafTo = via.id
				}
				if f.To != 1 || n.cfg.ID != deafTo {
					_ = nodes[f.To].Receive(n.cfg.ID, f.Data)
				}
			}
			n.Advance(now, time.Now())
		}
	}
	t.Fatal("node 1 never reaches node 2, though one relay works")
}
