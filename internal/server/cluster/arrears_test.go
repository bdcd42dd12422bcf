package cluster

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestOnlyAMemberThatIsHeardAndMakesNoProgressIsStuck(t *testing.T) {
	sound := engine.MemberReport{ID: 2, Reachable: true, Trusted: true, CaughtUp: true}
	behind, silent := engine.MemberReport{ID: 2, Reachable: true, Trusted: true}, engine.MemberReport{ID: 2}
	const seconds = 100
	for name, c := range map[string]struct {
		in    func(slot, second int) bool
		state func(second int) engine.MemberReport
		stuck bool
	}{
		"behind for good":         {func(int, int) bool { return true }, func(int) engine.MemberReport { return behind }, true},
		"one slot, beside others": {func(slot, second int) bool { return slot == 0 || slot == second }, func(int) engine.MemberReport { return behind }, true},
		"always another slot":     {func(slot, second int) bool { return slot == second }, func(int) engine.MemberReport { return behind }, false},
		"a slow refill":           {func(slot, second int) bool { return slot >= second/20 }, func(int) engine.MemberReport { return behind }, false},
		"links that keep breaking": {func(int, int) bool { return true }, func(second int) engine.MemberReport {
			return []engine.MemberReport{behind, silent}[second/10%2]
		}, true},
		"just back": {func(int, int) bool { return true }, func(second int) engine.MemberReport {
			return []engine.MemberReport{silent, behind}[second/(seconds-5)]
		}, false},
	} {
		var a arrears
		for second := range seconds {
			for slot := range seconds {
				member := sound
				if c.in(slot, second) {
					member = c.state(second)
				}
				a.note(&engine.SlotReport{Slot: uint16(slot), Members: []engine.MemberReport{member}})
			}
			a.endScan(time.Unix(int64(second), 0))
		}
		if got := a.stuck(time.Minute); slices.Contains(got, 2) != c.stuck || len(a.stuck(time.Hour)) > 0 {
			t.Errorf("%s: %v are stuck", name, got)
		}
	}
}
