package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// sharded gives a story two slots in each of four shards.
func sharded(p *profile) { p.slots, p.sharding = 8, sharding{shards: []int{4}} }

func (w *world) setIn(slot uint16, name string, size int) {
	value := make([]byte, size)
	for i := range value {
		value[i] = byte(w.rng.Uint32())
	}
	w.doIn(slot, w.running()[0], name, engine.Write, op.Op{Code: op.Set, Value: value})
}

func TestShardsAtRestDoNotKeepOldCommits(t *testing.T) {
	adjust := func(p *profile) { sharded(p); p.limits.KeptBytes = 16 << 10 }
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
	tellWith(t, 3, 0, sharded, func(w *world) {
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

// spreadKeys puts each key into a slot of its own.
func (w *world) spreadKeys() {
	for i, k := range w.keys {
		k.slot = uint16(i)
	}
}

// askAll has every node ask for every key, and returns the attempts.
func (w *world) askAll(command history.Command) (attempts []*attempt) {
	for _, p := range w.running() {
		attempts = append(attempts, w.askOfEach(p, w.keys, command)...)
	}
	return attempts
}

func TestShardsSendNoMoreFramesThanOneDoes(t *testing.T) {
	frames := map[int]int{}
	for _, shards := range []int{1, 8} {
		tellWith(t, 3, 8, func(p *profile) { p.slots, p.sharding.shards, p.batching = 8, []int{shards}, time.Millisecond }, func(w *world) {
			w.spreadKeys()
			before := w.totals.Frames
			for range 50 {
				w.askAll(increment)
				w.runFor(2 * oneWay)
			}
			w.runFor(2 * time.Second)
			frames[shards] = w.totals.Frames - before
		})
	}
	if 10*frames[8] > 11*frames[1] {
		t.Errorf("frames by the number of shards: %v", frames)
	}
}

// The other shards of its node would go on answering, and so vouch for it.
func TestAShardThatIsStuckLosesItsSlots(t *testing.T) {
	tellWith(t, 3, 1, sharded, func(w *world) {
		owner, k := w.owners(0)[0], w.keys[0]
		owner.stuck = owner.stuck.With(owner.core.Layout().Of(0), true)
		w.expectWithin(answerTime, history.OK, w.ask(w.find(func(p *process) bool { return p != owner }), k, read))
		owner.stuck = 0
		owner.stepSoon()
	})
}

// The owner has one shard, so each of its batches is for several at the member which the majority needs.
func TestABatchIsAnsweredOnlyOnceItsLastShardHasStoredIt(t *testing.T) {
	tellWith(t, 3, 8, func(p *profile) { p.slots, p.sharding.shards = 8, []int{1, 4, 4} }, func(w *world) {
		w.spreadKeys()
		owner := w.find(func(p *process) bool { return p.core.Len() == 1 })
		member := w.find(func(p *process) bool { return p != owner })
		away := w.find(func(p *process) bool { return p != owner && p != member })
		away.kill(false)
		w.placement = slices.Repeat(placement{{owner.id, member.id, away.id}}, 8)
		w.brief(owner)
		w.brief(member)
		w.runWhile(recoveryTime, func() bool { return owned(owner) < 8 })
		w.runFor(time.Second)

		member.stuck = member.stuck.With(member.core.Layout().Of(0), true)
		first, second := w.ask(owner, w.keys[0], increment), w.ask(owner, w.keys[1], increment)
		if w.runFor(4 * oneWay); first.record.Outcome == history.OK && first.record.Return > 0 {
			w.failf("%w: a write that only its owner has stored is answered", ErrUnsafe)
		}
		member.stuck = 0
		member.stepSoon()
		w.expect(history.OK, first, second)
		away.boot()
	})
}

// Each would otherwise have a page of its own on the way, and all else would wait behind those.
func TestShardsShareOneWindowForTheirCatchUps(t *testing.T) {
	most := map[int]int{}
	for _, shards := range []int{1, 8} {
		tellWith(t, 3, 0, func(p *profile) { p.slots, p.sharding.shards, p.limits.CatchUpBytes = 24, []int{shards}, 1 }, func(w *world) {
			late := w.machines[2]
			late.kill(false)
			w.runFor(time.Second)
			for slot := range uint16(w.profile.slots) {
				w.setIn(slot, "k", 8<<10)
			}
			w.net.onSend = func(frame engine.Frame) { most[shards] = max(most[shards], len(frame.Data)) }
			late.boot()
			w.awaitHealth()
		})
	}
	if most[8] > 2*most[1] {
		t.Errorf("the largest frame by the number of shards: %v", most)
	}
}

func TestStormsWithShardsThatAreNoPowerOfTwo(t *testing.T) {
	for seed := range uint64(40) {
		if _, err := Run(seed, Options{Shards: []int{3, 4, 3, 5, 1, 3, 12}}); err != nil {
			t.Fatal(err)
		}
	}
}
