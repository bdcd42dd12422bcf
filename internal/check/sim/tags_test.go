package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/joint"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/wire"
)

func TestSeedsWithTransactions(t *testing.T) {
	for name, options := range map[string]Options{"tags": {Tags: true}, "tears": {Tears: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(150) {
				if _, err := Run(seed, options); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

// onEach returns a transaction that runs one command on each key.
func onEach(step op.Op, names ...string) op.Op {
	whole := op.Op{Code: op.Multi}
	for i, name := range names {
		if step.At = op.Place(i); i > 0 {
			whole.Keys = wire.AppendBytes(whole.Keys, []byte(name))
		}
		whole.Items = wire.AppendBytes(whole.Items, step.Append(nil))
	}
	return whole
}

var addOne = op.Op{Code: op.Add, Number: 1, Shape: op.Sum}

func (w *world) write(name string, o op.Op) op.Reply {
	return w.tryIn(0, w.owner(), name, engine.Write, o)
}

func (w *world) writeEach(step op.Op, names ...string) op.Reply {
	return w.write(names[0], onEach(step, names...))
}

// valuesOf reads keys one by one.
func (w *world) valuesOf(names ...string) string {
	var values []string
	for _, name := range names {
		values = append(values, string(w.doIn(0, w.owner(), name, engine.Read, op.Op{Code: op.Get, Shape: op.OldValue}).Text))
	}
	return fmt.Sprintf("%.9q", values)
}

func (w *world) expectValues(want string, names ...string) {
	if got := w.valuesOf(names...); got != want {
		w.failf("%w: %v hold %s, not %s", ErrUnsafe, names, got, want)
	}
}

// loseAccepts loses those that hold a text, and all that could make up for them.
func (w *world) loseAccepts(text string) {
	w.net.sieve = sieveOf(func(message []byte) bool { return bytes.Contains(message, []byte(text)) })
}

// begin sends an operation whose reply will never come.
func (w *world) begin(name string, kind engine.Kind, o op.Op) {
	w.beginEncoded(name, kind, o.Append(nil))
}

func (w *world) beginEncoded(name string, kind engine.Kind, encoded []byte) {
	w.owner().submit(&engine.Request{Kind: kind, Key: []byte("u" + name), Op: encoded, Context: func() {}})
	w.runFor(3 * oneWay)
}

func (w *world) replaceOwner() {
	w.owner().kill(false)
	w.net.sieve = nil
	w.runFor(time.Second)
}

func TestATornTransactionIsTakenBackWithItsExpiry(t *testing.T) {
	tell(t, 3, 0, func(w *world) {
		w.writeEach(op.Op{Code: op.Set, Value: bytes.Repeat([]byte("old"), 9000), Expiry: op.ExpireIn, Millis: 60_000}, "first", "second")
		w.runFor(10 * time.Second)
		w.loseAccepts("usecond")
		w.begin("first", engine.Write, onEach(op.Op{Code: op.Delete}, "first", "second"))
		w.replaceOwner()
		w.expectValues(`["oldoldold" "oldoldold"]`, "first", "second")
		left := w.doIn(0, w.owner(), "first", engine.Read, op.Op{Code: op.Get, Shape: op.TTLSeconds}).Int
		if back := w.owner().core.Stats().TakenBack; back != 1 || left != 49 {
			w.failf("%d keys were taken back, and the first has %d s left", back, left)
		}
	})
}

// The script is given one key, and names the other itself. The members store the new state of the first alone.
func TestAScriptIsNotTornFromAKeyThatItHasFound(t *testing.T) {
	script := op.Op{Code: op.Eval, Value: []byte(`redis.call('mset', KEYS[1], 'new', '{t}found', 'new')`), Places: op.AppendPlace(nil, 0)}
	tell(t, 3, 0, func(w *world) {
		w.writeEach(op.Op{Code: op.Set, Value: []byte("old")}, "{t}given", "{t}found")
		w.runFor(time.Second)
		w.loseAccepts("u{t}found")
		w.beginEncoded("{t}given", engine.Write, op.WithReach(script.Append(nil), acl.Anyone.Reach()))
		w.replaceOwner()
		w.expectValues(`["old" "old"]`, "{t}given", "{t}found")
		w.expectTakenBack(1)
	})
}

// acknowledgeThrough has members that have met a gap say that they have stored all up to a key's state. That
// must be true. The protocol allows such an answer, though a member of today says nothing.
func (w *world) acknowledgeThrough(name string) {
	var seq uint64
	w.owner().core.Report(func(r *engine.SlotReport) { seq = r.Registers.Get([]byte("u" + name)).FirstBallot().Seq })
	lose := w.net.sieve
	w.net.sieve = func(frame []byte) []byte {
		return rewrite(lose(frame), func(message []byte) []byte {
			r := wire.NewReader(message)
			if e := msg.ReadEnvelope(&r); e.Kind == msg.KindAccepted && r.Uvarint() == 0 {
				return append(binary.AppendUvarint(e.Append(nil), seq), r.Rest()...)
			}
			return message
		})
	}
}

// The first piece is chosen, and its bundle is not.
func TestACopyOfAChosenPieceGoesWithItsTornBundle(t *testing.T) {
	tell(t, 3, 0, func(w *world) {
		w.loseAccepts("usecond")
		w.begin("first", engine.Write, onEach(addOne, "first", "second"))
		w.acknowledgeThrough("first")
		w.begin("shows the gap", engine.Write, addOne)
		w.begin("first", engine.Write, op.Op{Code: op.Joint, Number: int64(joint.Copy), Places: []byte{0, 1}, Keys: wire.AppendBytes(nil, []byte("copy"))})
		w.replaceOwner()
		w.expectValues(`["" "" ""]`, "first", "second", "copy")
		w.expectTakenBack(2)
	})
}

// The members never get the mark, so the transaction stays unsettled while the hand comes by.
func TestADeletedPieceStaysForAsLongAsItsUndo(t *testing.T) {
	for delay := 1500 * time.Millisecond; delay < 4*time.Second; delay += 50 * time.Millisecond {
		tellWith(t, 3, 0, func(p *profile) { p.limits.TidyRecords = 100 }, func(w *world) {
			w.write("gone", addOne)
			w.write("kept", addOne)
			w.write("cover", op.Op{Code: op.RaiseFloor, Version: 100})
			w.runFor(delay)
			w.loseAccepts("ssettled")
			move := onEach(addOne, "kept", "gone")
			move.Items = wire.AppendBytes(move.Items, (&op.Op{Code: op.Delete, At: 1}).Append(nil))
			w.write("kept", move)
			w.runFor(70 * time.Millisecond)
			w.replaceOwner()
			w.expectValues(`["2" ""]`, "kept", "gone")
		})
	}
}

func manyNames(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint("n", i))
	}
	return names
}

func (w *world) expectStored(records, bytes int64) {
	for _, p := range w.running() {
		if s := p.core.Stats(); s.Records > records || s.LiveBytes > bytes {
			w.failf("%v holds %d records of %d bytes, over %d and %d", p, s.Records, s.LiveBytes, records, bytes)
		}
	}
}

func TestTransactionsLeaveNothingBehind(t *testing.T) {
	tellWith(t, 3, 0, func(p *profile) { p.limits = engine.DefaultLimits() }, func(w *world) {
		empty, names := w.owner().core.Stats(), manyNames(600)
		for i := range 100 {
			w.writeEach(addOne, names[i%3*200:][:200]...)
			w.writeEach(op.Op{Code: op.Set, Value: bytes.Repeat([]byte{byte(i)}, 10_000)}, "a", "b")
			w.expectStored(empty.Records+603, 150_000)
		}
		w.replaceOwner()
		w.expectStored(empty.Records+603, empty.LiveBytes+36_000)
		w.writeEach(op.Op{Code: op.Delete}, append(names, "a", "b")...)
		w.runFor(10 * time.Second)
		w.expectStored(empty.Records, empty.LiveBytes+8)
	})
}

func TestATransactionBeyondALimitChangesNothing(t *testing.T) {
	tellWith(t, 3, 0, func(*profile) {}, func(w *world) {
		refused := func(want op.Fault, step op.Op, names ...string) {
			if err := w.writeEach(step, names...).Err(); !errors.Is(err, want) {
				w.failf("got %v, not %w", err, want)
			}
			w.expectValues(`["1" ""]`, "n0", "n1")
		}
		w.write("n0", addOne)
		refused(op.TooManyKeys, addOne, manyNames(op.MaxKeys+1)...)
		refused(op.Malformed, addOne, "n0", "n1", "n0")
		refused(op.ChangesTooMuch, op.Op{Code: op.Patch, Number: op.MaxValue * 3 / 4, Value: []byte("x")}, manyNames(3)...)
		full := w.follower()
		full.memory = engine.Memory{Full: 1, Brim: 1}
		w.runFor(200 * time.Millisecond)
		refused(op.MemoryFull, addOne, "n0", "n1")
		full.memory = engine.Memory{}
	})
}

func TestMembersAtTheirBrimTakeADeleteOfSeveralKeys(t *testing.T) {
	tell(t, 3, 0, func(w *world) {
		w.writeEach(op.Op{Code: op.Set, Value: make([]byte, 5000)}, "a", "b")
		for _, m := range w.machines {
			m.memory = engine.Memory{Full: 1, Brim: 1}
		}
		w.runFor(time.Second)
		w.writeEach(op.Op{Code: op.Delete}, "a", "b")
		w.runFor(time.Second)
		w.expectStored(9, 1000)
		for _, m := range w.machines {
			m.memory = engine.Memory{}
		}
	})
}

// bind takes the lease "lease", and binds keys to it. It returns its token.
func (w *world) bind(millis int64, names ...string) uint64 {
	token := uint64(w.write("lease", op.Op{Code: op.Acquire, Value: []byte("me"), Millis: millis}).Items[1].Int)
	for _, name := range names {
		w.write(name, op.Op{Code: op.Set, Value: []byte("v"), Keys: wire.AppendBytes(nil, []byte("lease")), Tie: op.Bound, LeaseAt: 1, LeaseToken: token})
	}
	return token
}

func TestBoundKeysVanishWithTheirLease(t *testing.T) {
	for name, end := range map[string]func(w *world, token uint64){
		"released": func(w *world, token uint64) { w.write("lease", op.Op{Code: op.Release, Token: token}) },
		"expired":  func(w *world, _ uint64) { w.runFor(2100 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, 0, func(w *world) {
				empty, token := w.owner().core.Stats(), w.bind(2000, "watched", "scanned", "unbound")
				w.write("unbound", op.Op{Code: op.Set, Value: []byte("free"), Expiry: op.NoExpiry})
				watch := w.watchKey(w.follower(), "watched", 1, time.Minute)
				w.runFor(time.Second)
				w.write("lease", op.Op{Code: op.Renew, Token: token, Millis: 5000})
				if w.runFor(3 * time.Second); watch.ended {
					w.failf("a renewal has ended the watch")
				}
				end(w, token)
				w.expectEnd(watch, 4*oneWay, engine.OK)
				if listed, _ := w.scan(0); len(listed) != 1 || listed["unbound"] != 1 {
					w.failf("%w: a scan lists %v", ErrUnsafe, listed)
				}
				end(w, w.bind(2000, "never read"))
				w.runFor(15 * time.Second)
				w.expectStored(empty.Records+1, empty.LiveBytes+50)
			})
		})
	}
}

func TestABoundKeyComesBackWithALeaseWhoseEndIsLost(t *testing.T) {
	tell(t, 3, 0, func(w *world) {
		token := w.bind(60_000, "bound")
		w.runFor(time.Second)
		w.loseAccepts("ulease")
		w.begin("lease", engine.Write, op.Op{Code: op.Release, Token: token})
		w.begin("bound", engine.Read, op.Op{Code: op.Get})
		w.replaceOwner()
		w.expectValues(`["me" "v"]`, "lease", "bound")
	})
}

// readUnderCut returns the values that a backup would have. Between its requests something else happens.
func (w *world) readUnderCut(between func()) (values []string, err error) {
	cut := uint64(w.doIn(0, w.owner(), "", engine.Read, op.Op{Code: op.Get, Shape: op.Floor, Number: op.BeginCut}).Items[0].Int)
	for page := (engine.ScanPage{More: true}); page.More && err == nil; between() {
		request := &engine.Request{Kind: engine.Scan, Op: engine.AppendScanCut(engine.AppendScanOp(nil, page.Next, engine.ScanDumps), cut), Context: func() {}}
		w.owner().submit(request)
		w.runFor(3 * oneWay)
		page, err = engine.ParseScanReply(request.Reply, engine.ScanDumps)
		for i, name := range page.Keys {
			dump, _ := op.ParseReply(page.Dumps[i])
			if between(); dump.Kind == op.Nil {
				dump = w.doIn(0, w.owner(), string(name), engine.Read, op.Op{Code: op.Get, Shape: op.Dump, Token: cut})
			}
			values = append(values, fmt.Sprintf("%s=%.3s", name, dump.Items[1].Text))
		}
	}
	slices.Sort(values)
	return values, err
}

func TestACutShowsNoPartOfALaterTransaction(t *testing.T) {
	tellWith(t, 3, 0, func(p *profile) { p.limits.PageRecords = 1 }, func(w *world) {
		w.bind(600_000, "bound", "bound too")
		w.writeEach(addOne, "a", "b", "c", "d")
		w.writeEach(op.Op{Code: op.Set, Value: bytes.Repeat([]byte("old"), 20_000)}, "large", "larger")
		got, err := w.readUnderCut(func() {
			w.writeEach(addOne, "a", "b", "new", "newer")
			w.writeEach(op.Op{Code: op.Delete}, "c", "d", "large", "lease")
			w.writeEach(op.Op{Code: op.Patch, Value: []byte("new")}, "larger", "e")
			w.expectValues(`["" ""]`, "bound", "bound too")
		})
		if want := "[a=1 b=1 bound too=v bound=v c=1 d=1 large=old larger=old lease=me]"; fmt.Sprint(got) != want || err != nil {
			w.failf("the backup has %v, not %s: %w", got, want, err)
		}
		w.runFor(70 * time.Second)
		w.expectStored(w.follower().core.Stats().Records, w.follower().core.Stats().LiveBytes)
	})
}

func TestACutEndsWithItsTenure(t *testing.T) {
	tellWith(t, 5, 0, func(p *profile) { p.limits.PageRecords = 1 }, func(w *world) {
		w.writeEach(addOne, "a", "b")
		if got, err := w.readUnderCut(sync.OnceFunc(w.replaceOwner)); !errors.Is(err, op.CutEnded) {
			w.failf("the backup has %v, and the error %w", got, err)
		}
	})
}
