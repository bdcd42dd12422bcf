package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/shard"
)

// sharded gives a story two slots in each of four shards, from the given time on.
func sharded(from time.Duration) func(*profile) {
	return func(p *profile) { p.slots, p.sharding = 2*shard.Most, sharding{shards: shard.Most, from: from} }
}

func (w *world) setIn(slot uint16, name string, size int) {
	value := make([]byte, size)
	for i := range value {
		value[i] = byte(w.rng.Uint32())
	}
	w.doIn(slot, w.running()[0], name, engine.Write, op.Op{Code: op.Set, Value: value})
}

func TestShardsAtRestDoNotKeepOldCommits(t *testing.T) {
	adjust := func(p *profile) { sharded(0)(p); p.limits.KeptBytes = 16 << 10 }
	tellWith(t, 3, 0, adjust, func(w *world) {
		const keys, size = 40, 200
		for i := range keys {
			w.setIn(uint16(i%w.profile.slots), fmt.Sprint("resting", i), size)
		}
		for range 400 {
			w.setIn(0, "busy", size)
		}
		for _, p := range w.running() {
			if kept := p.store.Last() - p.store.KeptFrom(); kept > 40 {
				t.Errorf("%v keeps %d commits for %d bytes", p, kept, p.core.Stats().LiveBytes)
			}
			p.kill(false)
			p.boot()
		}
		w.awaitHealth()
		for i := range keys {
			get := op.Op{Code: op.Get, Shape: op.Versioned}
			if w.doIn(uint16(i%w.profile.slots), w.running()[0], fmt.Sprint("resting", i), engine.Read, get).Items[0].Int == 0 {
				w.failf("%w: key %d is lost", ErrUnsafe, i)
			}
		}
	})
}

func TestOneShardMayUseAllOfTheMemoryAndNoShardMore(t *testing.T) {
	tellWith(t, 3, 0, sharded(0), func(w *world) {
		const limit = 200 << 10
		for _, m := range w.machines {
			m.memory = engine.Memory{Full: limit, Brim: 2 * limit}
			m.process.input(func() {})
		}
		p := w.running()[0]
		for i := 0; p.core.Stats().Memory.Used < limit; i++ {
			w.setIn(0, fmt.Sprint("k", i), 1000) // It fails the story if it is refused.
		}
		for slot := range uint16(w.profile.slots) {
			set := op.Op{Code: op.Set, Value: []byte("more")}
			request := &engine.Request{Slot: slot, Kind: engine.Write, Key: []byte("umore"), Op: set.Append(nil), Context: func() {}}
			p.submit(request)
			w.runFor(10 * oneWay)
			if !op.IsFault(request.Reply, op.MemoryFull) {
				t.Errorf("slot %d answers %q", slot, request.Reply)
			}
		}
	})
}

func TestShardsAtRestSendTheirHeartbeatsTogether(t *testing.T) {
	tellWith(t, 3, 0, sharded(0), func(w *world) {
		for slot := range uint16(w.profile.slots) { // This puts their timers out of phase.
			w.setIn(slot, "k", 1)
			w.runFor(7 * time.Millisecond)
		}
		w.runFor(3 * time.Second)
		p := w.running()[0]
		var times []time.Duration
		w.net.tap = func(from *end, _ []byte) bool {
			if from.owner == p {
				times = append(times, w.now)
			}
			return false
		}
		w.runFor(time.Second)
		w.net.tap = nil
		if frames, moments := len(times), len(slices.Compact(times)); frames == 0 || frames != 2*shard.Most*moments {
			t.Errorf("%d frames to two peers at %d moments", frames, moments)
		}
	})
}

func (w *world) takeoversSoFar() (count uint64) {
	for _, p := range w.running() {
		count += p.core.Stats().Takeovers
	}
	return count
}

