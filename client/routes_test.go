package client

import (
	"errors"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/regrid/regrid/internal/keyslot"
)

func addToMany(t *testing.T, c *Client) {
	for i := range 500 {
		_, err := c.Add(t.Context(), strconv.Itoa(i), 1)
		must(t, err)
	}
}

func TestCallsGoToOwners(t *testing.T) {
	f := startFakes(t, 4, inTurn(added))
	owner := func(slot int) int { return slot / 256 % 4 }
	f.setOwner(owner)
	addToMany(t, f.dial(t, Config{}))
	for _, r := range f.requests() {
		if want := owner(int(keyslot.Of([]byte(r.args[1])))); r.node != want {
			t.Fatalf("%v went to node %d, not %d", r.args, r.node, want)
		}
	}
}

func TestConnectionsAreBoundedInALargeCluster(t *testing.T) {
	f := startFakes(t, 64, inTurn(added))
	f.setOwner(func(slot int) int { return slot / 256 })
	addToMany(t, f.dial(t, Config{MaxNodes: 4}))
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.conns > 4+1 { // and the one that was dialled
		t.Errorf("%d connections", f.conns)
	}
}

func TestNoDiscoveryKeepsToTheGivenAddress(t *testing.T) {
	f := startFakes(t, 2, inTurn(added))
	f.setOwner(func(int) int { return 1 })
	_, err := f.dial(t, Config{NoDiscovery: true}).Add(t.Context(), "k", 1)
	if err != nil || f.requests()[0].node != 0 {
		t.Errorf("%v after %v", err, f.requests())
	}
}

func TestTroubleRefreshesTheRoutes(t *testing.T) {
	f := startFakes(t, 3, func(r request) string { return []string{"-CLUSTERDOWN x", added, added}[r.node] })
	c := f.dial(t, Config{})
	f.setOwner(func(int) int { return 2 }) // a node that the client has not heard of
	eventually(t, "a call goes to the new owner", func() bool {
		_, err := c.Add(t.Context(), "k", 1)
		must(t, err)
		requests := f.requests()
		return requests[len(requests)-1].node == 2
	})
}

func TestPasswordComesFirstAndItsRefusalFailsDial(t *testing.T) {
	f := startFakes(t, 1, inTurn("-WRONGPASS x"))
	_, err := Dial(t.Context(), Config{Addrs: f.addrs, Password: "secret"})
	if requests := f.requests(); !errors.Is(err, ErrDenied) || len(requests) != 1 || requests[0].args[1] != "secret" {
		t.Errorf("%v after %v", err, requests)
	}
}

func TestRetryGoesToAMemberOfTheSlot(t *testing.T) {
	f := startFakes(t, 8, func(r request) string {
		if r.node == int(keyslot.Of([]byte(r.args[1])))/256%8 {
			return "-UNKNOWN x"
		}
		return added
	})
	f.setOwner(func(slot int) int { return slot / 256 % 8 })
	addToMany(t, f.dial(t, Config{}))
	for i, r := range f.requests() {
		slot := int(keyslot.Of([]byte(r.args[1])))
		if want := []int{f.owner(slot), f.member(slot)}[i%2]; r.node != want {
			t.Fatalf("attempt %d of %v went to node %d, not %d", i%2, r.args, r.node, want)
		}
	}
}

func TestBusyOwnerGetsAConnection(t *testing.T) {
	f := startFakes(t, 64, inTurn(added))
	f.setOwner(func(slot int) int { return slot / 256 })
	c := f.dial(t, Config{MaxNodes: 2})
	key, r := "k", c.routes.Load()
	for r.inUse[f.owner(int(keyslot.Of([]byte(key))))] != nil {
		key += "k"
	}
	slot := keyslot.Of([]byte(key))
	eventually(t, "a call goes straight to the owner", func() bool {
		for range 10_000 { // stand for calls, at a rate that a busy machine keeps up too
			c.pick(slot, nil)
		}
		_, err := c.Add(t.Context(), key, 1)
		must(t, err)
		requests := f.requests()
		return requests[len(requests)-1].node == f.owner(int(slot))
	})
	r = c.routes.Load()
	if r.regular != 2 {
		t.Errorf("%d nodes are in use", r.regular)
	}
	busy := f.owner(int(slot))
	for other := 0; other < keyslot.Count; other += 256 {
		if f.owner(other) != busy && f.member(other) != busy && c.pick(uint16(other), nil) == r.inUse[busy] {
			t.Fatalf("the busy owner forwards slot %d", other)
		}
	}
}

func TestOtherNodesStandInOnceAllInUseHaveFailed(t *testing.T) {
	var live atomic.Int64
	f := startFakes(t, 8, func(r request) string {
		if int64(r.node) != live.Load() {
			return hangUp
		}
		return added
	})
	f.setOwner(func(slot int) int { return slot / 256 % 8 })
	c := f.dial(t, Config{MaxNodes: 2})
	for node, n := range c.routes.Load().inUse {
		if n == nil && node > 0 && live.CompareAndSwap(0, int64(node)) {
			continue
		}
		f.setCluster(node, hangUp)
	}
	_, err := c.Add(t.Context(), "k", 1)
	must(t, err)
	if r := c.routes.Load(); r.regular != 2 {
		t.Errorf("%d nodes are in use", r.regular)
	}
}
