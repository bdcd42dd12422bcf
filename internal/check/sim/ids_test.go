package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

// payTwice has a plain lane add to a key and go on, beside another that writes the key. After the
// owner's death the first id comes again, in both spellings.
func (w *world) payTwice(between func()) {
	add := func(key string, id op.ID, n int64) op.Reply {
		return w.tryIn(0, w.owner(), key, engine.WriteOnce, op.Op{ID: id, Code: op.Add, Shape: op.VerdictNumber, Number: n})
	}
	now := func() int64 { return epoch.Add(w.now).UnixMicro() }
	first := op.ID{Lane: 1, Time: now(), Form: op.PlainAt}
	add("fare", first, 1)
	add("tip", op.ID{Lane: 1, Time: now(), Form: op.PlainAt}, 1)
	w.runFor(time.Second)
	add("fare", op.ID{Lane: 2, Time: now(), Form: op.Acking}, 0)
	between()
	w.owner().kill(false)
	w.runFor(2 * time.Second)
	for _, first.Form = range []op.Form{op.Plain, op.PlainAt} {
		if reply := add("fare", first, 1); !errors.Is(reply.Err(), op.IDExpired) && (reply.Err() != nil || reply.Items[2].Int != 1) {
			w.failf("%w: a repeat of an id that ran gets %+v", ErrUnsafe, reply)
		}
	}
}

func TestAPlainLaneThatGoesOnRunsNoIDTwice(t *testing.T) {
	tell(t, 3, 0, func(w *world) { w.payTwice(func() {}) })
}

func TestAnIDThatWasDroppedBeforeAnUpgradeDoesNotRunAfterIt(t *testing.T) {
	w := newWorld(1, nil)
	w.upgrade = upgrade{from: release.V4, finished: 20 * time.Second}
	tellIn(t, w, 3, 0, func(*profile) {}, func(w *world) {
		w.payTwice(func() { w.runFor(w.upgrade.over() + time.Second - w.now) })
	})
}
