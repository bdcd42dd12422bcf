package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/check/model"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	prefixes "github.com/regrid/regrid/internal/server/quota"
	"github.com/regrid/regrid/internal/server/store"
)

// This file has what is promised when room runs out: growth is refused, and reads and deletes go on.
//
// In a squeeze, a healed cluster's memory, disks or prefix are given about as much room as they use. Clients run into
// that limit while nodes restart. Then, with the limit in force and perhaps a node down, each key must be read and deleted.

const (
	// limitedPrefix is that of the busiest key.
	limitedPrefix = "k0"
	// Any one key reaches leastLimit.
	leastLimit = 16
)

// ration is the limit of the limitedPrefix, which all nodes hear of at once. Zero is none.
type ration struct {
	limit int64
	since time.Duration
}

// addSqueeze also has the prefix's limit come and go among the other faults.
func (w *world) addSqueeze() {
	kind := w.rng.IntN(5)
	w.shortage = []func() func(){w.limitPrefix, w.limitMemory, w.limitMemory, w.reachBrim, w.reachBrim}[kind]
	ofDisks := kind >= 3
	if w.chance(0.06) {
		// A file's margin is a few extents, and must hold the writes that owners allow themselves.
		w.shortage, w.profile.extentSize, ofDisks = w.limitDisks, store.DefaultExtentSize, true
	}
	if ofDisks {
		w.profile.limits.UnstoredBytes = engine.DefaultLimits().UnstoredBytes // What a full disk's commits carry would alone pass a small one.
	}
	w.faults = append(w.faults, fault{"full-prefix", func(m *machine) { m.later(m.limitPrefix()) }})
}

func (w *world) listedPrefixes() []prefixes.Prefix {
	if w.shortage == nil {
		return nil
	}
	return []prefixes.Prefix{{Text: limitedPrefix, Limit: w.ration.limit}}
}

func (w *world) limitPrefix() (lift func()) {
	used := w.most(func(p *process) int64 { return p.core.Prefixes().InUse()[limitedPrefix].Charged() })
	w.ration = ration{max(pick(w.rng, 0, used, used+200, used+2000), leastLimit), w.now}
	w.logf("the prefix may take %d bytes, and takes %d", w.ration.limit, used)
	return func() { w.ration = ration{0, w.now} }
}

// limitMemory leaves as much way to the brim as the writes under way can take, as a real node's eighth does.
func (w *world) limitMemory() (lift func()) {
	full := w.most(func(p *process) int64 { return p.core.Stats().Memory.Used })
	full = max(full*pick[int64](w.rng, 80, 93, 98, 100, 130)/100, 1)
	w.logf("memory is full at %d bytes", full)
	return w.setAll(func(m *machine) { m.memory = engine.Memory{Full: full, Brim: 2*full + 256<<10, Cache: 1} }, func(m *machine) { m.memory = engine.Memory{} })
}

func (w *world) limitDisks() (lift func()) {
	w.logf("disks are full")
	return w.setAll(func(m *machine) { m.file.Capacity = m.file.Allocated() }, func(m *machine) { m.file.Capacity = 0 })
}

// reachBrim first stores some ballast, since no real disk is as small as a few keys are. It lets the owners hear
// of the brim before they write, since a real file has taken its room ahead, and so cannot be surprised by that.
func (w *world) reachBrim() (lift func()) {
	ballast := op.Op{Code: op.Set, Value: make([]byte, 64<<10)}
	w.runRequest(&engine.Request{Kind: engine.Write, Key: append([]byte{engine.UserSpace}, "ballast"...), Op: ballast.Append(nil)})
	w.runFor(answerTime)
	w.awaitHealth()
	live := max(w.most(func(p *process) int64 { return p.core.Stats().LiveBytes }), int64(len(ballast.Value)))
	capacity := live * pick[int64](w.rng, 230, 245, 249) / 100 // The brim is at 40% if one slot has all the data.
	w.logf("disks hold %d bytes, of which %d are live", capacity, live)
	defer w.runFor(answerTime)
	return w.setAll(func(m *machine) { m.capacity, m.liveLimit = capacity, capacity*4/13 }, func(m *machine) { m.capacity, m.liveLimit = 0, 0 })
}

func (w *world) most(of func(*process) int64) (most int64) {
	for _, p := range w.running() {
		most = max(most, of(p))
	}
	return most
}

func (w *world) setAll(set, unset func(*machine)) (undo func()) {
	each := func(do func(*machine)) {
		for _, m := range w.machines {
			do(m)
		}
	}
	each(set)
	return func() { each(unset) }
}

func (w *world) squeeze() {
	w.logf("SQUEEZE")
	w.runFor(max(w.upgrade.knownToAll()-w.now, 0))
	lift := w.shortage()
	placed, placedAt := []placement{w.placement}, len(w.placements)
	w.faults, w.totals.Faults = []fault{{"crash", (*machine).crash}, {"drain", (*machine).drain}}, min(w.totals.Faults, maxFaults-pick(w.rng, 1, 4))
	w.profile.length = w.between(200*time.Millisecond, 2*time.Second)
	for _, k := range w.keys {
		if s := k.stocked; s != nil {
			s.trades = append(s.trades, []string{"del A", "del A B", "del L A", "exists A B"})
		}
	}
	w.storm()
	w.heal()
	w.awaitService(gainsMember(append(placed, w.placements[placedAt:]...)))
	w.awaitAnswers()
	w.readAndDelete()
	w.logf("the squeeze ends")
	lift()
	w.heal()
	w.runFor(answerTime)
	w.awaitHealth()
	w.settle()
}

