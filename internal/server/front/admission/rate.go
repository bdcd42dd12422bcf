package admission

import (
	"iter"
	"sync/atomic"
	"time"
)

// rateBurst is how much of its rate a user may save up.
const rateBurst = time.Second

// allowance keeps a user to its rate.
type allowance struct {
	// gap is the time that a command uses up, or zero for any rate. spentUntil is how much is gone.
	gap, spentUntil atomic.Int64
}

func (a *allowance) setRate(now time.Duration, perSecond int) {
	var gap time.Duration
	if perSecond > 0 {
		gap = time.Second / time.Duration(perSecond)
	}
	if old := a.gap.Swap(int64(gap)); old > int64(gap) { // The commands that are owed are paid for at the higher of the two rates.
		owed := max(a.spentUntil.Load()-int64(now), 0) / old
		a.spentUntil.Add(owed * (int64(gap) - old))
	}
}

// spend never fails on credit. Otherwise a command with more keys than can be saved up would fail at each try.
func (a *allowance) spend(now time.Duration, onCredit bool) bool {
	for gap := a.gap.Load(); gap > 0; {
		before := a.spentUntil.Load()
		after := max(before, int64(now)) + gap
		if after > int64(now+rateBurst) && !onCredit {
			return false
		}
		if a.spentUntil.CompareAndSwap(before, after) {
			break
		}
	}
	return true
}

// Spend counts a command that needs no admission, and reports false if the user is over its rate.
func (u *User) Spend(now time.Duration) bool { return u.allowance.spend(now, false) }

// Charge counts further work of a command that has begun toward the user's rate. It is safe for concurrent use.
func (u *User) Charge(now time.Duration, commands int) {
	for range commands {
		u.allowance.spend(now, true)
	}
}

// ChargeKeys counts the further keys of a command that has been admitted toward the user's rate.
func (u *User) ChargeKeys(now time.Duration, keys iter.Seq[[]byte]) {
	if u.allowance.gap.Load() > 0 {
		for range keys {
			u.allowance.spend(now, true)
		}
	}
}
