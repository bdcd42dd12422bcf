package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// These stories are of nodes with more work than time. Steps take no time here, so a model says how busy each node is.

// share is what each of three nodes owns at first. A quarter is a stripe for each of the others.
const share = 8 * engine.Stripe

// burdened are nodes that can each carry so many slots. Work reaches a slot's new owner after a while, and what it cannot do queues.
type burdened struct {
	*world
	n             []*process
	load, backlog [3]float64
	// flood is what the first node is asked to write in each turn, beside its work.
	flood []uint16
}

func tellOfBurdens(t *testing.T, shards int, story func(b *burdened)) {
	// Each step looks at all slots, so there are few steps.
	adjust := func(p *profile) { p.slots, p.sharding.shards, p.batching = 3*share, []int{shards}, 3*time.Millisecond }
	tellWith(t, 3, 0, adjust, func(w *world) {
		w.setRoundTrip(time.Millisecond)
		b := &burdened{world: w, n: w.running(), load: [3]float64{share, share, share}}
		var places placement
		for slot := range 3 * share {
			places = append(places, slices.Concat(w.ids[slot/share:], w.ids[:slot/share]))
		}
		w.placeAtOnce(places)
		w.runFor(5 * time.Second)
		story(b)
		for _, p := range b.n {
			p.busy, p.crowded = 0, false
		}
	})
}

// carry returns the fewest and the most slots that each node has owned meanwhile, and for how long its requests have queued.
func (b *burdened) carry(length time.Duration, capacity ...float64) (fewest, most [3]int, queued [3]time.Duration) {
	const step, follow = 50 * time.Millisecond, 500 * time.Millisecond
	fewest = [3]int{3 * share, 3 * share, 3 * share}
	for end := b.now + length; b.now < end; b.runFor(step) {
		for i, p := range b.n {
			fewest[i], most[i] = min(fewest[i], owned(p)), max(most[i], owned(p))
			b.load[i] += (float64(owned(p)) - b.load[i]) * float64(step) / float64(follow)
			used := b.load[i] / (capacity[i] * share)
			b.backlog[i] = min(max(b.backlog[i]+(used-1)*step.Seconds(), 0), 0.4)
			if p.busy, p.crowded = min(used, 1), b.backlog[i] > 0; p.crowded {
				p.busy, queued[i] = 1, queued[i]+step
			}
		}
		b.work(int(b.now / step))
	}
	return fewest, most, queued
}

// work has each node write to some of its slots. It is only as much as shows which are hot, and that hand-overs should be paced.
func (b *burdened) work(turn int) {
	for _, p := range b.n {
		for slot := uint16(turn % 127); slot < 3*share; slot += 127 {
			if p.core.Owner(slot) == p.id {
				b.setSizeWithoutWaiting(p, slot, "work", 8)
			}
		}
	}
	for _, slot := range b.flood {
		b.setSizeWithoutWaiting(b.n[0], slot, "flood", 8)
	}
}

// expectCalmReturn is for the first node, which has time to spare again.
func (b *burdened) expectCalmReturn(seconds int) {
	for i := 0; owned(b.n[0]) < share; i++ {
		before := owned(b.n[0])
		if b.carry(time.Second, 2, 2, 2); owned(b.n[0]) > before+share/3 || i == seconds {
			b.failf("after %d s it has %d slots, and had %d a second ago", i+1, owned(b.n[0]), before)
		}
	}
}

func TestANodeThatIsTooSlowGivesUpAPartOfItsSlotsAndTakesThemBackCalmly(t *testing.T) {
	t.Parallel()
	tellOfBurdens(t, 4, func(b *burdened) {
		fewest, _, queued := b.carry(5*time.Second, 0.75, 1.4, 1.4)
		if t.Log(fewest, queued); fewest[0] < share/3 || queued[0] > 4*time.Second || queued[1]+queued[2] > 0 {
			b.failf("it kept %d slots of %d, and requests queued for %v", fewest[0], share, queued)
		}
		b.expectCalmReturn(10)
	})
}

func TestOnlyMembersWithTimeToSpareRelieveANode(t *testing.T) {
	t.Parallel()
	tellOfBurdens(t, 1, func(b *burdened) {
		fewest, most, _ := b.carry(3*time.Second, 0.75, 0.75, 0.75)
		if fewest != most {
			b.failf("all are overloaded, and have owned from %v to %v slots", fewest, most)
		}
		fewest, most, _ = b.carry(3*time.Second, 0.75, 0.5, 3)
		if fewest[0] == share || most[1] > share {
			b.failf("they have owned from %v to %v slots", fewest, most)
		}
	})
}

func TestSlotsDoNotSwingBetweenNodesThatAreAllNearlyFull(t *testing.T) {
	t.Parallel()
	tellOfBurdens(t, 1, func(b *burdened) {
		if fewest, most, _ := b.carry(12*time.Second, 0.7, 1.1, 1.1); slices.Max(most[:]) > share*4/3 || slices.Min(fewest[1:]) < share*3/4 {
			b.failf("they have owned from %v to %v slots", fewest, most)
		}
	})
}

func TestNoSlotIsGivenUpInVain(t *testing.T) {
	t.Parallel()
	for name, slot := range map[string]uint16{
		"one slot is flooded":                  0,
		"another's slot is flooded through it": share,
	} {
		t.Run(name, func(t *testing.T) {
			tellOfBurdens(t, 4, func(b *burdened) {
				b.flood = slices.Repeat([]uint16{slot}, 100)
				if fewest, _, _ := b.carry(2*time.Second, 0.5, 2, 2); fewest[0] < share {
					b.failf("it kept %d slots of %d", fewest[0], share)
				}
			})
		})
	}
}

func TestANodeWhoseRequestsQueueForOthersKeepsItsSlots(t *testing.T) {
	t.Parallel()
	tellOfBurdens(t, 1, func(b *burdened) {
		b.n[0].busy, b.n[0].crowded = 0.7, true
		for turn := range 40 {
			b.work(turn)
			b.expectNoTakeover(50 * time.Millisecond)
		}
	})
}

func TestABenchedNodeTakesItsSlotsBackCalmly(t *testing.T) {
	t.Parallel()
	tellOfBurdens(t, 1, func(b *burdened) {
		mend := quarterOfACPU(b.world, b.n[0])
		b.carry(3*time.Second, 2, 2, 2)
		b.awaitOwning(b.n[0], 0, 0)
		mend()
		b.expectCalmReturn(17)
	})
}
