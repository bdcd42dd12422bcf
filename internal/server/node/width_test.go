package node

import (
	"testing"
	"time"
)

func TestWidthFollowsTheWorkThatOthersCouldTakeOver(t *testing.T) {
	const ms = time.Millisecond
	var w width
	var now time.Duration
	rounds := func(count int, took stepTimes) {
		for range count {
			now += took[0] + took[1] + took[2] + took[3]
			w.noteRound(&took, now)
		}
	}
	expect := func(when string, wide bool) {
		t.Helper()
		if w.wide.Load() != wide {
			t.Fatalf("%s: wide is %t", when, !wide)
		}
	}
	short, long := stepTimes{ms / 20, ms / 20, ms / 20, ms / 20}, stepTimes{ms / 2, ms / 2, ms / 2, ms / 2}
	rounds(1000, short)
	expect("busy with short rounds", false)
	rounds(1000, stepTimes{ms / 50, 2 * ms, ms / 50, ms / 50})
	expect("one hot shard", false)
	rounds(1, stepTimes{20 * ms, 20 * ms})
	rounds(1, short)
	expect("a stall", false)
	rounds(longRounds, long)
	expect("long rounds", true)

	lasts := func(spell time.Duration) {
		t.Helper()
		now += spell
		w.noteTime(now - 1)
		expect("within a spell", true)
		w.noteTime(now)
		expect("after a spell", false)
	}
	for spell := shortestSpell; spell < 4*longestSpell; spell *= 2 {
		lasts(min(spell, longestSpell))
		rounds(3, long)
	}
	lasts(longestSpell)
	rounds(1000, short)
	rounds(longRounds, long)
	lasts(shortestSpell)
}
