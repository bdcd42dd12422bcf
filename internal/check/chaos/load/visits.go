package load

import (
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

const (
	longestTTL = 300 * time.Millisecond
	// expiryGrace is how late an expiry may be on a healthy cluster.
	expiryGrace = time.Second
	quotaLimit  = 20
)

// class is a kind of register, and what a client does on a visit to one.
type class struct {
	name string
	// weight is the class's share of the visits, in a total of totalWeight.
	weight, count int
	// lifetime is the mean number of segments for which a key is used.
	lifetime   int
	hot, large bool
	visit      func(*caller, *register)
	// dialect is set for a class that is spoken to as Redis would be.
	dialect *dialect

	registers []*register
}

// Visits beyond the classes' weights go to the cold and archived registers.
const totalWeight = 1000

var coldClass = &class{name: "cold"}

func (l *Load) newClasses() []*class {
	cool := max(l.config.Callers/4, 4)
	classes := []*class{
		{name: "hot-counter", weight: 300, count: 4, lifetime: 200, hot: true, visit: (*caller).count},
		{name: "hot-quota", weight: 150, count: 3, lifetime: 200, hot: true, visit: (*caller).sell},
		{name: "hot-value", weight: 150, count: 4, lifetime: 200, hot: true, visit: (*caller).swap},
		{name: "value", weight: 160, count: 4 * cool, lifetime: 20, visit: (*caller).churn},
		{name: "quota", weight: 80, count: 2 * cool, lifetime: 20, visit: (*caller).sell},
		{name: "expiring", weight: 50, count: 2 * cool, lifetime: 20, visit: (*caller).expire},
		{name: "lease", weight: 70, count: 2 * cool, lifetime: 20, visit: (*caller).lease},
		{name: "large", weight: 2, count: 8, lifetime: 20, large: true, visit: (*caller).editLarge},
		// These have callers of their own.
		{name: "hot-number", count: 2, lifetime: 20, hot: true, dialect: numbers, visit: (*caller).count},
		{name: "ledger", count: cool, lifetime: 4, dialect: ledgers, visit: (*caller).append},
	}
	for _, class := range classes {
		for i := range class.count {
			class.registers = append(class.registers, l.newRegister(class, i%2 == 1 && class.name != "lease"))
		}
	}
	return classes
}

// visit picks a register and does one thing with it.
func (c *caller) visit() {
	if c.oneIn(moveEvery) {
		c.home = c.anyNode()
	}
	ticket := c.rng.IntN(totalWeight)
	for _, class := range c.classes {
		ticket -= class.weight
		if ticket < 0 {
			c.visitOne(class)
			return
		}
	}
	if !c.oneIn(8) || !c.writeCold(c.config.Cold) {
		c.audit()
	}
}

// visitInDialect is visit for the callers that speak as Redis clients do.
func (c *caller) visitInDialect() {
	if c.oneIn(moveEvery) {
		c.home = c.anyNode()
	}
	for {
		if class := c.classes[c.rng.IntN(len(c.classes))]; class.dialect != nil {
			c.visitOne(class)
			return
		}
	}
}

// visitOne favours the first registers of the class, so that some are contended.
func (c *caller) visitOne(class *class) {
	r := class.registers[c.rng.IntN(1+c.rng.IntN(class.count))]
	if !r.enter() {
		time.Sleep(time.Millisecond)
		return
	}
	if c.oneIn(50) {
		c.repeatOld(r, false)
	} else {
		class.visit(c, r)
	}
	if r.leave() {
		c.turnOver(r)
	}
}

// writeCold writes a new register once, or writes and deletes it, unless that
// many exist.
func (c *caller) writeCold(limit int) bool {
	if c.archive.cold.Load() >= int64(limit) {
		return false
	}
	if c.skew.Abs() >= fastClock {
		time.Sleep(retryDelay)
		return true
	}
	c.archive.cold.Add(1)
	r := c.newRegister(coldClass, c.oneIn(2))
	c.do(r, c.set())
	if c.oneIn(4) {
		c.do(r, command(history.Command{Kind: history.Del}))
	}
	// Nothing reads it yet, since a read might repair what a fault did to it.
	c.archive.put(r)
	return true
}

// audit reads a register from the archive.
func (c *caller) audit() {
	r := c.archive.take(c.rng)
	if r == nil {
		return
	}
	if c.oneIn(4) {
		c.repeatOld(r, true)
	}
	if c.conclude(r) {
		r.ops = nil
		c.archive.put(r)
	}
}

func command(c history.Command) request { return request{Op: history.Op{Command: c}} }

func get() request { return command(history.Command{Kind: history.Get}) }

func (c *caller) set() request {
	return command(history.Command{Kind: history.Set, Value: int64(c.nextID.Add(1))})
}

func (r request) ifVersion(version uint64) request {
	r.If, r.HasIf = version, true
	return r
}

func (c *caller) lasting(r request) request {
	r.px = time.Duration(5+c.rng.Int64N(longestTTL.Milliseconds()-5)) * time.Millisecond
	r.TTL = r.px
	return r
}

// mix pipelines up to most commands, reads and writes in random order.
func (c *caller) mix(r *register, most int, write func() request) {
	var requests [maxBurst]request
	n := 1 + c.rng.IntN(most)
	for i := range n {
		requests[i] = get()
		if c.oneIn(2) {
			requests[i] = write()
		}
	}
	c.do(r, requests[:n]...)
}

func addOne() request { return command(history.Command{Kind: history.Add, Value: 1}) }

func (c *caller) count(r *register) { c.mix(r, maxBurst, addOne) }

func (c *caller) append(r *register) { c.mix(r, 2, addOne) }

// sell takes from and gives back to a quota, so that it often meets its bounds.
func (c *caller) sell(r *register) {
	most, size := 2, 1+c.rng.Int64N(5)
	if r.class.hot {
		most, size = maxBurst, 1
	}
	c.mix(r, most, func() request {
		return command(history.Command{Kind: history.Add, Value: size * (2*c.rng.Int64N(2) - 1), Limit: quotaLimit})
	})
}

// read is sometimes a REG.WAIT, on a connection that nothing else needs.
func (c *caller) read(r *register) (history.Answer, bool) {
	answer := c.do(r, get())
	if c.unpipelined && answer.Version != 0 && c.oneIn(10) {
		watch := get()
		watch.watch = answer.Version
		answer = c.do(r, watch)
	}
	return answer, answer.Outcome == history.OK
}

func (c *caller) swap(r *register) {
	if c.oneIn(2) {
		c.mix(r, maxBurst, c.set)
	} else if seen, ok := c.read(r); ok {
		c.do(r, c.set().ifVersion(seen.Version), get())
	}
}

func (c *caller) churn(r *register) {
	write := func() request {
		if c.oneIn(3) {
			return command(history.Command{Kind: history.Del})
		}
		return c.set()
	}
	if c.oneIn(2) {
		c.mix(r, 3, write)
	} else if seen, ok := c.read(r); ok {
		c.do(r, write().ifVersion(seen.Version))
	}
}

func (c *caller) expire(r *register) {
	write := c.lasting(c.set())
	write.TTL -= time.Millisecond // Expiry may be kept in whole milliseconds.
	if c.oneIn(8) {
		c.do(r, write, get())
	} else {
		c.do(r, write.ifVersion(0))
	}
	if asker := (solo{caller: c}); c.oneIn(16) { // Commands in the expiry's margin then wait for its end.
		asker.attempt([]string{"PTTL", r.key})
		asker.hangUp()
	}
}

// lease tries for a lease, and if it gets it renews, releases or abandons it.
func (c *caller) lease(r *register) {
	grant := c.do(r, c.lasting(command(history.Command{Kind: history.Acquire, Value: int64(c.nextID.Add(1))})))
	if !grant.Applied {
		return
	}
	renew := c.lasting(command(history.Command{Kind: history.Renew, If: grant.Version}))
	for c.oneIn(3) {
		time.Sleep(time.Duration(c.rng.Int64N(int64(renew.px / 8))))
		c.do(r, renew, get())
	}
	if c.oneIn(3) {
		return
	}
	c.do(r, command(history.Command{Kind: history.Release, If: grant.Version}))
	if c.oneIn(4) {
		c.do(r, renew) // with a token that is now stale
	}
}

// editLarge rewrites a large value, patches it, or sends it back whole with one
// edit. A patch names a version, so it never meets an absent register.
func (c *caller) editLarge(r *register) {
	seen, ok := c.read(r)
	mask := cellMask(1 + c.rng.IntN(cells-1))
	fresh := c.rng.Int64N(1 << (cells * cellBits))
	switch {
	case !ok:
	case seen.Version == 0 || c.oneIn(20):
		c.do(r, command(history.Command{Kind: history.Set, Value: fresh}))
	case c.oneIn(50):
		c.do(r, command(history.Command{Kind: history.Del}))
	case c.oneIn(3):
		c.do(r, command(history.Command{Kind: history.Set, Value: seen.Seen&^mask | fresh&mask}).ifVersion(seen.Version))
	default:
		c.do(r, command(history.Command{Kind: history.Patch, Value: fresh & mask, Mask: mask}).ifVersion(seen.Version))
	}
}