// A real move takes longer than a busy peer may be silent, and longer on some nodes than on others.
func TestASlowMoveCostsItsNodeNoSlot(t *testing.T) {
	const from, move = 3 * time.Second, 120 * time.Millisecond
	tellWith(t, 3, 2*shard.Most, sharded(from), func(w *world) {
		slow, before := w.owners(0)[0], w.takeoversSoFar()
		w.net.tap = func(from *end, frame []byte) (lost bool) {
			if drained := []byte{2}; from.owner == slow && bytes.Equal(frame, drained) {
				slow.paused = true
				slow.after(move, slow.resume)
			}
			return false
		}
		for w.runFor(from - 100*time.Millisecond - w.now); w.now < from+time.Second; w.runFor(oneWay) {
			for i, k := range w.keys {
				k.slot = uint16(i)
				w.ask(pick(w.rng, w.running()...), k, read)
			}
		}
		if after := w.takeoversSoFar(); after != before || slow.resumed == 0 {
			t.Errorf("%d takeovers; the pause ended at %v", after-before, slow.resumed)
		}
	})
}

func TestSpreadingFailsNoRequestAndKeepsTheOwners(t *testing.T) {
	const from = 3 * time.Second
	tellWith(t, 3, 2*shard.Most, sharded(from), func(w *world) {
		for i, k := range w.keys {
			k.slot = uint16(i)
		}
		if w.now >= from || w.running()[0].core.InUse() != 1 {
			w.failf("the story starts too late")
		}
		before := w.takeoversSoFar()
		var attempts []*attempt
		spreading := func(p *process) bool { return !p.core.IsSpread() }
		for w.runFor(from - 2*oneWay - w.now); slices.ContainsFunc(w.running(), spreading) && w.now < 2*from; w.runFor(oneWay) {
			for _, p := range w.running() {
				attempts = append(attempts, w.ask(p, pick(w.rng, w.keys...), increment), w.ask(p, pick(w.rng, w.keys...), read))
			}
		}
		w.expect(history.OK, attempts...)
		for _, a := range attempts {
			// A takeover with a merge is up to eight round trips, its news one each way, and a forwarded write two.
			if took := a.record.Return - a.record.Call; took > 12*2*oneWay {
				t.Errorf("%v took %v", a.record, took)
			}
		}
		w.runFor(2 * time.Second)
		if after := w.takeoversSoFar(); after != before {
			t.Errorf("%d takeovers", after-before)
		}
		for _, p := range w.running() {
			if !p.core.IsSpread() || p.core.Stats().HeldSlots != w.profile.slots {
				t.Errorf("%v holds %d slots; spread: %t", p, p.core.Stats().HeldSlots, p.core.IsSpread())
			}
		}
	})
}

// The wait for the peers grows with the round trip, and here their notices never come.
func TestSlowLinksHoldNoRequestPastItsTimeWhileSpreading(t *testing.T) {
	const from = time.Minute
	tellWith(t, 3, 1, sharded(from), func(w *world) {
		for r := range w.net.lag {
			w.net.lag[r] = 150 * time.Millisecond
		}
		w.net.tap = func(_ *end, frame []byte) (lost bool) { return len(frame) < link.FramePrefix }
		w.runFor(from - w.now)
		owner := w.owner()
		w.runWhile(time.Second, func() bool { return !owner.core.Spreading() })
		w.expectWithin(answerTime, history.OK, w.ask(owner, w.keys[0], read))
		w.net.tap = nil
		for r := range w.net.lag {
			w.net.lag[r] = oneWay
		}
	})
}

// A node returns from a reboot with its slots spread, and asks how old its locks are. Its peers
// have yet to hear of that, as when its questions overtake its notice. So the shards that it
// asks know nothing of the slot.
func TestLocksEndOnTimeThroughARebootAmidSpreading(t *testing.T) {
	tellWith(t, 3, 0, sharded(time.Hour), func(w *world) {
		const last = 2*shard.Most - 2
		l, rebooted := w.takeLocksIn(last), w.owners(last)[0].machine
		w.runFor(time.Second)
		rebooted.powerOff()
		w.runFor(5 * time.Second)
		for _, m := range w.machines {
			m.clock.skew = time.Hour
		}
		w.net.tap = func(_ *end, frame []byte) (lost bool) { return len(frame) < link.FramePrefix } // the notices
		w.profile.sharding.from = 0
		rebooted.boot()
		w.runFor(time.Second)
		w.net.tap = nil
		w.runWhile(recoveryTime, func() bool { return !slices.Contains(w.owners(last), rebooted.process) })
		l.expectOnTime()
	})
}
