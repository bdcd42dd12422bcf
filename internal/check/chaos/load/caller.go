package load

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// maxBurst is the most commands that a caller pipelines at once.
	maxBurst = 8
	// retryDelay is the mean pause after an error.
	retryDelay = 20 * time.Millisecond
	// moveEvery is the mean number of visits after which a caller changes node.
	// Callers stay put so that a frozen node does not soon hold all of them.
	moveEvery = 2000
)

// laneForms are the starts of ids, given a name.
var laneForms = [...]string{lanes.Prefix + "%s@", "%s:", lanes.Prefix + "%s@", "%s@", "%s:", lanes.Prefix + "%s@"}

// caller is one client: a goroutine with its own lanes, clock and home node.
type caller struct {
	*Load
	ctx  context.Context
	rng  *rand.Rand
	home *Endpoint
	// own is used instead of the shared connections by an unpipelined caller.
	own         line
	unpipelined bool
	// carry, unless nil, makes an attempt by another way than a connection, or reports that it will not.
	carry func(*call) bool
	// relay is the same for a whole pipeline, and for a caller that gives its writes ids only where it must.
	relay func([]*call) bool
	// lanes is empty for a caller that uses UUIDv7 ids.
	lanes    []string
	lastDate int64
	skew     time.Duration

	replies sync.WaitGroup
	// burst holds the calls of do.
	burst [maxBurst]call
	// due is when the commands sent so far should have been sent.
	due time.Duration
}

func (l *Load) newCaller(ctx context.Context, stage string, number int) *caller {
	rng := rand.New(rand.NewPCG(l.config.Seed, uint64(number)))
	c := &caller{Load: l, ctx: ctx, rng: rng, unpipelined: number%8 == 7, due: l.Now()}
	for i := 0; number%4 != 1 && i < maxBurst; i++ {
		c.lanes = append(c.lanes, fmt.Sprintf(laneForms[number%len(laneForms)], fmt.Sprintf("%s-%s%d.%d", l.prefix, stage, number, i)))
	}
	switch number % 63 {
	case 10:
		c.skew = time.Hour
	case 20:
		c.skew = -time.Hour
	case 30:
		c.skew = l.config.RetryWindow / 8
	}
	c.home = c.anyNode()
	return c
}

func (c *caller) oneIn(n int) bool { return c.rng.IntN(n) == 0 }

func pick[T any](c *caller, from []T) T { return from[c.rng.IntN(len(from))] }

func (c *caller) anyNode() *Endpoint { return pick(c, *c.endpoints.Load()) }

// pace holds the caller to its share of the rate, until stop ends. Time lost to a fault is not
// made up.
func (c *caller) pace(stop context.Context) {
	now := c.Now()
	if c.due > now {
		wait.For(stop, time.Duration(c.rng.Float64()*2*float64(c.due-now)))
	}
	c.due = max(c.due, now-50*time.Millisecond)
}

// connect returns a connection to the caller's home, moving if it must. It
// returns nil only once the context has ended.
func (c *caller) connect() *conn {
	for tries := 1; c.ctx.Err() == nil; tries++ {
		line := &c.own
		if !c.unpipelined {
			line = &c.home.shared[c.rng.IntN(sharedLines)]
		}
		if conn := line.to(c.ctx, c.home); conn != nil {
			return conn
		}
		c.home = c.anyNode()
		if tries%4 == 0 {
			time.Sleep(redialDelay)
		}
	}
	return nil
}

// elsewhere returns a shared connection to any node, or nil.
func (c *caller) elsewhere() *conn {
	e := c.anyNode()
	return e.shared[c.rng.IntN(sharedLines)].to(c.ctx, e)
}

// identify gives a write an id. Requests that are in flight together need
// different lanes.
func (c *caller) identify(r *request, lane int) {
	c.lastDate = max(c.lastDate+1, time.Now().Add(c.skew).UnixMicro())
	r.ID, r.born = c.nextID.Add(1), c.Now()
	r.dated = r.born + c.skew
	if c.lanes != nil {
		r.id = c.lanes[lane] + strconv.FormatInt(c.lastDate, 10)
		return
	}
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], uint64(c.lastDate/1000)<<16|0x7000|c.rng.Uint64()>>52)
	binary.BigEndian.PutUint64(id[8:], 1<<63|r.ID)
	h := hex.EncodeToString(id[:])
	r.id = h[:8] + "-" + h[8:12] + "-" + h[12:16] + "-" + h[16:20] + "-" + h[20:]
}

