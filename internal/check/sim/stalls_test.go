package sim

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

// Members whose disks are stalled are heard, but can promise nothing.
func TestANodeRefusesAtOnceWhileAMajoritysDisksAreStalled(t *testing.T) {
	for sound := range 3 {
		tell(t, 3, 1, func(w *world) {
			stall := func(by int) {
				for i, m := range w.machines {
					if i != sound {
						m.stalls += by
					}
				}
			}
			via := w.machines[sound].process
			stall(1)
			for range 8 {
				w.ask(via, w.keys[0], increment)
				w.runFor(time.Second)
			}
			w.expectWithin(time.Millisecond, history.Refused, w.ask(via, w.keys[0], increment))
			stall(-1)
			w.runFor(3 * time.Second)
			w.expect(history.OK, w.ask(via, w.keys[0], increment))
		})
	}
}
