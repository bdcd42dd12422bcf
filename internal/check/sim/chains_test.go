package sim

import (
	"testing"

	"github.com/regrid/regrid/internal/check/history"
)

// chainedPair returns two increments, of which the second has a chained id.
func (c *client) chainedPair(k *key) (first, second *operation) {
	first, second = c.newOperation(k, increment), c.newOperation(k, increment)
	second.id.After, second.id.Time = first.id.Lane, first.id.Time
	return first, second
}

// ran resolves an operation's id, until that gives an answer.
func (c *client) ran(o *operation) bool {
	for range 100 {
		a := c.send(o, true)
		c.awaitAnswers()
		if outcome := a.record.Outcome; outcome == history.OK || outcome == history.NotApplied {
			return outcome == history.OK
		}
	}
	c.failf("id %d cannot be resolved", o.number)
	return false
}

// The first write is refused before the engine sees it, and then each pair meets its owner's death at another moment.
func TestAChainedWriteNeverRunsAlone(t *testing.T) {
	adjust := func(p *profile) { p.replicas, p.withoutID, p.singleUse = 3, 0, 1 }
	tellWith(t, 4, 1, adjust, func(w *world) {
		k := w.keys[0]
		c := w.clientOf(w.find(func(p *process) bool { return p.core.Stats().HeldSlots == 0 }))
		judge := func(first, second *operation) {
			w.awaitAnswers()
			if c.ran(second) && !c.ran(first) {
				w.failf("%w: a chained write has run without the one before it", ErrUnsafe)
			}
		}
		first, second := c.chainedPair(k)
		c.send(second, false)
		judge(first, second)

		first, second = c.chainedPair(k)
		c.send(first, false)
		last := c.send(second, false)
		judge(first, second)
		if last.record.Outcome != history.OK {
			w.failf("a whole chain is refused: %v", last.record)
		}

		first, second = c.chainedPair(k)
		c.send(first, false)
		w.runFor(w.between(0, 2*oneWay))
		c.send(second, false)
		w.runFor(w.between(0, 4*oneWay))
		w.owner().kill(false)
		judge(first, second)
	})
}

func TestStormsWithChains(t *testing.T) {
	var all Totals
	for seed := range uint64(40) {
		totals, err := Run(seed, Options{Chains: true})
		if err != nil {
			t.Fatal(err)
		}
		all.Add(totals)
	}
	if all.Chained == 0 {
		t.Error("no chained operation has run")
	}
}
