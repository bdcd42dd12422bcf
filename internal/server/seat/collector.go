package seat

import "runtime/metrics"

// collector tells whether Go's garbage collector is marking. No metric says so, but
// a cycle begins with a pause, and is counted only at its end.
type collector struct {
	samples        [2]metrics.Sample
	cycles, pauses uint64
	settling       int
}

// settlingLooks allows for a cycle's last pause, which is counted after the world has started again.
const settlingLooks = 4

func (c *collector) marking() bool {
	c.samples[0].Name, c.samples[1].Name = "/gc/cycles/total:gc-cycles", "/sched/pauses/total/gc:seconds"
	metrics.Read(c.samples[:])
	var pauses uint64
	for _, count := range c.samples[1].Value.Float64Histogram().Counts {
		pauses += count
	}
	if cycles := c.samples[0].Value.Uint64(); cycles != c.cycles {
		c.cycles, c.settling = cycles, settlingLooks
	}
	if c.settling > 0 {
		c.settling, c.pauses = c.settling-1, pauses
	}
	return pauses != c.pauses
}
