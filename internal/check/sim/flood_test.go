package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// Each has a majority with the third node, so its writes are answered long before the other sees them.
func TestOwnersThatHearEachOtherLatePassAPrefixsLimitByAValueEach(t *testing.T) {
	const value, reaching = 100_000, 5
	for _, lag := range []time.Duration{oneWay, 10 * time.Millisecond, 90 * time.Millisecond} {
		tellWith(t, 3, 0, func(p *profile) { p.slots = 2 }, func(w *world) {
			n := w.running()
			w.placeAtOnce(placement{{n[0].id, n[1].id, n[2].id}, {n[1].id, n[2].id, n[0].id}})
			w.shortage, w.ration.limit = w.limitPrefix, reaching*value-value/2
			w.runFor(3 * time.Second)
			w.net.lag[route{n[0].machine, n[1].machine}], w.net.lag[route{n[1].machine, n[0].machine}] = lag, lag
			var writes []*engine.Request
			for i := range 60 {
				set, key := op.Op{Code: op.Set, Value: make([]byte, value)}, fmt.Append([]byte{engine.UserSpace}, limitedPrefix, ":", i)
				writes = append(writes, &engine.Request{Slot: uint16(i % 2), Kind: engine.Write, Key: key, Op: set.Append(nil), Context: func() {}})
				n[i%2].submit(writes[i])
				if i%20 == 19 { // Some may wait for too long, so more follow.
					w.runFor(time.Second)
				}
			}
			stored := 0
			for _, write := range writes {
				if reply, err := op.ParseReply(write.Reply); write.Status == engine.OK && err == nil && reply.Err() == nil {
					stored++
				}
			}
			if stored < reaching || stored > reaching+1 {
				t.Errorf("with a lag of %v, %d values are stored, and %d reach the limit", lag, stored, reaching)
			}
			w.shortage, w.ration.limit = nil, 0
		})
	}
}
