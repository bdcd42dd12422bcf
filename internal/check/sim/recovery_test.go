package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/cluster/rescue"
)

func TestAReplacedDiskIsNotAwaitedAfterAPowerCut(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
		w.reboot()
		w.machines[4].giveNewDisk()
		w.reboot(w.machines[:4]...)
		w.expectAfter(3*grace, history.Refused)
		w.machines[4].boot()
		w.expectAfter(3*grace, history.OK)
		w.replace(w.isGone)
	})
}

const tornPairs = 40

// loseAllAmidACatchUp changes pairs of keys together while a member is away, and leaves only that member, with some of the changes.
func (w *world) loseAllAmidACatchUp() *machine {
	setPairs := func(value string) {
		for i := range tornPairs {
			w.writeEach(op.Op{Code: op.Set, Value: bytes.Repeat([]byte(value), 20_000)}, fmt.Sprint("a", i), fmt.Sprint("b", i))
		}
		w.runFor(2 * time.Second) // The undos go.
	}
	survivor := w.follower().machine
	setPairs("old")
	survivor.process.kill(false)
	setPairs("new")
	survivor.boot()
	w.runWhile(10*time.Second, func() bool { return survivor.process.core.Stats().Accepts < tornPairs/2 })
	for _, m := range w.machines {
		if m != survivor {
			w.scrap(m)
		}
	}
	w.runFor(3 * grace)
	w.overwhelmed = true
	return survivor
}

// countPairs says how many have each two values.
func (w *world) countPairs() map[string]int {
	counts := map[string]int{}
	for i := range tornPairs {
		counts[w.valuesOf(fmt.Sprint("a", i), fmt.Sprint("b", i))]++
	}
	return counts
}

func TestARecoveryServesNoTornCopyUnasked(t *testing.T) {
	tell(t, 3, 0, func(w *world) {
		w.loseAllAmidACatchUp().orderRecover()
		w.awaitOwner()
		if counts := w.countPairs(); counts[`["" ""]`] != tornPairs {
			w.failf("%w: the pairs are %v", ErrUnsafe, counts)
		}
	})
}

func TestARecoveryLeavesATornCopyForTheOperatorToKeep(t *testing.T) {
	tell(t, 3, 0, func(w *world) {
		survivor := w.loseAllAmidACatchUp().process
		survivor.order("recover", rescue.Survey.Recover)
		if w.runFor(5 * time.Second); survivor.seen[0].serving {
			w.failf("%w: the torn copy is served", ErrUnsafe)
		}
		survivor.order("recover --torn keep", rescue.Survey.RecoverTorn)
		w.awaitOwner()
		if counts := w.countPairs(); counts[`["oldoldold" "newnewnew"]`] == 0 {
			w.failf("the pairs are %v", counts)
		}
	})
}
