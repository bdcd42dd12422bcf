package sim

import (
	"testing"

	"github.com/regrid/regrid/internal/check/history"
)

func TestAFullOwnerRefusesGrowthOnlyIfNoMajorityHasRoom(t *testing.T) {
	for nodes, outcome := range map[int]history.Outcome{1: history.Refused, 3: history.OK} {
		tell(t, nodes, 1, func(w *world) {
			owner := w.owner()
			// This holds for the step in which the write arrives, before any hand-over.
			owner.input(func() { owner.core.SetDiskFull(true) })
			w.expect(outcome, w.ask(owner, w.keys[0], increment))
		})
	}
}
