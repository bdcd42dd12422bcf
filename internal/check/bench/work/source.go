package work

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/resp"
)

// auditStride is the sample of unchanged registers that the read-back covers.
const auditStride = 16

// purpose is what an operation is for. Its kind turns that into commands.
type purpose uint8

const (
	toRead purpose = iota
	toWrite
	toPreload
	toAudit
)

// Op is one operation: one command, or a few in a row on one key.
type Op struct {
	Class int
	Slot  uint16

	purpose  purpose
	verb     verb
	step     int
	kind     kind
	register int
	// serial is the number in the key of a transient register.
	serial uint64
	// key lies in keyBuf, unless it has outgrown that.
	key    []byte
	keyBuf [24]byte
	// field is set for a counter in a hash.
	field string
	// value and version are the command's arguments, as its verb defines them.
	value   int64
	version uint64
	// before is what was known when the current command was first sent.
	before known
	// whole is set for a read of many counters, and acked is then what was known of each.
	whole *wholeRead
	acked []int64
}

// known is a cell as it stood at one time.
type known struct {
	at, until        time.Duration
	version, written uint64
	value, acked     int64
}

func (s *Source) name(op *Op, st *stream, n uint64) {
	if op.key == nil {
		op.key = op.keyBuf[:0]
	}
	op.key = append(op.key[:0], st.prefix...)
	if sizes := s.plan.KeySize; sizes == (Sizes{}) {
		op.key = strconv.AppendUint(op.key, n, 10)
	} else {
		op.key = strconv.AppendUint(op.key, st.firstNumber+n, 36)
		op.key = append(op.key, padding[:max(sizes.of(n)-len(op.key), 0)]...)
	}
	op.Slot = keyslot.Of(op.key)
}

var padding = strings.Repeat("-", maxKey)

// Writes reports whether the current command may change the register.
func (op *Op) Writes() bool { return op.verb != get }

// Resets reports whether the current command only puts a register into its
// starting state. It may be repeated without an id once it has been answered.
func (op *Op) Resets() bool { return op.verb == reset || op.verb == vacate }

// kind is a use of registers: what is sent to them, and what may come back.
// Both methods run with the cell locked.
type kind interface {
	// begin chooses the operation's next command.
	begin(s *Source, op *Op, c *cell)
	// check judges the answer, and says whether another command follows.
	check(s *Source, op *Op, c *cell, a answer) (more bool, err error)
}

// Source makes one worker's operations and checks their replies. It is not safe
// for concurrent use. All times are on one clock that every worker shares.
type Source struct {
	plan     *Plan
	streams  []stream // at the present rate
	ledger   Ledger
	rng      *rand.Rand
	noise    []byte
	expiries []expiry
	now      time.Duration
	burst    burst
	whole    *wholeRead
}

// NewSource returns a Source whose random choices follow from the plan's seed
// and the worker's number.
func NewSource(p *Plan, l Ledger, worker int) *Source {
	return &Source{plan: p, streams: p.mixAt(peakRate), ledger: l, rng: rand.New(rand.NewPCG(p.Seed, uint64(worker))), noise: makeNoise(p.LargestValue)}
}

// SetRate takes the operations a second of the whole load, on which the peak's mix depends, and returns those of
// the plan's part. A closed loop, whose rate is 0, has the mix of the full size.
func (s *Source) SetRate(rate float64) (own float64) {
	s.streams = s.plan.mixAt(cmp.Or(rate, peakRate))
	if s.plan.Part.Of == 0 {
		return rate
	}
	return rate * totalShare(s.streams) / totalShare(s.plan.streams)
}

// Next fills op with the workload's next operation.
func (s *Source) Next(op *Op, now time.Duration) {
	st := choose(s.streams, s.rng)
	p := toRead
	if s.rng.Float64() < s.plan.Writes || st.writesOnly {
		p = toWrite
	}
	s.now = now
	s.aim(op, st, st.pick(s.rng, now), p)
	if st.readWhole && p == toRead {
		s.aimAtAll(op, st)
	}
}

