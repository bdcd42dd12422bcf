package clustermap

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

func node(i int) Node {
	return Node{
		ID: engine.NodeID(1<<63 + uint64(i)), Name: fmt.Sprint("n", i), Host: fmt.Sprint("host-", i), Zone: fmt.Sprint("zone-", i%3),
		ClientAddr: fmt.Sprintf("node-%d.example.internal:7400", i), PeerAddr: fmt.Sprintf("node-%d.example.internal:8400", i),
	}
}

func nodes(n int) []Node {
	all := make([]Node, n)
	for i := range all {
		all[i] = node(i)
	}
	return all
}

func founded(t testing.TB, n int) *Map {
	t.Helper()
	m, err := Found(nodes(n), 5, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// edited is the map after a change, for which there has been room.
func edited(t *testing.T, m *Map, change func(*Editor) error) *Map {
	t.Helper()
	return released(t, holding(t, m, change), slotset.Set{}.Complement())
}

func released(t *testing.T, m *Map, slots slotset.Set) *Map {
	t.Helper()
	return holding(t, m, func(d *Editor) error { d.Release(slots); return nil })
}

func holding(t *testing.T, m *Map, change func(*Editor) error) *Map {
	t.Helper()
	d := m.Edit()
	if err := change(d); err != nil {
		t.Fatal(err)
	}
	next, err := d.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

func TestTheSameInitFoundsTheSameCluster(t *testing.T) {
	reversed := nodes(9)
	slices.Reverse(reversed)
	again, err := Found(reversed, 5, time.Minute)
	if err != nil || !bytes.Equal(again.Bytes(), founded(t, 9).Bytes()) {
		t.Errorf("the order of the nodes matters: %v", err)
	}
	if again.Cluster == founded(t, 8).Cluster {
		t.Error("other nodes gave the same cluster id")
	}
}

func TestBadFoundings(t *testing.T) {
	for text, spoil := range map[string]func(*Node){
		"both named":   func(n *Node) { n.Name = "n0" },
		"same node id": func(n *Node) { n.ID = node(0).ID },
		"must be 1 to": func(n *Node) { n.Name = "a; reboot" },
		"host:port":    func(n *Node) { n.PeerAddr = "nowhere" },
	} {
		all := nodes(5)
		spoil(&all[3])
		_, err := Found(all, 5, time.Minute)
		wantError(t, err, text)
	}
	_, err := Found(nodes(4), 5, time.Minute)
	wantError(t, err, "at least 5 nodes")
	_, err = Found(nodes(4), 2, time.Minute)
	wantError(t, err, "1, 3 or 5")
	_, err = Found(nodes(4), 3, -time.Minute)
	wantError(t, err, "retry window")
}

func TestAnEmptyDiskTakesTheOldPlaces(t *testing.T) {
	m, old, heir := founded(t, 12), node(4), node(4)
	heir.ID = 99
	wantError(t, m.Edit().Join(heir, Node{}), "belongs to")
	next := edited(t, m, func(d *Editor) error { return d.Join(heir, old) })
	for slot := range uint16(engine.Slots) {
		want := slices.Clone(m.Members(slot))
		if i := slices.Index(want, old.ID); i >= 0 {
			want[i] = heir.ID
		}
		if !slices.Equal(next.Members(slot), want) {
			t.Fatalf("slot %d has %v, want %v", slot, next.Members(slot), want)
		}
	}
	if back := edited(t, next, func(d *Editor) error { return d.Join(old, Node{}) }); back != next {
		t.Error("the old disk took its name back from one that runs")
	}
	back := edited(t, next, func(d *Editor) error { return d.Join(old, heir) })
	if gone, _ := back.Node(heir.ID); gone.State != Replaced || !slices.Equal(back.Layout.Ring, m.Layout.Ring) {
		t.Errorf("the silent heir is %q, and the ring %v", gone.State, back.Layout.Ring)
	}
}

func TestRemovalIsForGood(t *testing.T) {
	gone := node(2)
	m := edited(t, founded(t, 6), func(d *Editor) error { return d.Remove(gone.ID, false) })
	m = edited(t, m, func(d *Editor) error { d.Forget(gone.ID); d.Forget(node(3).ID); return nil })
	if len(m.Nodes) != 5 || slices.Contains(m.Layout.Ring, gone.ID) {
		t.Errorf("nodes %v, ring %v", m.Nodes, m.Layout.Ring)
	}
	wantError(t, m.Edit().Join(gone, Node{}), "was removed")
	wantError(t, m.Edit().Remove(node(3).ID, false), "--force")
	m = edited(t, m, func(d *Editor) error { return d.Remove(node(3).ID, true) })
	if len(m.Members(0)) != 4 {
		t.Errorf("members %v", m.Members(0))
	}
}

func TestEvictionKeepsCopiesAndSpread(t *testing.T) {
	evict := func(d *Editor) error { d.Evict(node(2).ID); return nil }
	if m := founded(t, 5); edited(t, m, evict) != m {
		t.Error("one of five nodes was evicted")
	}
	lopsided, err := Found(slices.Delete(nodes(8), 5, 6), 5, time.Minute)
	if err != nil || edited(t, lopsided, evict) != lopsided {
		t.Errorf("the only node of the third zone was evicted: %v", err)
	}
	out := edited(t, founded(t, 9), evict)
	back := edited(t, out, func(d *Editor) error { return d.Join(node(2), Node{}) })
	if len(out.Layout.Ring) != 8 || len(back.Layout.Ring) != 9 || !back.Revision().After(out.Revision()) {
		t.Errorf("rings of %d and then %d", len(out.Layout.Ring), len(back.Layout.Ring))
	}
}

func TestPreferredOwnerGoesWithItsNode(t *testing.T) {
	m := founded(t, 9)
	owner := m.Members(7)[2]
	m = edited(t, m, func(d *Editor) error { d.Prefer(7, owner); return nil })
	if m.Members(7)[0] != owner {
		t.Errorf("members %v", m.Members(7))
	}
	m = edited(t, m, func(d *Editor) error { return d.Remove(owner, false) })
	if len(m.Owners) != 0 {
		t.Errorf("owners %v", m.Owners)
	}
}

func TestAnHeirGoesWithItsNode(t *testing.T) {
	m := founded(t, 9)
	heir := m.Members(7)[3]
	m = edited(t, m, func(d *Editor) error { d.Bequeath(7, heir); return nil })
	if m.Members(7)[1] != heir {
		t.Errorf("members %v", m.Members(7))
	}
	m = edited(t, m, func(d *Editor) error { return d.Remove(heir, false) })
	if len(m.Heirs) != 0 {
		t.Errorf("heirs %v", m.Heirs)
	}
}

func TestAThousandNodesFitInARegister(t *testing.T) {
	m := holding(t, founded(t, 5), func(d *Editor) error {
		for _, n := range nodes(1000) {
			if err := d.Join(n, Node{}); err != nil {
				return err
			}
		}
		return nil
	})
	if size := len(m.Bytes()); m.Number != 2 || len(m.Layout.Ring) != 1000 || size > MaxBytes/4 {
		t.Errorf("revision %d has %d nodes in %d bytes", m.Number, len(m.Layout.Ring), size)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(founded(f, 6).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := Decode(data)
		if err != nil {
			return
		}
		if len(m.Members(engine.Slots-1)) == 0 {
			t.Error("a slot has no members")
		}
		d := m.Edit()
		if d.Join(node(77), Node{}) == nil {
			if _, err := d.Finish(); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestLossesAreBoundedAndNoSlotIsForgotten(t *testing.T) {
	m := founded(t, 5)
	for slot := range uint16(maxLosses + 2) {
		m = edited(t, m, func(d *Editor) error { d.NoteLoss(Loss{At: int64(slot), Emptied: slotset.Of(slot)}); return nil })
	}
	if got := fmt.Sprint(m.Losses); got != "[{2  0-2} {3  3} {4  4} {5  5}]" {
		t.Errorf("the losses are %s", got)
	}
}
