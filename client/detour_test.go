package client

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/routing"
)

// startHotFakes returns two nodes that call the key "k" hot, and its owner.
func startHotFakes(t *testing.T, script func(request) string) (f *fakes, owner int) {
	slot := int(keyslot.Of([]byte("k")))
	f = startFakes(t, 2, script)
	f.detours = true
	f.loads = &routing.Loads{Capacity: 100, Hot: []routing.Rate{{Of: slot, PerSecond: 200}}}
	f.setOwner(func(slot int) int { return slot / 256 % 2 })
	return f, f.owner(slot)
}

func (f *fakes) nodeOfACall(t *testing.T, c *Client) int {
	_, err := c.Add(t.Context(), "k", 1)
	must(t, err)
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.log[len(f.log)-1].node
}

func TestCallsGoRoundAnOwnerWhileItsSlotIsHot(t *testing.T) {
	f, owner := startHotFakes(t, inTurn(added))
	c := f.dial(t, Config{})
	detours := func(c *Client) (count int) {
		for range 100 {
			if f.nodeOfACall(t, c) != owner {
				count++
			}
		}
		return count
	}
	eventually(t, "about half go round", func() bool { n := detours(c); return n > 40 && n < 60 })
	f.mu.Lock()
	f.loads = new(routing.Loads)
	f.mu.Unlock()
	eventually(t, "none go round", func() bool { return detours(c) == 0 })
}

func TestCallsGoRoundABusyConnectionUntilTheyShareItsPackets(t *testing.T) {
	f, _ := startHotFakes(t, inTurn(freeze))
	c := f.dial(t, Config{NoDatagrams: true}) // No question for a ticket joins the open calls.
	r, slot := c.routes.Load(), keyslot.Of([]byte("k"))
	for _, n := range r.inUse {
		n.exchange(t.Context(), newCall(plain, "").word("PING"))
	}
	r.weighed.Store(c.weigh(r, *f.loads))
	owner := c.pick(slot, nil)
	for open := range routing.Crowd + 1 {
		round := false
		for range 100 {
			round = round || c.goRound(newCall(plain, "k"), owner) != owner
		}
		if round != (open < routing.Crowd) {
			t.Fatalf("with %d calls open, going round is %v", open, round)
		}
		owner.connect().submit(command(plain, "GET", "k"))
	}
}

func TestNoCallGoesRoundThroughANodeThatIsDown(t *testing.T) {
	f, owner := startHotFakes(t, inTurn(added))
	c := f.dial(t, Config{})
	eventually(t, "a call goes round", func() bool { return f.nodeOfACall(t, c) != owner })
	nodes := c.routes.Load().inUse
	nodes[1-owner].exchange(t.Context(), newCall(plain, "").word("PING")) // after which it owes nothing
	nodes[1-owner].lost()
	for range 100 {
		if c.goRound(newCall(plain, "k"), nodes[owner]) != nodes[owner] {
			t.Fatal("a call went round")
		}
	}
}

// A node that returns takes its slots back with no error that a client could notice.
func TestNewsBringsANewOwnerWithoutTrouble(t *testing.T) {
	f := startFakes(t, 3, inTurn(added))
	f.loads = new(routing.Loads)
	c := f.dial(t, Config{})
	f.setOwner(func(int) int { return 2 })
	eventually(t, "a call goes to the new owner", func() bool { return f.nodeOfACall(t, c) == 2 })
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.refreshes != 1 {
		t.Errorf("%d refreshes, with that of Dial", f.refreshes)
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