// Preload fills op with the operation that puts register n, below Plan.Total,
// into its starting state. It reports false if none is needed.
func (s *Source) Preload(op *Op, n int) bool {
	st, index := s.plan.locate(n)
	if st.transient || s.plan.Absent {
		return false
	}
	s.aim(op, st, index, toPreload)
	return true
}

// Audit fills op with the final read of register n, once no write is in flight.
// It reports false for most of the registers that the run left alone.
func (s *Source) Audit(op *Op, n int) bool {
	st, index := s.plan.locate(n)
	sampled := mix(uint64(n)+s.plan.Seed)%auditStride == 0 && !s.plan.Absent
	if st.transient || s.ledger.cells[n].issued == 0 && !sampled {
		return false
	}
	s.aim(op, st, index, toAudit)
	return true
}

func (s *Source) aim(op *Op, st *stream, index int, p purpose) {
	g := index % len(st.groups)
	op.purpose, op.step, op.kind, op.register = p, 0, st.groups[g].kind, st.firstCell+index
	op.whole, op.field = nil, ""
	if k, _ := op.kind.(counter); k.fields > 0 {
		op.field, index = fieldNames[index%k.fields], index/k.fields
	}
	prefetch.Line(&s.ledger.cells[op.register])
	op.Class = st.firstClass + 2*g
	if p == toWrite || p == toPreload {
		op.Class++
	}
	if st.transient {
		s.name(op, st, s.transientKey(op))
	} else {
		s.name(op, st, uint64(index))
	}
}

// Prefetch starts to load what Check will need. The ledger is far larger than a cache.
func (s *Source) Prefetch(op *Op) {
	prefetch.Line(&s.ledger.cells[op.register])
	prefetch.Line(&s.ledger.facts[factPlace(op.register, op.before.version+1)%factCount])
}

// Begin fixes op's next command. Call it once, before that command is first sent.
func (s *Source) Begin(op *Op, now time.Duration) {
	s.now = now
	if op.whole != nil {
		s.beginWhole(op)
		return
	}
	if s.continueBurst(op, now) {
		return
	}
	earlier, c := s.endBurst(), &s.ledger.cells[op.register]
	c.lock()
	op.before = known{at: now, until: c.until, version: c.version, written: c.written, value: c.value, acked: c.acked}
	op.verb = get
	op.kind.begin(s, op, c)
	s.noteBegun(op, c, earlier)
	c.unlock()
}

// Check judges a reply that is not an error and arrived before now. If more is
// true, the operation goes on with another Begin. An error is the rule that a wrong
// answer broke.
func (s *Source) Check(op *Op, reply resp.Value, now time.Duration) (more bool, err error) {
	if op.whole != nil {
		return false, s.checkWhole(op, reply)
	}
	a, err := s.decode(op, reply)
	if err != nil {
		return false, err
	}
	s.now = now
	s.endBurst()
	c := &s.ledger.cells[op.register]
	c.lock()
	more, err = op.kind.check(s, op, c, a)
	c.unlock()
	op.step++
	return more, err
}

// Describe sets a reply beside the command that got it.
func (op *Op) Describe(reply resp.Value) string {
	return fmt.Sprintf("%s of %s got %.80s, and was sent after version %d and %d acknowledged writes",
		verbNames[op.verb], op.key, reply.String(), op.before.version, op.before.acked)
}

var errStale = errors.New("the version is older than one seen before the command was sent")

// place checks what holds of every register: versions never go back in real
// time, a write makes a new one, and each has one value and one writer.
func (s *Source) place(op *Op, a answer, value int64) error {
	if a.version < op.before.version || a.applied && a.version == op.before.version {
		return errStale
	}
	return s.ledger.note(op.register, a.version, value, a.applied)
}
