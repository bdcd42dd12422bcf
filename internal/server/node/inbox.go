package node

import (
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/spin"
)

// inbox is the requests and calls that wait for a step. The front's budget bounds the requests.
// Those who add calls wait for them, or add few.
type inbox struct {
	mu spin.Mutex
	// added counts the requests so far.
	added  int64
	closed bool
	// These say what is not empty, without the lock.
	hasRequests [shard.Most]atomic.Bool
	hasCalls    atomic.Bool

	// layout says which shard gets a request.
	layout   engine.Layout
	requests [shard.Most][]arrival
	calls    []call
}

type arrival struct {
	request *engine.Request
	at      time.Duration
}

// call is a function that needs the whole core. done, unless it is nil, is closed afterwards.
type call struct {
	f    func(*shard.Set)
	done chan struct{}
}

// add reports false once the inbox is closed.
func (in *inbox) add(requests []*engine.Request, now time.Duration) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed {
		return false
	}
	for _, r := range requests {
		in.sort(arrival{r, now})
	}
	in.added += int64(len(requests))
	return true
}

func (in *inbox) sort(a arrival) {
	i := in.layout.Of(a.request.Slot)
	if len(in.requests[i]) == 0 {
		in.hasRequests[i].Store(true)
	}
	in.requests[i] = append(in.requests[i], a)
}

// take returns a shard's requests. It keeps spare for the next.
func (in *inbox) take(shard int, spare []arrival) (taken []arrival) {
	in.mu.Lock()
	defer in.mu.Unlock()
	taken, in.requests[shard] = in.requests[shard], spare
	in.hasRequests[shard].Store(false)
	return taken
}

func (in *inbox) addCall(c call) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.calls = append(in.calls, c)
	in.hasCalls.Store(true)
}

func (in *inbox) takeCalls() (calls []call) {
	in.mu.Lock()
	defer in.mu.Unlock()
	calls, in.calls = in.calls, nil
	in.hasCalls.Store(false)
	return calls
}

func (in *inbox) count() int64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.added
}

func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
}
