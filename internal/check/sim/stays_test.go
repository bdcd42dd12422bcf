package sim

import (
	"testing"
	"time"
)

// The owner's volume runs on another machine, and comes back to the first, which has not rebooted.
func TestAVolumeThatReturnsToItsMachineMakesNoLockLate(t *testing.T) {
	tellWith(t, 3, 0, usual, func(w *world) {
		l, m := w.takeLocks(), w.owner().machine
		home, mono, stepped := m.bootID, m.mono, m.stepped
		w.interrupt((*machine).powerOff, m)
		m.powerOff()
		w.runFor(4 * time.Second)
		m.bootID, m.mono, m.stepped = home, mono, stepped
		m.boot()
		w.awaitHealth()
		w.runWhile(l.end-time.Second-w.now, func() bool { return len(w.owners(0)) != 1 || w.owner().machine != m })
		if w.owner().machine != m {
			w.failf("the slot has not come back")
		}
		l.expectOnTime()
	})
}
