// Package lanes is the caller's side of operation ids of the form ack~lane@micros. Such
// an id tells the cluster that its lane's earlier ones are no longer awaited, so a lane
// serves one operation at a time, and ends with one whose outcome is unknown.
package lanes

import (
	"bytes"
	"crypto/rand"
	"strconv"
	"time"

	"github.com/regrid/regrid/internal/prefetch"
)

// Prefix starts the name of a lane that declares this rule, so that its receipts can go early: once
// it has sent a later id, it sends no earlier one and heeds no reply to one; and once it has sent
// an id as lane:micros, it sends no later one as lane@micros.
const Prefix = "ack~"

const (
	// maxLead is how far ids may run ahead of the clock in order to keep rising.
	maxLead = int64(time.Second / time.Microsecond)
	grace   = int64(LeastGrace / time.Microsecond)
	// MaxPasses is how often one operation's lead over the fence doubles, to 3 s.
	MaxPasses = 6
)

// Lane is the right to use a lane for one operation, whose id has the given time.
type Lane struct {
	// Number tells the lane from its pool's others.
	Number uint64
	Time   int64
	// Passes counts the operation's ids that a fence has refused.
	Passes int
}

// NewName returns a name for a pool, with 65 random bits.
func NewName() string {
	const length = 13
	return rand.Text()[:length] + "."
}

// Append appends the id. The name must differ between all pools that use a cluster.
func (l Lane) Append(dst []byte, name string) []byte {
	dst = strconv.AppendUint(append(append(dst, Prefix...), name...), l.Number, 36)
	return strconv.AppendInt(append(dst, '@'), l.Time, 10)
}

// Lasting respells an id as lane:micros, in place. That is the same id, but no fence
// refuses it. Its lane must not go on in the other spelling.
func Lasting(id []byte) []byte {
	id[bytes.LastIndexByte(id, '@')] = ':'
	return id
}

// Pool has as many lanes as it has had operations in flight at once. Its methods
// take the caller's clock, in Unix microseconds. The zero value is ready. It is not
// safe for concurrent use.
type Pool struct {
	// free is a stack: the sooner a lane is used again, the sooner its last receipt can go.
	free []Lane
	made uint64
	// offset corrects the caller's clock.
	offset int64
}

// Take returns a lane with a new id. It is the caller's until Give.
func (p *Pool) Take(now int64) Lane {
	var l Lane
	if last := len(p.free) - 1; last >= 0 {
		l, p.free = p.free[last], p.free[:last]
	}
	return p.Next(l, now)
}

// Prefetch asks for the memory that Take will need. It is for a program with thousands of pools.
func (p *Pool) Prefetch() { prefetch.Slice(p.free) }

// Give returns a lane whose operation has a result, or surely has not run and never
// will. Any other lane must be forgotten.
func (p *Pool) Give(l Lane) { p.free = append(p.free, l) }

// Next is Give and Take in one. It starts a new lane in place of the zero Lane, or
// of one whose ids are far ahead.
func (p *Pool) Next(l Lane, now int64) Lane {
	now += p.offset
	if l.Number == 0 || l.Time-now > maxLead {
		p.made++
		return Lane{Number: p.made, Time: now}
	}
	return Lane{Number: l.Number, Time: max(now, l.Time+1)}
}

// Pass gives an operation a later id, after a fence has refused its last one.
//
// If the caller's clock is behind, the pool corrects it for good, but only up to a time that
// the owner's clock has reached, so that clients cannot push each other's ids ever further
// ahead. That is not enough if the trip to the owner takes longer than the grace, so each
// further try is dated further ahead.
func (p *Pool) Pass(l Lane, fence, now int64) Lane {
	p.offset = max(p.offset, fence+grace-now)
	lead := grace<<min(l.Passes, MaxPasses-1) - grace
	return Lane{Number: l.Number, Time: max(now+p.offset+lead, l.Time+1), Passes: l.Passes + 1}
}

// SetClock makes ids count on from the given time.
func (p *Pool) SetClock(micros, now int64) { p.offset = micros - now }
