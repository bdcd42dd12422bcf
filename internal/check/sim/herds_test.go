package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// These stories are of many clients that read one large value.

var herdRead = op.Op{Code: op.Get, Shape: op.OldValue}

func herdWrite(letter byte) op.Op {
	return op.Op{Code: op.Set, Value: bytes.Repeat([]byte{letter}, 64<<10)}
}

// joinHerd sends a request without waiting.
func (w *world) joinHerd(to *process, name string, kind engine.Kind, o op.Op) *engine.Request {
	request := &engine.Request{Kind: kind, Key: append([]byte{engine.UserSpace}, name...), Op: o.Append(nil), TakesShared: w.inFlight%8 > 0}
	request.Context = func() { w.inFlight-- }
	w.inFlight++
	to.submit(request)
	return request
}

func (w *world) expectHerd(value []byte, reads ...*engine.Request) {
	w.awaitAnswers()
	for i, request := range reads {
		if request.Status != engine.OK {
			w.failf("read %d has the status %d", i, request.Status)
		}
		if reply, _ := op.ParseReply(request.Reply); !bytes.Equal(reply.Text, value) {
			w.failf("%w: read %d shows %.5q, and not %.5q", ErrUnsafe, i, reply.Text, value)
		}
	}
}

// Each read comes in a batch of its own. A link would take 2.5 s for a copy each.
func TestAHerdThatTricklesInIsServed(t *testing.T) {
	tell(t, 3, 0, func(w *world) {
		w.write("k", herdWrite('a'))
		w.narrow(20*time.Millisecond, func(route) bool { return true })
		var reads []*engine.Request
		for range 500 {
			for _, p := range w.running() {
				reads = append(reads, w.joinHerd(p, "k", engine.Read, herdRead))
			}
			w.runFor(time.Millisecond)
		}
		w.expectHerd(herdWrite('a').Value, reads...)
	})
}

// withoutSharedTries has every read reach its owner.
func withoutSharedTries(p *profile) { p.limits.PendingBytes = p.limits.CostlyWindow }

func TestOnlyTheSameReadOfTheSameStateSharesAReply(t *testing.T) {
	tellWith(t, 3, 0, withoutSharedTries, func(w *world) {
		a, b := herdWrite('a'), herdWrite('b')
		w.write("other", a)
		for _, p := range w.running() {
			w.write("k", a)
			ask := func(name string) *engine.Request { return w.joinHerd(p, name, engine.Read, herdRead) }
			first, second := ask("k"), ask("k")
			w.joinHerd(p, "k", engine.Write, b)
			third, fourth, other := ask("k"), ask("k"), ask("other")
			versioned := w.joinHerd(p, "other", engine.Read, op.Op{Code: op.Get})
			w.expectHerd(a.Value, first, second, other)
			w.expectHerd(b.Value, third, fourth)
			if bytes.Equal(versioned.Reply, other.Reply) {
				w.failf("%w: two kinds of read have one reply", ErrUnsafe)
			}
		}
	})
}
