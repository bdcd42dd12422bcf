package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/regrid/regrid/internal/check/history"
)

// The search for a linearization is exponential in the commands that overlap
// and in the writes of unknown fate, so a cool register admits few of each.
const (
	coolSegment  = 150
	coolVisitors = 3
	coolOpen     = 3

	hotSegment = 10_000
	hotOpen    = 2000
)

// register is a key with the part of its history that is not yet checked.
type register struct {
	class *class
	// bare is set if the register takes writes without ids. Some do not, so that
	// a write of unknown fate can never explain a doubled one away.
	bare bool
	// open counts writes without ids whose fate is unknown.
	open atomic.Int32
	// garbled is set once a reply made no sense, after which none may ever do.
	garbled atomic.Bool

	// These change only while the register is closed and has no visitors.
	key    string
	ledger *ledger
	carry  history.Carry

	mu       sync.Mutex
	visitors int
	closed   bool
	ops      []history.Op
	segments int
	// lastID is the latest id that was sent.
	lastID uint64
	// old are settled writes, for late repeats. The first is never replaced, so
	// it outlives the retry window.
	old []oldWrite
}

type oldWrite struct {
	request
	segment int
}

const oldWrites = 4

func (l *Load) newRegister(class *class, bare bool) *register {
	return &register{class: class, bare: bare, key: l.newKey(class), ledger: class.newLedger()}
}

func (c *class) newLedger() *ledger {
	if c.dialect == nil || !c.dialect.ledger {
		return nil
	}
	return &ledger{}
}

func (l *Load) keyPrefix(class *class) string { return l.prefix + ":" + class.name + ":" }

// newKey puts every other key under one of a few hash tags, so that some slots
// hold many busy registers.
func (l *Load) newKey(class *class) string {
	n := l.nextKey.Add(1)
	if n%2 == 0 {
		return fmt.Sprintf("%s%d{%d}", l.keyPrefix(class), n, n/2%32)
	}
	return fmt.Sprintf("%s%d", l.keyPrefix(class), n)
}

// newTag returns the start of keys that share a slot.
func (l *Load) newTag(name string) string {
	return fmt.Sprintf("%s:%s:{%d}:", l.prefix, name, l.nextKey.Add(1))
}

// murky reports whether the register has all the writes of unknown fate that the
// checker can bear.
func (r *register) murky() bool {
	return r.open.Load() >= hotOpen || (!r.class.hot && r.open.Load() >= coolOpen)
}

func (r *register) enter() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed || (!r.class.hot && r.visitors == coolVisitors) {
		return false
	}
	r.visitors++
	return true
}

// leave reports whether the segment is over, in which case the caller must
// conclude it and reopen the register.
func (r *register) leave() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.visitors--
	r.closed = len(r.ops) >= hotSegment || (!r.class.hot && len(r.ops) >= coolSegment)
	return r.closed && r.visitors == 0
}

func (r *register) record(calls []*call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, call := range calls {
		r.ops, r.lastID = append(r.ops, call.Op), max(r.lastID, call.ID)
		if call.ID == 0 && call.Kind != history.Get && call.Open() {
			r.open.Add(1)
		}
		if call.garbled {
			r.garbled.Store(true)
		}
	}
}

func (r *register) remember(write *request, rng *rand.Rand) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.old) < oldWrites {
		r.old = append(r.old, oldWrite{*write, r.segments})
	} else {
		r.old[1+rng.IntN(oldWrites-1)] = oldWrite{*write, r.segments}
	}
}

// recall picks an old write, and sees to it that the record has its answer.
func (r *register) recall(rng *rand.Rand) (request, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.old) == 0 {
		return request{}, false
	}
	old := r.old[rng.IntN(len(r.old))]
	if old.segment != r.segments {
		old.Earlier = true
		r.ops = append(r.ops, old.Op)
		old.Earlier = false
	}
	return old.request, true
}

// conclude ends a register's segment with a read, and checks it. It reports
// whether the carry is good for another.
func (c *caller) conclude(r *register) bool {
	for c.do(r, get()).Outcome != history.OK {
		if c.ctx.Err() != nil || r.garbled.Load() {
			c.unread.Add(1)
			return false
		}
	}
	segment := history.Segment{Key: r.key, Hot: r.class.hot, Before: r.carry, Ops: r.ops}
	carry, err := history.Check(&segment)
	switch {
	case errors.Is(err, history.ErrUndecided):
		c.undecided.Add(int64(len(r.ops)))
		c.writeSegment("undecided-", &segment)
	case err != nil:
		c.saveEvidence(&segment, err)
	default:
		c.checked.Add(int64(len(r.ops)))
	}
	r.carry, r.ops = carry, r.ops[:0]
	r.segments++
	r.open.Store(int32(len(carry.Open)))
	return err == nil
}

// turnOver concludes a segment and reopens the register, now and then under a
// new key. The old key goes to the archive.
func (c *caller) turnOver(r *register) {
	good := c.conclude(r)
	if !good || c.oneIn(r.class.lifetime) || r.murky() {
		if good {
			c.archive.put(&register{
				class: r.class, key: r.key, ledger: r.ledger, carry: r.carry,
				old: r.old[:min(1, len(r.old))], segments: r.segments, lastID: r.lastID,
			})
		}
		r.key, r.carry, r.old, r.ops = c.newKey(r.class), history.Carry{}, nil, nil
		r.ledger = r.class.newLedger()
		r.open.Store(0)
		r.garbled.Store(false)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = false
}

// archive holds the registers that get no more writes.
type archive struct {
	// cold counts the cold registers begun.
	cold atomic.Int64

	mu        sync.Mutex
	registers []*register
}

func (a *archive) put(r *register) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.registers = append(a.registers, r)
}

// take removes a random register, or returns nil.
func (a *archive) take(rng *rand.Rand) *register {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := len(a.registers) - 1
	if last < 0 {
		return nil
	}
	i := rng.IntN(last + 1)
	r := a.registers[i]
	a.registers[i], a.registers = a.registers[last], a.registers[:last]
	return r
}

func (a *archive) takeAll() []*register {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := a.registers
	a.registers = nil
	return all
}
