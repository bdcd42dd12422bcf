package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file ends a run: it asks a healed cluster about everything, and checks it.

// settle finds out what became of every id.
func (w *world) settle() {
	w.awaitAnswers()
	for _, c := range w.clients {
		for _, o := range c.issued {
			// An id from a clock that is an hour fast is refused for good.
			if !o.settled && c.skew < time.Hour {
				w.insist(o, w.chance(0.5))
			}
		}
	}
}

func (w *world) readAll() {
	for _, k := range w.keys {
		w.insist(&operation{Command: history.Command{Kind: history.Get}, key: k}, false)
	}
}

// insist demands the outcome of an operation from a whole cluster. The first try
// at a node may still meet a link that is about to be reset, so the second goes to the same.
func (w *world) insist(o *operation, resolve bool) history.Answer {
	if o.key.use == tag {
		w.runFor(max(w.upgrade.knownToAll()-w.now, 0))
	}
	c, node := &client{world: w}, pick(w.rng, w.running()...)
	for range 2 {
		c.connect(node)
		a := c.send(o, resolve)
		w.awaitAnswers()
		if o.settled {
			return a.record.Answer
		}
		w.runFor(answerTime)
	}
	w.stuck(fmt.Errorf("%s gets no result for %+v", o.key.name, o.Command))
	return history.Answer{}
}

// runRequest sends it through any node.
func (w *world) runRequest(request *engine.Request) {
	request.Context = func() { w.inFlight-- }
	w.inFlight++
	pick(w.rng, w.running()...).submit(request)
	w.awaitAnswers()
}

func (w *world) awaitAnswers() {
	if !w.runUntil(2*answerTime, w.profile.latency, func() bool { return w.inFlight == 0 }) {
		w.failf("%d requests are never answered", w.inFlight)
	}
}

func (w *world) checkHistories() {
	for _, k := range w.keys {
		ops := w.promised(k)
		w.check(k, ops)
		// A read changes nothing, so each must fit the history by itself.
		const readsInCheck = 3
		for reads := range slices.Chunk(k.piledUp, readsInCheck) {
			w.check(k, slices.Concat(reads, ops))
		}
		w.checkPiledUpOrder(k)
	}
}

func (w *world) check(k *key, ops []history.Op) {
	var err error
	switch k.use {
	case tag:
		err = k.tagged.Check(ops)
	case shop:
		k.stocked.EarlyLeases, k.stocked.EarlyExpiries = !w.profile.timely(), w.promisedTerm(k, longestTerm) < longestTerm
		err = k.stocked.Check(ops)
	default:
		_, err = history.Check(&history.Segment{Key: k.name, Hot: k.use == rush, Ops: ops})
	}
	if _, ok := errors.AsType[*history.Breach](err); ok {
		err = fmt.Errorf("%w: %w", ErrUnsafe, err)
	}
	if err != nil {
		w.failf("%s: %w", k.name, err)
	}
}

// checkPiledUpOrder covers what checking those reads apart leaves out: one that
// starts after another has ended must not see an older version.
func (w *world) checkPiledUpOrder(k *key) {
	for _, first := range k.piledUp {
		for _, second := range k.piledUp {
			if first.Return < second.Call && second.Version != 0 && second.Version < first.Version {
				w.failf("%w: %s: %v came after %v", ErrUnsafe, k.name, second, first)
			}
		}
	}
}

// promised returns a key's history without what was not promised: unlike a
// lease, a plain expiry may come early when most wall clocks are wrong, and neither
// survives a monotonic clock that leaps.
func (w *world) promised(k *key) []history.Op {
	ops := slices.Clone(k.history)
	for i := range ops {
		ops[i].TTL = w.promisedTerm(k, ops[i].TTL)
	}
	return ops
}

func (w *world) promisedTerm(k *key, asked time.Duration) time.Duration {
	if k.use != lease && w.profile.outvoted() || !w.profile.timely() {
		return min(asked, 1)
	}
	return asked
}

// checkScans compares each slot's list of keys with the last reads, leaving out
// keys that may have expired since.
func (w *world) checkScans() {
	for slot := range uint16(w.profile.slots) {
		listed, ok := w.scan(slot)
		for _, k := range w.keys {
			if k.use == shop { // Its exports are scans.
				continue
			} else if k.use == tag && k.slot == slot && ok {
				w.checkListed(k, listed)
			}
			last := k.history[len(k.history)-1]
			expires := slices.ContainsFunc(k.history, func(op history.Op) bool { return op.TTL > 0 })
			want := 0
			if k.slot == slot && last.Version != 0 {
				want = 1
			}
			if ok && listed[k.name] != want && (listed[k.name] != 0 || !expires) && !w.changedLate(k, slot, listed[k.name]) {
				w.failf("%w: a scan of slot %d lists %s %d times, after %v", ErrUnsafe, slot, k.name, listed[k.name], last)
			}
		}
	}
}

// changedLate reports whether a key has come to be listed that often since its last
// read, as its history allows: a write whose outcome stayed open may land at any time.
func (w *world) changedLate(k *key, slot uint16, listed int) bool {
	now := w.insist(&operation{Command: history.Command{Kind: history.Get}, key: k}, false)
	w.check(k, w.promised(k))
	return k.slot == slot && uint64(listed) == min(now.Version, 1)
}

// scan counts how often each key is listed. It reports false if it was refused.
func (w *world) scan(slot uint16) (listed map[string]int, ok bool) {
	listed = map[string]int{}
	for page := (engine.ScanPage{More: true}); page.More; {
		request := &engine.Request{Slot: slot, Kind: engine.Scan, Op: engine.AppendScanOp(nil, page.Next, engine.ScanKeys)}
		w.runRequest(request)
		if request.Status != engine.OK {
			return nil, false
		}
		var err error
		if page, err = engine.ParseScanReply(request.Reply, engine.ScanKeys); err != nil {
			w.failf("a scan of slot %d: %w", slot, err)
		}
		for _, name := range page.Keys {
			listed[string(name)]++
		}
	}
	return listed, true
}
