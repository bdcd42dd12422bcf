package clustermap

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

func firstSlots(count int) (slots slotset.Set) {
	for slot := range uint16(count) {
		slots.Add(slot)
	}
	return slots
}

func TestOnlyAReleaseGivesASlotOtherMembers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5 {
		m := founded(t, 8)
		for step := range maxHolds {
			someone := m.Layout.Ring[random.IntN(len(m.Layout.Ring))]
			next := holding(t, m, []func(*Editor) error{
				func(d *Editor) error { return d.Join(node(20+step), Node{}) },
				func(d *Editor) error { return d.Remove(someone, true) },
				func(d *Editor) error { d.Evict(someone); return nil },
			}[random.IntN(3)])
			free := firstSlots(random.IntN(engine.Slots))
			after, held := released(t, next, free), next.Held()
			for slot := range uint16(engine.Slots) {
				want := m.Members(slot)
				if !sameNodes(next.Members(slot), want) || held.Has(slot) == sameNodes(next.Planned(slot), want) {
					t.Fatalf("slot %d had %v, has %v, and is planned for %v", slot, want, next.Members(slot), next.Planned(slot))
				}
				if free.Has(slot) {
					want = next.Planned(slot)
				}
				if !sameNodes(after.Members(slot), want) {
					t.Fatalf("after a release, slot %d has %v, want %v", slot, after.Members(slot), want)
				}
			}
			m = after
		}
	}
}

func TestACancelledRemovalMovesBackOnlyWhatHadLeft(t *testing.T) {
	before, id, left := founded(t, 9), node(4).ID, firstSlots(9000)
	m := released(t, holding(t, before, func(d *Editor) error { return d.Remove(id, false) }), left)
	m = holding(t, m, func(d *Editor) error { return d.Keep(id) })
	if !reflect.DeepEqual(m.Layout, before.Layout) || m.Held().IsZero() || !m.Held().Without(left).IsZero() {
		t.Errorf("the ring was %v and is %v; slots %v are to move", before.Layout.Ring, m.Layout.Ring, m.Held())
	}
}

func TestARemovalIsNotCancelledOnceTheNameHasPassedOrTheNodeIsForgotten(t *testing.T) {
	gone, namesake := node(4), node(4)
	namesake.ID = 99
	m := edited(t, founded(t, 9), func(d *Editor) error { return d.Remove(gone.ID, false) })
	wantError(t, edited(t, m, func(d *Editor) error { return d.Join(namesake, Node{}) }).Edit().Keep(gone.ID), "has passed")
	wantError(t, edited(t, m, func(d *Editor) error { d.Forget(gone.ID); return nil }).Edit().Keep(gone.ID), "has ended")
}

func TestAnEmptyDiskTakesTheHeldPlacesToo(t *testing.T) {
	old, heir := node(3), node(3)
	heir.ID = 99
	m := holding(t, founded(t, 6), func(d *Editor) error { return d.Remove(node(2).ID, false) })
	next := holding(t, m, func(d *Editor) error { return d.Join(heir, old) })
	if next.HoldsAt(old.ID) || !next.HoldsAt(heir.ID) || !m.HoldsAt(old.ID) || next.Held().Len() != m.Held().Len() {
		t.Errorf("%d slots are held, and %d were", next.Held().Len(), m.Held().Len())
	}
}

// heldBackOften has many nodes join. After each, a few slots may move.
func heldBackOften(t *testing.T, m *Map, release func(*Editor, slotset.Set)) *Map {
	for step := range 2 * maxHolds {
		next := holding(t, m, func(d *Editor) error { return d.Join(node(len(m.Nodes)), Node{}) })
		var free slotset.Set
		for slot := uint16(step); slot < engine.Slots; slot += 4 * maxHolds {
			free.Add(slot)
		}
		next = holding(t, next, func(d *Editor) error { release(d, free); return nil })
		for slot := range free.Complement().All() {
			if !sameNodes(next.Members(slot), m.Members(slot)) {
				t.Fatalf("at change %d, slot %d moves from %v to %v", step+1, slot, m.Members(slot), next.Members(slot))
			}
		}
		m = next
	}
	return m
}

func TestAnyNumberOfChangesCanBeHeldBack(t *testing.T) {
	m := heldBackOften(t, founded(t, 6), (*Editor).Release)
	for id := range 6 {
		old, heir := node(id), node(id)
		heir.ID = 99
		if holding(t, m, func(d *Editor) error { return d.Join(heir, old) }).HoldsAt(old.ID) {
			t.Errorf("slots are still held at the former disk of %s", old.Name)
		}
	}
	if again := holding(t, m, func(d *Editor) error {
		d.Release(firstSlots(engine.Slots))
		d.HoldAsIn(m, firstSlots(engine.Slots))
		return nil
	}); !reflect.DeepEqual(members(again), members(m)) {
		t.Error("not all slots were held again")
	}
}

func members(m *Map) (all [][]engine.NodeID) {
	for slot := range uint16(engine.Slots) {
		all = append(all, slices.Sorted(slices.Values(m.Members(slot))))
	}
	return all
}

func TestSlotsThatHaveYetToGrowAreKnownHoweverManyChangesAreHeldBack(t *testing.T) {
	m, err := Found(nodes(6), 3, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	m = holding(t, m, func(d *Editor) error { return d.SetReplicas(5, false) })
	for name, release := range map[string]func(*Editor, slotset.Set){"grown": (*Editor).Release, "interim": (*Editor).ReleaseToInterim} {
		after := heldBackOften(t, m, release)
		small, interim := after.Interim()
		for slot := range uint16(engine.Slots) {
			if small.Has(slot) != (len(after.Members(slot)) == 3) || len(interim.Members(slot)) != 3 {
				t.Fatalf("%s: slot %d has %v, and meanwhile is to have %v", name, slot, after.Members(slot), interim.Members(slot))
			}
		}
	}
}
