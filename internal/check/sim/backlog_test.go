package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/liveness"
)

// Two of five have returned to full cores, and lack nearly all slots. Whoever replaced a third would need them at once.
func TestAMemberThatABacklogOfCatchUpsReliesOnMayPauseButNotFail(t *testing.T) {
	const slots = 600
	tellWith(t, 5, 0, func(p *profile) { p.slots, p.sharding.shards = slots, []int{1} }, func(w *world) {
		n := w.running()
		led := func(first, second, third int) placement {
			return slices.Repeat(placement{{n[first].id, n[second].id, n[third].id, n[3].id, n[4].id}}, slots/3)
		}
		w.placeAtOnce(slices.Concat(led(0, 1, 2), led(1, 2, 0), led(2, 0, 1)))
		w.runFor(3 * time.Second)
		reconnect := w.net.cut(w.routesWhere(func(r route) bool {
			return slices.ContainsFunc(n[3:], func(away *process) bool { return r.from == away.machine || r.to == away.machine })
		}))
		w.runFor(3 * time.Second)
		w.addKeys(slots)
		n[0].busy, n[1].busy, n[2].busy = 1, 1, 1
		w.runFor(100 * time.Millisecond)
		reconnect()
		keys := w.keys[len(w.keys)-slots:]
		takeoversIn := func(d time.Duration) uint64 {
			before := w.sum(takeovers)
			for i := range int(d / time.Millisecond) {
				w.askOfEach(n[0], keys[i*211%slots:][:1], read)
				w.runFor(time.Millisecond)
			}
			return w.sum(takeovers) - before
		}
		takeoversIn(500 * time.Millisecond)

		n[2].paused = true
		if early := takeoversIn(liveness.UnheardAfter / 2); early != 0 {
			t.Errorf("a pause has cost %d takeovers", early)
		}
		if takeoversIn(liveness.UnheardAfter) == 0 {
			t.Error("a node that stays silent keeps its slots")
		}
		n[2].resume()
	})
}
