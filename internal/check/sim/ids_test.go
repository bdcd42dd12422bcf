package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// payTwice has a plain lane add to a key and go on, beside another that writes the key. After the
// owner's death the first id comes again, in both spellings.
func (w *world) payTwice() {
	add := func(key string, id op.ID, n int64) op.Reply {
		return w.tryIn(0, w.owner(), key, engine.WriteOnce, op.Op{ID: id, Code: op.Add, Shape: op.VerdictNumber, Number: n})
	}
	now := func() int64 { return epoch.Add(w.now).UnixMicro() }
	first := op.ID{Lane: 1, Time: now(), Form: op.PlainAt}
	add("fare", first, 1)
	add("tip", op.ID{Lane: 1, Time: now(), Form: op.PlainAt}, 1)
	w.runFor(time.Second)
	add("fare", op.ID{Lane: 2, Time: now(), Form: op.Acking}, 0)
	w.owner().kill(false)
	w.runFor(2 * time.Second)
	for _, first.Form = range []op.Form{op.Plain, op.PlainAt} {
		if reply := add("fare", first, 1); !errors.Is(reply.Err(), op.IDExpired) && (reply.Err() != nil || reply.Items[2].Int != 1) {
			w.failf("%w: a repeat of an id that ran gets %+v", ErrUnsafe, reply)
		}
	}
}

func TestAPlainLaneThatGoesOnRunsNoIDTwice(t *testing.T) {
	tell(t, 3, 0, (*world).payTwice)
}

// Only another slot is written meanwhile, so the owner has no stuck write that would make it step down.
func TestReceiptsAgeOnlyWhileAMajorityOfDisksWorks(t *testing.T) {
	const window = 8 * time.Second
	for stalled := 2; stalled <= 3; stalled++ {
		tellWith(t, 5, 0, func(p *profile) { p.slots, p.window = 2, window }, func(w *world) {
			fare := op.Op{ID: op.ID{Lane: 1, Time: epoch.Add(w.now).UnixMicro(), Form: op.Plain}, Code: op.Add, Shape: op.VerdictNumber, Number: 1}
			expired := func() bool {
				return errors.Is(w.tryIn(0, w.owners(0)[0], "fare", engine.WriteOnce, fare).Err(), op.IDExpired)
			}
			expired()
			others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.process == w.owners(0)[0] })[:stalled]
			for _, m := range others {
				m.stalls++
			}
			tip := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1}
			w.owners(1)[0].submit(&engine.Request{Slot: 1, Kind: engine.Write, Key: []byte{engine.UserSpace}, Op: tip.Append(nil), Context: func() {}})
			w.runFor(3 * window)
			for _, m := range others {
				m.stalls--
			}
			w.runFor(2 * time.Second)
			if got := expired(); got != (stalled == 2) {
				w.failf("after %d of 5 disks have stalled, the id has expired: %t", stalled, got)
			}
			if w.runFor(2 * window); !expired() {
				w.failf("the receipt does not age after the stall")
			}
		})
	}
}

// The disks finish every commit, but take long. Where writes still succeed, receipts must not pile up.
func TestReceiptsAgeOnlyWhileAMajoritysCommitsAreInTime(t *testing.T) {
	t.Run("one shard", func(t *testing.T) { ageReceiptsBesideSlowDisks(t, 1) })
	t.Run("in a shard that writes nothing", func(t *testing.T) { ageReceiptsBesideSlowDisks(t, 4) })
}

func ageReceiptsBesideSlowDisks(t *testing.T, shards int) {
	const window, ms = 8 * time.Second, time.Millisecond
	for _, c := range []struct {
		slow int
		// The disks stall, and then work for a while. With no time for that, each finishes one commit.
		stall, work time.Duration
		ages        bool
	}{
		{3, 700 * ms, 0, false}, {3, 1300 * ms, 0, false}, {3, 1300 * ms, 50 * ms, false}, {5, 2500 * ms, 50 * ms, false},
		{2, 1300 * ms, 0, true}, {5, 300 * ms, 0, true}, {5, 650 * ms, 100 * ms, true},
	} {
		tellWith(t, 5, 0, func(p *profile) { p.slots, p.window, p.sharding.shards = 2, window, []int{shards} }, func(w *world) {
			fare := op.Op{ID: op.ID{Lane: 1, Time: epoch.Add(w.now).UnixMicro(), Form: op.Plain}, Code: op.Add, Shape: op.VerdictNumber, Number: 1}
			expired := func() bool {
				return errors.Is(w.tryIn(0, w.owners(0)[0], "fare", engine.WriteOnce, fare).Err(), op.IDExpired)
			}
			expired()
			writeFor := func(period time.Duration) {
				for end := w.now + period; w.now < end; w.runFor(50 * ms) {
					tip := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1}
					w.machines[4].process.submit(&engine.Request{Slot: 1, Kind: engine.Write, Key: []byte{engine.UserSpace}, Op: tip.Append(nil), Context: func() {}})
				}
			}
			slow := w.machines[:c.slow]
			for end := w.now + 5*window; w.now < end; writeFor(c.work) {
				for _, m := range slow {
					m.stalls++
				}
				writeFor(c.stall)
				for _, m := range slow {
					m.stalls--
					commit := m.process.commit
					w.runUntil(time.Second, 10*time.Microsecond, func() bool { return commit == nil || m.process.commit != commit })
					m.stalls++
				}
				for _, m := range slow {
					m.stalls--
				}
			}
			w.runFor(2 * time.Second)
			if got := expired(); got != c.ages {
				w.failf("after %d of 5 disks have stalled for %v at a time, the id has expired: %t", c.slow, c.stall, got)
			}
			if w.runFor(2 * window); !expired() {
				w.failf("the receipt does not age once the disks are mended")
			}
		})
	}
}
