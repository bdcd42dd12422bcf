package feed

import (
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
)

// State is a register at one moment. It never changes, so all watchers share it.
type State struct {
	// Stamp orders the states of a key. It is the version of a value. For an absence it is
	// at least the version of the deletion, and less than that of any later value.
	Stamp   uint64
	Present bool
	Value   []byte
}

// Version is as REG.GET reports it.
func (s *State) Version() uint64 {
	if !s.Present {
		return 0
	}
	return s.Stamp
}

// Failure is why a hub has dropped a watcher.
type Failure struct {
	Status engine.Status
	// Reply is the register's own error, if Status is OK.
	Reply []byte
}

// Watcher is one client's interest in one key, from Hub.Join to Hub.Leave. It is used once.
type Watcher struct {
	Inbox *Inbox
	// Patience is for how long the key may be unreadable before the watcher fails.
	Patience time.Duration
	// Context is the caller's own.
	Context any

	state   atomic.Pointer[State]
	failure atomic.Pointer[Failure]
	// While listed is set, the watcher is in its inbox, and next leads to the others there.
	listed atomic.Bool
	next   *Watcher

	// The hub's lock guards these.
	feed   *feed
	joined time.Time
	group  *group
	index  int
}

// State returns nil at first, and then the newest state. Each was the register's own at
// some moment since Join.
func (w *Watcher) State() *State { return w.state.Load() }

// Failure returns nil for as long as the watcher is kept up to date.
func (w *Watcher) Failure() *Failure { return w.failure.Load() }

// Inbox lists the watchers of one connection that have news. Each is in it once at most,
// however much has happened, so a connection that is slow to look costs no memory.
type Inbox struct {
	// Socket is what to wake when there is news.
	Socket *poll.Socket

	latest atomic.Pointer[Watcher]
	// taken is the part of the list that Next is going through.
	taken *Watcher
}

// add reports whether the connection must be woken.
func (in *Inbox) add(w *Watcher) bool {
	if w.listed.Swap(true) {
		return false
	}
	for {
		before := in.latest.Load()
		w.next = before
		if in.latest.CompareAndSwap(before, w) {
			return before == nil
		}
	}
}

// Next returns a watcher that has news, or nil. It may be one that has left. None is
// returned again before all that were waiting with it have been. One goroutine at a
// time may call it.
func (in *Inbox) Next() *Watcher {
	if in.taken == nil {
		in.taken = in.latest.Swap(nil)
	}
	w := in.taken
	if w != nil {
		in.taken, w.next = w.next, nil
		w.listed.Store(false)
	}
	return w
}

// group is a set of watchers, each of which is in one group at most.
type group []*Watcher

func (g *group) add(w *Watcher) {
	w.group, w.index = g, len(*g)
	*g = append(*g, w)
}

func (g *group) remove(w *Watcher) {
	all, last := *g, len(*g)-1
	all[last].index = w.index
	all[w.index], all[last] = all[last], nil
	*g, w.group = all[:last], nil
}

func (g *group) moveTo(other *group) {
	for _, w := range *g {
		other.add(w)
	}
	*g = nil
}