// gainsMember reports whether one of some placements gives a slot a member that the one before did not.
func gainsMember(placements []placement) bool {
	for i := 1; i < len(placements); i++ {
		for slot, members := range placements[i] {
			isNew := func(id engine.NodeID) bool { return !slices.Contains(placements[i-1][slot], id) }
			if slices.ContainsFunc(members, isNew) {
				return true
			}
		}
	}
	return false
}

func (w *world) readAndDelete() {
	w.readAll()
	for _, k := range w.keys {
		hadRoom := w.takesReceiptsOfDeletes()
		w.runFor(answerTime)
		if k.use == shop && w.takesReceiptsOfDeletes() {
			if !hadRoom { // Tidying may only just have made the room, and owners go by their members' last frames.
				w.runFor(answerTime)
			}
			w.deleteUnderAnID(k)
		}
		if k.use != rush && w.chance(0.7) {
			w.insist(&operation{Command: k.drawDelete(w), key: k}, false)
		}
	}
	w.readAll()
}

// awaitService demands health, and then perhaps takes a node away. But a move may wait for room, and members
// at their brim may stay behind if their disks hold more than the others'. Then none can be spared.
func (w *world) awaitService(moves bool) {
	sparesNone := func(members []engine.NodeID) bool { return len(members) < 3 }
	uneven := w.machines[0].capacity != 0 && len(w.machines) != len(w.placement[0])
	if moves || uneven {
		w.awaitOwners()
	}
	switch obstacle := w.runUntilWhole(); {
	case obstacle != nil && !moves && !uneven:
		w.stuck(obstacle)
	case obstacle == nil && !slices.ContainsFunc(w.placement, sparesNone) && w.chance(0.5):
		w.logf("the squeeze goes on without a node")
		w.pickTarget().kill(w.chance(0.5))
		w.awaitOwners()
	}
}

func (w *world) awaitOwners() {
	unserved := func(slot uint16) bool { return len(w.owners(slot)) == 0 }
	if w.runFor(answerTime); !w.runUntil(recoveryTime, 10*time.Millisecond, func() bool { return !slices.ContainsFunc(w.allSlots(), unserved) }) {
		w.stuck(errUnserved)
	}
}

// takesReceiptsOfDeletes reports whether the limit is that of the prefix, or else every memory is well below 110% of its own.
func (w *world) takesReceiptsOfDeletes() bool {
	return w.ration.limit != 0 || !slices.ContainsFunc(w.running(), func(p *process) bool { return p.core.Stats().Memory.Used >= p.memory.Full*109/100 })
}

// deleteUnderAnID follows a read of the shop. The id belongs to a key that may be absent, and some other is present.
func (w *world) deleteUnderAnID(k *key) {
	if s := k.stocked; len(s.lasting) > 0 {
		del := model.Command{"del", model.Key(w.rng.IntN(int(model.Lease))).String(), pick(w.rng, s.lasting...).String()}
		o := w.underNewID(k, del, epoch.Add(w.now).UnixMicro())
		o.assured = true
		w.insist(o, false)
	}
}

func (k *key) drawDelete(w *world) history.Command {
	switch k.use {
	case tag:
		return k.tagged.add(w, []history.Step{{Command: history.Command{Kind: history.Del}, Key: tagLease + 1}, {Command: history.Command{Kind: history.Del}, Key: tagLease + 2}})
	case shop:
		del := model.Command{"del"}
		for _, i := range w.rng.Perm(int(model.Line))[:1+w.rng.IntN(int(model.Line))] {
			del = append(del, model.Key(i).String())
		}
		return k.stocked.Command(&model.Operation{Commands: []model.Command{del}})
	}
	return history.Command{Kind: history.Del}
}

// needsNoRoom reports whether an operation is a read, or a plain delete without an id.
func (o *operation) needsNoRoom() bool {
	deletes := o.Kind == history.Del
	if s := o.key.stocked; s != nil {
		deletes = !slices.ContainsFunc(s.Operation(o.Command).Commands, func(c model.Command) bool { return c[0] != "del" && c[0] != "getdel" })
	}
	return o.Kind == history.Get || deletes && o.number == 0 || o.assured
}

// judgeRefusal returns an error if an attempt that was sent at some time had no such refusal to fear.
func (o *operation) judgeRefusal(w *world, refusal error, sent time.Duration) error {
	limited := strings.HasPrefix(o.key.name, limitedPrefix) && (w.ration.limit != 0 || w.ration.since > sent)
	lacksRoom := slices.Contains([]error{op.MemoryFull, op.DiskFull, op.ReceiptsFull, op.PrefixFull}, refusal)
	if lacksRoom && o.needsNoRoom() || errors.Is(refusal, op.PrefixFull) && !limited {
		return fmt.Errorf("%w: it is refused without a cause: %w", ErrUnsafe, refusal)
	}
	return nil
}

// fullSince reports whether a key's prefix has had no room at all from some time until now.
func (w *world) fullSince(k *key, since time.Duration) bool {
	return strings.HasPrefix(k.name, limitedPrefix) && w.ration.limit == leastLimit && w.ration.since < since
}

// reportDoomed fails the run, but lets it go on to show what follows.
func (m *machine) reportDoomed(key []byte) {
	if m.doomed == nil {
		m.doomed = fmt.Errorf("%w: at %v, %v proposed a state of %s, though it had heard that no majority would take it", ErrUnsafe, m.now, m, key)
	}
}
