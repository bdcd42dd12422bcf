package pacing

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

func TestALinkStartsWithMoreCreditOnlyIfItHasJustCarriedMoreBothWays(t *testing.T) {
	const much = 100 << 10
	credit := func(sent, received int, after time.Duration) int {
		clock, p := new(timing.Clock), new(quorum.Peer)
		pc := New(clock, new(limit.Default()))
		pc.Count(p, sent, received)
		clock.Awake += after
		return pc.Credit(p, 0, 1)
	}
	least := credit(0, 0, 0)
	if busy := credit(much, much, timing.IdleTick); busy < 10*least || busy > much {
		t.Errorf("a busy link has %d bytes, and an idle one %d", busy, least)
	}
	for why, got := range map[string]int{
		"has only sent":     credit(much, 0, timing.IdleTick),
		"has only received": credit(0, much, timing.IdleTick),
		"has rested since":  credit(much, much, time.Second),
	} {
		if got != least {
			t.Errorf("one that %s has %d bytes", why, got)
		}
	}
}

// A node that thaws has much to catch up on, and its links may be narrow.
func TestRepeatedWaitsForACPUGiveMoreCreditButOneFreezeDoesNot(t *testing.T) {
	credit := func(pauses time.Duration) int {
		clock := new(timing.Clock)
		for i := range pauses + 1 {
			clock.Advance(i*200*time.Millisecond, time.Time{})
		}
		return New(clock, new(limit.Default())).Credit(new(quorum.Peer), 0, 1)
	}
	if least, frozen, crowded := credit(0), credit(1), credit(2); frozen != least || crowded < 10*least {
		t.Errorf("a link has %d bytes, after one pause %d, and after two %d", least, frozen, crowded)
	}
}
