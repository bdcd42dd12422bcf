package client

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
)

func TestLoneCallsGoRoundAnOwnerOnlyWhileItIsBehind(t *testing.T) {
	f := startFakes(t, 2, inTurn("+OK"))
	f.setOwner(func(slot int) int { return slot / 256 % 2 })
	f.detours = true
	c := f.dial(t, Config{})
	r := c.routes.Load()
	slot := keyslot.Of([]byte("k"))
	members := r.table.Runs[r.runOf[slot]].Nodes
	owner, other := r.inUse[members[0]], r.inUse[members[1]]
	for _, n := range []*node{owner, other} {
		n.exchange(t.Context(), newCall(plain, "").word("PING"))
	}
	detours := func() (count int) {
		for range 200 {
			if c.goRound(newCall(plain, "k"), owner) == other {
				count++
			}
		}
		return count
	}
	observe := func(n *node, wait time.Duration) {
		for range 100 {
			n.detour.Observe(wait, &c.medianWait)
		}
	}
	observe(other, time.Millisecond)
	before := detours()
	observe(owner, time.Minute)
	behind := detours()
	busy := owner.connect()
	busy.mu.Lock()
	busy.watchdog.running = true
	busy.mu.Unlock()
	batched := detours()
	busy.mu.Lock()
	busy.watchdog.running = false
	busy.mu.Unlock()
	other.lost()
	other.answered()
	returned := detours()
	observe(other, time.Millisecond)
	observe(owner, time.Millisecond)
	if after := detours(); before != 0 || behind == 0 || batched != 0 || returned != 0 || after != 0 {
		t.Errorf("%d detours before, %d while it was behind, %d with a batch open, %d through a node that had just returned, and %d after",
			before, behind, batched, returned, after)
	}
}

func TestTheClientLearnsOfASlowOwnerFromItsReplies(t *testing.T) {
	f := startFakes(t, 2, func(r request) string {
		if r.node == 0 {
			time.Sleep(5 * time.Millisecond)
		}
		return "+OK"
	})
	f.setOwner(func(slot int) int { return slot / 256 % 2 })
	f.detours = true
	c := f.dial(t, Config{})
	keys := map[uint16]string{}
	for key := "k"; len(keys) < 2; key += "k" {
		keys[keyslot.Of([]byte(key))/256%2] = key
	}
	for range 2000 {
		for _, key := range []string{keys[1], keys[1], keys[0]} {
			must(t, c.run(t.Context(), command(plain, "GET", key), func() bool { return true }))
		}
		f.mu.Lock()
		last := f.log[len(f.log)-1]
		f.mu.Unlock()
		if last.node == 1 {
			return
		}
	}
	t.Error("no call went round the slow owner")
}
