package sim

import (
	"time"

	"github.com/regrid/regrid/internal/check/model"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file takes an import's first step in the midst of a shop's work. From then on its keys must refuse all
// earlier ids that have no receipt, whoever owns them. Those of clients' open operations are among them.

// closure says that ids up to a Unix time in microseconds have been refused since some moment.
type closure struct {
	upTo  int64
	since time.Duration
}

func (c closure) forbids(o *operation) bool {
	return o.number != 0 && o.id.Time <= c.upTo && o.made > c.since
}

// closeIDs does so now and then while clients work, and more often tries an id that has been closed.
func (w *world) closeIDs() {
	w.after(w.between(50*time.Millisecond, time.Second), w.closeIDs)
	switch k, c := w.pickKey(), pick(w.rng, w.clients...); {
	case !w.stormy || !c.connected():
	case k.stocked.closed.upTo == 0 || w.chance(0.1):
		w.closeIDsOf(k, c.conn.to)
	case k.doubts < maxDoubts:
		del := model.Command{"del", model.Key(w.rng.IntN(int(model.Lease))).String()}
		o := w.underNewID(k, del, k.stocked.closed.upTo)
		k.doubts, c.issued = k.doubts+1, append(c.issued, o)
		c.send(o, false)
	}
}

func (w *world) closeIDsOf(k *key, through *process) {
	s, millis := k.stocked, epoch.Add(w.now-w.between(time.Millisecond, 100*time.Millisecond)).UnixMilli()
	w.idsClosedUpTo = max(w.idsClosedUpTo, millis*1000)
	raise := op.Op{Code: op.RaiseFloor, Millis: millis, Value: []byte(k.name + "{")}
	r := &engine.Request{Slot: k.slot, Kind: engine.Write, Key: append([]byte{engine.UserSpace}, s.names[model.Blank]...), Op: raise.Append(nil)}
	r.Context = func() {
		if reply, _ := op.ParseReply(r.Reply); r.Status == engine.OK && len(reply.Items) > 0 && reply.Items[0].Int == 1 {
			w.logf("%s refuses ids up to %d ms", k.name, millis)
			s.closed = closure{millis * 1000, w.now}
		}
	}
	through.submit(r)
}

// underNewID makes an operation of one command in a shop, with a single-use id of the given time.
func (w *world) underNewID(k *key, c model.Command, micros int64) *operation {
	w.operations++
	command := k.stocked.Command(&model.Operation{Commands: []model.Command{c}})
	return &operation{Command: command, key: k, made: w.now, number: w.operations, id: op.ID{Lane: w.rng.Uint64(), Time: micros}}
}
