package regridredis

import "time"

// grace is how far a register's fence stays behind its owner's clock, in microseconds.
const grace = 100_000

// clock dates one connection's ids. A register refuses an id that later ones have
// overtaken, and names its fence.
type clock struct{ last, offset int64 }

// next dates the ids of a batch further ahead for each time that a fence has refused it.
func (c *clock) next(passes int) int64 {
	lead := int64(grace)<<min(max(passes-1, 0), 5) - grace
	c.last = max(c.last+1, time.Now().UnixMicro()+c.offset+lead)
	return c.last
}

// pass moves a clock that is behind up to a time that the owner's has reached.
func (c *clock) pass(fence int64) { c.offset = max(c.offset, fence+grace-time.Now().UnixMicro()) }
