package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/transport"
)

// A step feeds a shard requests, a chunk at a time, for requestTime at most. So heartbeats,
// frames and finished commits never wait long behind clients, here or at the peers that
// get the accepts.
const (
	requestTime   = 500 * time.Microsecond
	chunkRequests = 128
	chunkBytes    = 1 << 20
)

// runner takes the steps of one shard.
type runner struct {
	*driver
	shard int
	// lookedAt is when, on the driver's clock, a worker last saw to the shard while the driver was wide.
	lookedAt atomic.Int64
	// submitted counts the requests that the shard has been given.
	submitted atomic.Int64
	// distance is that of the last step's Ready.
	distance atomic.Int64

	// stepping guards the shard's engine and the rest.
	stepping sync.Mutex
	port     *transport.Port
	// taken is the requests that have been taken from the inbox, and had no time yet.
	taken      fifo.Queue[arrival]
	spare      []arrival
	chunk      []*engine.Request
	moreFrames bool
	// due is when the next step is, if no input comes first. The zero time means at once.
	due time.Time
	// storing says that the shard waits for the disk, and commits how many had ended before its last step.
	storing bool
	commits uint64

	_ [64]byte // Runners are used on different cores.
}

// needsStep reports whether the shard has input, or a timer that is due.
func (r *runner) needsStep(now time.Time) bool {
	return r.port.Pending() || r.inbox.hasRequests[r.shard].Load() || !now.Before(r.due) ||
		r.storing && r.commits != r.ended.Load()
}

// take sets the inputs of the next step aside. The clocks are read afterwards, so that
// none seems to have arrived earlier than it did. A lease counts on that.
func (r *runner) take() {
	r.commits = r.ended.Load()
	if r.spread.Load() {
		r.moreFrames = r.port.Take()
	} else { // A frame must not overtake the notice which says that its slot has moved.
		r.moreFrames = r.port.TakeAfter(r.runners[0].port)
	}
	arrivals := r.inbox.take(r.shard, r.spare)
	for _, a := range arrivals {
		r.taken.Push(a)
	}
	clear(arrivals)
	r.spare = arrivals[:0]
}

// step follows the shard's Advance to the given time. Work that is under way comes before new work.
func (r *runner) step(now time.Time, out *results) {
	r.core.SetJams(r.shard, r.port.Jams())
	r.port.Deliver(r.core)
	if r.core.TickDue(r.shard) {
		for id := range r.port.Arriving {
			r.core.Arriving(r.shard, id, r.port.Ahead(id))
		}
	}
	r.submit(now.Sub(r.started))
	ready, notices := r.core.Flush(r.shard)

	for _, notice := range notices {
		r.port.Send(notice.To, notice.Channel, notice.Data)
	}
	for _, frame := range ready.Frames {
		r.port.Send(frame.To, r.shard, frame.Data)
	}
	for _, id := range ready.HangUp {
		r.port.HangUp(id)
	}
	out.done, out.dial = append(out.done, ready.Done...), append(out.dial, ready.Dial...)

	r.distance.Store(int64(ready.Distance))
	r.storing, r.due = ready.Storing, now.Add(ready.Wake)
	if r.moreFrames || r.taken.Len() > 0 || ready.Wake <= 0 {
		r.due = time.Time{}
	}
}

// submit feeds the shard as many requests as it has time for. now is the time of the step.
func (r *runner) submit(now time.Duration) {
	if r.taken.Len() == 0 {
		return
	}
	for began := time.Now(); ; {
		for size := 0; r.taken.Len() > 0 && len(r.chunk) < chunkRequests && size < chunkBytes; {
			a := r.taken.Pop()
			a.request.Queued += now - a.at
			r.chunk = append(r.chunk, a.request)
			size += len(a.request.Op)
		}
		if r.spread.Load() {
			r.core.Submit(r.shard, r.chunk)
		} else {
			r.core.SubmitAny(r.chunk)
		}
		r.submitted.Add(int64(len(r.chunk)))
		clear(r.chunk)
		r.chunk = r.chunk[:0]
		if r.taken.Len() == 0 || time.Since(began) >= requestTime {
			return
		}
	}
}

// Distance returns the longest round trip that a shard needs to reach a majority.
func (d *driver) Distance() (longest time.Duration) {
	for _, r := range d.runners {
		longest = max(longest, time.Duration(r.distance.Load()))
	}
	return longest
}
