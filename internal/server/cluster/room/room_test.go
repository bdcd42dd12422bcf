package room

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

const limit = 1 << 40

// world is a cluster with three replicas, whose slots move when a test says so.
type world struct {
	*testing.T
	// m is the map, and moved the one by which the slots lie.
	m, moved *clustermap.Map
	sizes    [engine.Slots]Size
	limits   map[engine.NodeID]Size
	down     []engine.NodeID
}

func node(id engine.NodeID, zone rune) clustermap.Node {
	name := fmt.Sprint("n", id)
	return clustermap.Node{ID: id, Name: name, Host: name, Zone: string(zone), ClientAddr: "a:1", PeerAddr: "a:2"}
}

// newWorld has a node for each letter, in that zone. On average they use a share of one resource.
func newWorld(t *testing.T, zones string, resource Resource, share float64) *world {
	var nodes []clustermap.Node
	for i, zone := range zones {
		nodes = append(nodes, node(engine.NodeID(i+1), zone))
	}
	m, err := clustermap.Found(nodes, 3, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{T: t, m: m, moved: m, limits: map[engine.NodeID]Size{}}
	for slot := range w.sizes {
		w.sizes[slot][resource] = int64(share * limit * float64(len(nodes)) / 3 / engine.Slots)
	}
	return w
}

func (w *world) edit(change func(*clustermap.Editor) error) {
	d := w.m.Edit()
	err := change(d)
	if err == nil {
		w.m, err = d.Finish()
	}
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) join(id engine.NodeID, zone rune) {
	w.edit(func(d *clustermap.Editor) error { return d.Join(node(id, zone), clustermap.Node{}) })
}

func (w *world) remove(id engine.NodeID) {
	w.edit(func(d *clustermap.Editor) error { return d.Remove(id, true) })
}

func (w *world) accounts() map[engine.NodeID]*Account {
	accounts := map[engine.NodeID]*Account{}
	for _, n := range w.m.Nodes {
		if !slices.Contains(w.down, n.ID) {
			accounts[n.ID] = &Account{Limit: Size{limit, limit}, Sizes: map[uint16]Size{}, Unreachable: w.down}
		}
	}
	for id, own := range w.limits {
		accounts[id].Limit = own
	}
	for slot := range uint16(engine.Slots) {
		owned := false
		for _, id := range w.moved.Members(slot) {
			if a := accounts[id]; a != nil {
				a.Has.Add(slot)
				if a.Used.add(w.sizes[slot], 1); !owned {
					a.Sizes[slot], owned = w.sizes[slot], true
				}
			}
		}
	}
	return accounts
}

func (w *world) look() Verdict {
	isKept := func(id engine.NodeID) bool { n, _ := w.m.Node(id); return n.State != clustermap.Leaving }
	if slots, _ := Outgrown(w.m, w.moved, w.accounts()); !slots.IsZero() {
		w.edit(func(d *clustermap.Editor) error { d.HoldAsIn(w.moved, slots); return nil })
	}
	v := Reckon(w.m, w.accounts(), slices.DeleteFunc(slices.Clone(w.down), isKept)) // as the steward gives them up in time
	w.edit(func(d *clustermap.Editor) error { v.Apply(d); return nil })
	return v
}

// settle moves what fits until nothing does. It returns the last verdict, and the fullest
// that a receiver has been if each got all its new slots before it lost any.
func (w *world) settle() (last Verdict, peak float64) {
	for range 100 {
		before := w.accounts()
		w.look()
		if last = w.look(); !last.Fit.IsZero() {
			w.Fatalf("room was given out twice, for slots %v", last.Fit)
		}
		if w.moved == w.m {
			return last, peak
		}
		w.moved = w.m
		for id, a := range w.accounts() {
			gained := before[id].Used
			for slot := range a.Has.Without(before[id].Has).All() {
				gained.add(w.sizes[slot], 1)
			}
			if _, share := a.tightest(gained); gained != before[id].Used {
				peak = max(peak, share)
			}
		}
	}
	w.Fatal("the moves do not end")
	return last, peak
}

func (w *world) expect(held bool, most float64) Verdict {
	w.Helper()
	v, peak := w.settle()
	if left := w.m.Held().Len(); (left > 0) != held || v.NoRoom.Len() != left || peak > most {
		w.Fatalf("%d slots are held, %d of them for room, and a node was filled to %.3f", left, v.NoRoom.Len(), peak)
	}
	return v
}

func TestARemovalThatDoesNotFitFillsNobodyAndGoesOnOnceItDoes(t *testing.T) {
	for resource := range resources {
		w := newWorld(t, "aaaa", resource, 0.78)
		w.remove(4)
		if v := w.expect(true, 0.79); len(v.Short) != 3 || v.Short[0].Resource != resource || int(100*v.Short[0].Share+0.5) != 104 {
			t.Errorf("short of %v are %+v", resource, v.Short)
		}
		w.join(5, 'a')
		w.expect(false, Mark)
	}
}

func TestARemovalThatClientsOutgrowIsHeldAgain(t *testing.T) {
	for resource := range resources {
		w := newWorld(t, "aaaa", resource, 0.6)
		w.remove(4)
		w.look()
		w.sizes = newWorld(t, "aaaa", resource, 0.78).sizes
		w.expect(true, 0.79)
		w.join(5, 'a')
		w.expect(false, Mark)
	}
}

// Owners would stop these moves short of their end, and the slots would count as moving for good.
func TestARemovalThatWouldNearlyFillTheOthersIsHeldAgain(t *testing.T) {
	w := newWorld(t, "aaaa", Memory, 0.6)
	w.remove(4)
	w.look()
	w.sizes = newWorld(t, "aaaa", Memory, 0.73).sizes
	w.expect(true, 0.74)
}

func TestBriefAccountsDoUnlessAMoveMayBeOutgrown(t *testing.T) {
	for resource := range resources {
		for share, outgrown := range map[float64]bool{0.6: false, 0.78: true} {
			w := newWorld(t, "aaaa", resource, 0.6)
			w.remove(4)
			w.look()
			w.sizes = newWorld(t, "aaaa", resource, share).sizes
			accounts := w.accounts()
			if slots, _ := Outgrown(w.m, w.moved, accounts); slots.IsZero() == outgrown {
				t.Fatalf("at %v of the %v, %d slots are outgrown", share, resource, slots.Len())
			}
			for _, a := range accounts {
				a.Shorten()
			}
			if NeedsSizes(w.m, accounts) != outgrown {
				t.Errorf("at %v of the %v, sizes are needed: %t", share, resource, !outgrown)
			}
			if slots, moving := Outgrown(w.m, w.moved, accounts); !slots.IsZero() || !moving {
				t.Errorf("by brief accounts %d slots are held again, and moving is %t", slots.Len(), moving)
			}
		}
	}
}

func TestSlotsThatHaveNearlyArrivedAreNotHeldAgain(t *testing.T) {
	w := newWorld(t, "aaa", Memory, 0.8)
	w.join(4, 'a')
	w.look()
	accounts := w.accounts()
	accounts[4].Used[Memory] = limit / 2
	if slots, moving := Outgrown(w.m, w.moved, accounts); !slots.IsZero() || !moving {
		t.Errorf("%d slots are held again, and moving is %t", slots.Len(), moving)
	}
}

// What a node uses goes up and down with receipts and garbage, so each is now and then the emptiest.
func TestARemovalThatDoesNotFitDoesNotCreepOn(t *testing.T) {
	w := newWorld(t, "aaaa", Memory, 0.78)
	w.remove(4)
	for look := range 30 {
		accounts := w.accounts()
		accounts[engine.NodeID(1+look%3)].Used[Memory] -= limit / 100
		w.edit(func(d *clustermap.Editor) error { d.Release(Reckon(w.m, accounts, nil).Fit); return nil })
		w.moved = w.m
	}
	for id, a := range w.accounts() {
		if share := a.share(a.Used, Memory); share > 0.79 {
			t.Errorf("n%d has been filled to %.3f", id, share)
		}
	}
}

func TestANodeOfAFullClusterCanBeSwappedForANewOne(t *testing.T) {
	w := newWorld(t, "aaa", Memory, 0.95)
	w.join(4, 'a')
	w.remove(3)
	w.expect(false, 0.95)
}

func TestARemovalThatFitsMovesAtOnce(t *testing.T) {
	w := newWorld(t, "aaaa", Memory, 0.66)
	w.remove(4)
	if w.look(); !w.m.Held().IsZero() {
		t.Errorf("slots %v are held", w.m.Held())
	}
}

func TestOneLargeSlotCountsWhereItGoes(t *testing.T) {
	w := newWorld(t, "aaaa", Memory, 0.4)
	w.remove(4)
	large := slices.Collect(w.m.Held().All())[0]
	w.sizes[large][Memory] = limit * 4 / 10
	w.expect(true, Mark)
}

func TestOneFullMemberIsNoReasonToFillTheOthers(t *testing.T) {
	w := newWorld(t, "aaaa", Memory, 0.78)
	w.limits[4] = Size{limit / 2, limit}
	w.remove(4)
	w.expect(true, 0.79)
}

func TestANewZoneGetsNoMoreThanItsNodesCanTake(t *testing.T) {
	w := newWorld(t, "aaabbb", Memory, 0.57)
	w.join(7, 'c')
	if v := w.expect(true, 0.65); len(v.Short) != 1 || v.Short[0].Node != 7 {
		t.Errorf("short are %+v", v.Short)
	}
	w.join(8, 'c')
	w.expect(false, Mark)
}

func TestARepairGoesAsFarAsItFitsAndFirstWhereMostIsLacking(t *testing.T) {
	w := newWorld(t, "aaaa", Memory, 0.78)
	w.down = []engine.NodeID{4}
	w.remove(4)
	lacking := w.m.Held().Len()
	if w.expect(true, Mark); w.m.Held().Len() > lacking*6/10 {
		t.Errorf("%d of %d slots still lack a copy", w.m.Held().Len(), lacking)
	}

	w = newWorld(t, "aaaaaaa", Memory, 0.78)
	w.down = []engine.NodeID{3, 4}
	w.remove(3)
	w.remove(4)
	var lastCopies slotset.Set
	for slot := range w.m.Held().All() {
		if members := w.m.Members(slot); slices.Contains(members, 3) && slices.Contains(members, 4) {
			lastCopies.Add(slot)
		}
	}
	if fit := w.look().Fit; fit.Without(lastCopies).Len() > fit.Len()/2 {
		t.Errorf("of %d slots that move, %d have two copies", fit.Len(), fit.Without(lastCopies).Len())
	}
}

func TestAGrowthThatIsHeldBackLeavesTheRoomToARepair(t *testing.T) {
	w := newWorld(t, "aaaaaa", Memory, 0.68)
	w.edit(func(d *clustermap.Editor) error { return d.SetReplicas(5, false) })
	w.expect(true, 0)
	w.down = []engine.NodeID{6}
	w.remove(6)
	w.expect(true, Mark)
	for slot := range uint16(engine.Slots) {
		if members := w.m.Members(slot); len(members) != 3 || slices.Contains(members, 6) {
			t.Fatalf("slot %d has the members %v", slot, members)
		}
	}
	for id := range engine.NodeID(5) {
		w.limits[id+1] = Size{2 * limit, limit}
	}
	w.expect(false, Mark)
}

func TestANodeGetsAShareWhileAGrowthIsHeldBack(t *testing.T) {
	w := newWorld(t, "aaaaa", Memory, 0.82)
	w.edit(func(d *clustermap.Editor) error { return d.SetReplicas(5, false) })
	w.expect(true, 0)
	w.join(6, 'a')
	w.expect(true, Mark)
	if share := w.accounts()[6].Has.Len(); share < engine.Slots*2/5 {
		t.Errorf("it has %d slots", share)
	}
}

func TestALeavingNodeThatIsAwayIsExpectedBack(t *testing.T) {
	w := newWorld(t, "aaaa", Memory, 0.78)
	w.remove(4)
	w.down = []engine.NodeID{4}
	if fit := Reckon(w.m, w.accounts(), nil).Fit.Len(); fit > 0 {
		t.Errorf("%d slots are released", fit)
	}
}

func TestALostDiskThatNoOwnerMissesStillCountsAsALackingCopy(t *testing.T) {
	w := newWorld(t, "aaaa", Memory, 0.78)
	w.remove(4)
	accounts := w.accounts()
	delete(accounts, 4)
	if fit := Reckon(w.m, accounts, []engine.NodeID{4}).Fit.Len(); fit < w.m.Held().Len()/4 {
		t.Errorf("only %d of %d slots get their copy back", fit, w.m.Held().Len())
	}
}

func TestNewNodesRelieveAFullCluster(t *testing.T) {
	for _, zones := range []string{"aaa", "aaaaa", "abcabcabcabc"} {
		w := newWorld(t, zones, Memory, 1)
		for i, zone := range zones[:min(len(zones)/3, 3)] {
			w.join(engine.NodeID(20+i), zone)
		}
		w.expect(false, 1)
	}
}

func TestNothingMovesTowardANodeThatHasNotAnswered(t *testing.T) {
	w := newWorld(t, "aaa", Memory, 0.1)
	w.join(4, 'a')
	w.down = []engine.NodeID{4}
	if v := w.look(); !v.Fit.IsZero() || !v.NoRoom.IsZero() {
		t.Errorf("slots %v fit, and %v have no room", v.Fit, v.NoRoom)
	}
}

// Each run of slots adds to the map, and to every client's CLUSTER SLOTS.
func TestSmallSlotsAreNotPickedOutFromAmongLargeOnes(t *testing.T) {
	w := newWorld(t, "aaaa", Memory, 0.78)
	for slot := range w.sizes {
		if w.sizes[slot][Memory] *= 16; slot%16 != 0 {
			w.sizes[slot][Memory] = 100
		}
	}
	w.down = []engine.NodeID{4}
	w.remove(4)
	w.expect(true, Mark)
	if runs := strings.Count(w.m.Held().String(), ",") + 1; runs > 30 {
		t.Errorf("the held slots lie in %d runs", runs)
	}
}