// do runs requests on a register, pipelined if the caller pipelines, and sees
// each write with an id through to a final answer, or to a refusal of its only attempt. It returns the first answer.
func (c *caller) do(reg *register, requests ...request) history.Answer {
	if c.unpipelined && len(requests) > 1 {
		first := c.do(reg, requests[0])
		c.do(reg, requests[1:]...)
		return first
	}
	calls := make([]*call, len(requests), maxBurst+1)
	for i, r := range requests {
		r.key, r.large = reg.key, reg.class.large
		if r.Kind != history.Get && (!reg.bare || reg.murky() || c.relay == nil && !c.oneIn(4)) {
			c.identify(&r, i)
		}
		if reg.class.dialect != nil {
			c.spell(reg, &r)
		}
		c.burst[i] = call{request: r, done: &c.replies, unpipelined: c.unpipelined}
		calls[i] = &c.burst[i]
	}
	c.exchange(reg, calls, c.rival(calls[0]))
	if first := calls[0]; first.byDatagram && first.Outcome == history.Refused && !c.oneIn(4) {
		c.backOff()
		return first.Answer // A repeat would hide a late copy that runs.
	}
	for _, call := range calls {
		c.settle(reg, call)
	}
	return calls[0].Answer
}

// rival sometimes returns a second call to race with a write through another
// node: a duplicate, or a REG.RESOLVE.
func (c *caller) rival(of *call) *call {
	if of.ID == 0 || !c.oneIn(25) {
		return nil
	}
	rival := *of
	rival.Resolve, rival.unpipelined = c.oneIn(3), false
	return &rival
}

// exchange makes an attempt at each call, waits for all replies and records them.
func (c *caller) exchange(reg *register, calls []*call, rival *call) {
	if carried := c.carry != nil && c.carry(calls[0]) || c.relay != nil && c.relay(calls); !carried {
		calls = c.converse(calls, rival)
	}
	for _, call := range calls {
		call.MayExpire = call.ID != 0 && c.config.mayExpire(call)
		if call.watch != 0 {
			call.Conn = 0
		}
	}
	reg.record(calls)
	c.spend(len(calls))
}

// converse sends the calls on one connection and the rival, if any, on another. It returns those that it has sent, once they are finished.
func (c *caller) converse(calls []*call, rival *call) []*call {
	conn := c.connect()
	if conn == nil {
		for _, call := range calls {
			call.Outcome = history.Refused
		}
		return nil
	}
	conn.send(calls...)
	if rival != nil {
		if other := c.elsewhere(); other != nil {
			other.send(rival)
			calls = append(calls, rival)
		}
	}
	c.replies.Wait()
	return calls
}

// spend counts commands toward the caller's share of the rate.
func (c *caller) spend(commands int) {
	if c.config.Rate > 0 {
		c.due += time.Second * time.Duration(commands*c.config.Callers) / time.Duration(c.config.Rate)
	}
}

// mayExpire reports whether IDEXPIRED would be a lawful answer to a call.
func (c *Config) mayExpire(call *call) bool {
	switch {
	case call.MayExpire:
		return true
	case call.receipted:
		return call.Return-call.born >= c.RetryWindow // whatever the wall clocks say
	}
	// An id that has not run meets the horizon, which other clients' ids may have
	// put a quarter of the window ahead of the true time.
	return c.WrongClocks || call.Return-call.dated > c.RetryWindow*7/10
}

// settle repeats or resolves a write with an id until its fate is known, and
// leaves the last answer in the call.
func (c *caller) settle(reg *register, attempt *call) {
	hopeless := c.skew >= fastClock && !c.config.WrongClocks
	for !attempt.Settled() && attempt.Outcome != history.Expired && c.ctx.Err() == nil {
		c.backOff()
		if attempt.ID == 0 || attempt.garbled || hopeless {
			return
		}
		hopeless = c.skew >= fastClock
		attempt.Resolve = c.oneIn(4)
		c.exchange(reg, []*call{attempt}, c.rival(attempt))
	}
	if attempt.ID != 0 && attempt.Settled() && !attempt.byClient && c.oneIn(16) {
		reg.remember(&attempt.request, c.rng)
	}
}

func (c *caller) backOff() {
	time.Sleep(time.Duration(c.rng.Int64N(int64(2 * retryDelay))))
	if c.oneIn(3) {
		c.home = c.anyNode()
	}
}

// repeatOld sends a duplicate of a write that ended a while ago, as a delayed
// packet or a client that woke up would. A lane may have moved on since, unless
// the write is the last of a register that the caller has to itself, and its id has
// not been acknowledged by a write to another key.
func (c *caller) repeatOld(reg *register, alone bool) {
	old, ok := reg.recall(c.rng)
	if !ok {
		return
	}
	old.acknowledged = strings.Contains(old.id, "@") && old.declares()
	isLast := alone && old.ID == reg.lastID && !old.acknowledged
	old.Resolve, old.MayExpire, old.receipted = c.oneIn(3), old.onLane() && !isLast, true
	c.exchange(reg, []*call{{request: old, done: &c.replies}}, nil)
}
