package engine

import (
	"encoding/hex"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// BenchmarkPromo admits 700,000 riders to one set by a script, a hundred in each step.
func BenchmarkPromo(b *testing.B) {
	const admit = `local n = redis.call('SCARD', KEYS[1]) if n >= tonumber(ARGV[1]) then return -n end return redis.call('SADD', KEYS[1], ARGV[2]) * (n + 1)`
	const riders = 700_000
	g := newEmptyRig(b, false, Slots)
	g.diskBytes, g.peerBytes, g.done = 0, 0, 0
	for set := rigRegisters; b.Loop(); set++ {
		for i := range riders {
			var name [18]byte
			var rider, args [64]byte
			for k := range name {
				name[k] = byte(g.random.Uint32())
			}
			items := wire.AppendBytes(wire.AppendBytes(args[:0], []byte("1000000")), hex.AppendEncode(rider[:0], name[:]))
			id := op.ID{Lane: laneOf(i % 1000), Time: rigEpoch.Add(g.now).UnixMicro(), Form: op.Acking}
			if g.submit(set, op.Op{Code: op.Eval, Value: []byte(admit), Items: items, ID: id}); i%100 == 0 {
				g.step(b)
			}
		}
		g.settle(b)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(g.done), "ns/request")
	b.ReportMetric(float64(g.diskBytes)/float64(g.done), "disk-B/request")
	b.ReportMetric(float64(g.peerBytes)/float64(g.done), "peer-B/request")
}
