package client

import "testing"

// The cluster's own addresses may all be out of reach, behind a balancer.
func TestAWatchComesBackFromEachAddressThatHasNeverAnswered(t *testing.T) {
	f := startFakes(t, 9, inTurn(hangUp))
	f.setOwner(func(slot int) int { return 1 + slot/256%7 })
	c := f.dial(t, Config{})
	for _, n := range c.routes.Load().nodes {
		var tried tour
		if tried.leave(c, n); n.addr != f.addrs[0] && tried.next(c).addr != f.addrs[0] {
			t.Errorf("after %s it strays again", n.addr)
		}
	}
}
