package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

// These stories are of work on many slots that no request awaits, over a link on which all of it takes many seconds.

// tellOfAThinLink plays one on three nodes of four shards. Narrow makes the link between the first two carry 200 kbit/s.
func tellOfAThinLink(t *testing.T, slots int, story func(w *world, n []*process, narrow func())) {
	const perByte = 40 * time.Microsecond
	tellWith(t, 3, 0, func(p *profile) { p.slots, p.sharding.shards = slots, []int{4} }, func(w *world) {
		w.addKeys(8)
		w.setRoundTrip(time.Millisecond)
		n := w.running()
		story(w, n, func() {
			w.narrow(perByte*largeValue, func(r route) bool { return r.from != n[2].machine && r.to != n[2].machine })
		})
		clear(w.net.byteCost)
	})
}

// serveUntil writes now and then through a node until something holds, and demands that every write succeeds.
func (w *world) serveUntil(limit time.Duration, through *process, holds func() bool) {
	for end := w.now + limit; !holds(); w.runFor(200 * time.Millisecond) {
		if w.now > end {
			w.failf("the work has not ended after %v", limit)
		}
		w.expect(history.OK, w.ask(through, pick(w.rng, w.keys...), increment))
	}
}

func TestAFailoverOverAThinLinkEndsAndFailsNoRequest(t *testing.T) {
	tellOfAThinLink(t, 900, func(w *world, n []*process, narrow func()) {
		narrow()
		gone := n[2].machine
		gone.kill(false)
		w.serveUntil(20*time.Second, n[0], func() bool { return owned(n[0])+owned(n[1]) == w.profile.slots })
		gone.boot()
	})
}

// The headers that name it again need both other members. With the slower links of its own, it is no way round the thin one.
func TestARebootBesideAThinLinkFailsNoRequest(t *testing.T) {
	for _, perValue := range []time.Duration{0, 150 * time.Millisecond} {
		tellOfAThinLink(t, 1500, func(w *world, n []*process, narrow func()) {
			away := n[2].machine
			away.powerOff()
			w.runFor(5 * time.Second)
			narrow()
			w.narrow(perValue, touching(n[2]))
			away.boot()
			untrusted := func(v slotView) bool { return !v.trusted }
			w.serveUntil(30*time.Second, n[0], func() bool { return !slices.ContainsFunc(away.process.seen, untrusted) })
		})
	}
}

func TestCreditGrowsOnALongWideLink(t *testing.T) {
	tellOfAThinLink(t, 2100, func(w *world, n []*process, _ func()) {
		w.setRoundTrip(60 * time.Millisecond)
		w.runFor(15 * time.Second)
		gone := n[2].machine
		gone.kill(false)
		w.serveUntil(1200*time.Millisecond, n[0], func() bool { return owned(n[0])+owned(n[1]) == w.profile.slots })
		gone.boot()
	})
}
