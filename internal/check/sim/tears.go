package sim

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/wire"
)

// A takeover tears a transaction only if a member has missed one accept of a frame and stored another, which
// other runs seldom bring about. In a run of tears, each owner loses single messages for a moment, and is then
// replaced. Often that happens before its own takeover is chosen, and its predecessor's copy turns up again.

// tear makes the run one of those.
func (p *profile) tear(t *timeline) {
	p.arm(t)
	p.raids, p.tears, p.nodes = 0, 10+t.rng.IntN(20), p.replicas
	p.hiccups, p.unruly, p.jams, p.audits = 0, 0, 0, p.audits/2
}

func (w *world) playTears() {
	w.stormy = true
	rejoin := func() {}
	for range w.profile.tears {
		if w.chance(0.5) {
			w.net.sieve = w.newSieve()
		}
		if w.runUntil(time.Second, w.profile.latency/2, func() bool { return len(w.owners(0)) > 0 }) {
			w.workBriefly()
		}
		rejoin()
		w.net.sieve, rejoin = nil, func() {}
		if owners := w.owners(0); len(owners) > 0 {
			rejoin = owners[0].depose()
		}
	}
	rejoin()
	w.stormy = false
}

// workBriefly sends a few operations. At some point among them, or while their undos go, messages start to be lost.
func (w *world) workBriefly() {
	trip := 2*w.profile.latency + w.profile.syncTime
	for range w.rng.IntN(7) {
		if w.chance(0.25) {
			w.net.sieve = w.newSieve()
		}
		w.writeSomething()
		w.runFor(pick(w.rng, 0, 2*w.profile.batching, trip/2, 2*trip))
	}
	for range pick(w.rng, 0, 0, 4) {
		if w.runFor(70 * time.Millisecond); w.chance(0.4) {
			w.net.sieve = w.newSieve()
		}
	}
	w.runFor(trip)
}

// depose restarts an owner out of the others' reach, and returns what lets it back.
func (m *machine) depose() (rejoin func()) {
	m.logf("TEAR deposes %v", m)
	m.totals.Faults++
	m.kill(false)
	m.runFor(4 * m.profile.latency)
	rejoin = m.net.cut(m.routesWhere(func(r route) bool { return r.from == m || r.to == m }))
	m.boot()
	return rejoin
}

// newSieve returns one that loses some accepts: the same for each member.
func (w *world) newSieve() func(frame []byte) []byte {
	seed, share := w.rng.Uint64(), pick[uint64](w.rng, 2, 3, 5)
	return sieveOf(func(accept []byte) bool { return xxh3.HashSeed(accept, seed)%share == 0 })
}

// sieveOf returns one that also loses all that would catch a member up.
func sieveOf(lost func(accept []byte) bool) func(frame []byte) []byte {
	return func(frame []byte) []byte {
		return rewrite(frame, func(message []byte) []byte {
			switch msg.ReadEnvelope(new(wire.NewReader(message))).Kind {
			case msg.KindSweep, msg.KindRepair, msg.KindOffer:
				return nil
			case msg.KindAccept:
				if lost(message) {
					return nil
				}
			}
			return message
		})
	}
}

// rewrite replaces each message of a frame, or with nil drops it.
func rewrite(frame []byte, replace func(message []byte) []byte) []byte {
	kept := slices.Clone(frame[:min(link.FramePrefix, len(frame))])
	for r := wire.NewReader(frame[len(kept):]); r.Len() > 0; {
		if message := replace(r.Bytes()); message != nil {
			kept = wire.AppendBytes(kept, message)
		}
	}
	return kept
}
