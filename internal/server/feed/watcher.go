package feed

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/prefix"
)

// State is a register at one moment.
type State = prefix.State

// Failure is why a hub has dropped a watcher.
type Failure struct {
	Status engine.Status
	// Reply is the register's own error, if Status is OK.
	Reply []byte
	// Limit says that the watcher asked too much of the node. Otherwise its keys could not be read for all its patience.
	Limit bool
}

// Watcher is one client's interest in one key, channel or prefix, from Hub.Join to Hub.Leave. It is used once.
type Watcher struct {
	Inbox *Inbox
	// User is whose it is, as package share names users.
	User string
	// Patience is for how long the key may be unreadable before the watcher fails.
	Patience time.Duration
	// Resumes, unless zero, is the number of the last message that it has had of its channel.
	Resumes uint64
	// TakesTurns says that it waits in line for its key to be present. Its State is absent until its turn comes.
	TakesTurns bool
	// Brief says that it may soon leave, as a wait may.
	Brief bool
	// Context is the caller's own.
	Context any

	state    atomic.Pointer[State]
	place    atomic.Pointer[place]
	listener atomic.Pointer[Listener]
	failure  atomic.Pointer[Failure]
	// used is the state by which its turn came, from UseTurn until Hub.Requeue.
	used *State
	// While listed is set, the watcher is in its inbox, and next leads to the others there.
	listed atomic.Bool
	next   *Watcher

	// The hub's lock guards these.
	feed   source
	joined time.Time
	group  *group
	index  int
	// inLine is nil unless it awaits its turn.
	inLine *list.Element
}

// State returns nil at first, and then the newest state. Each was the register's own at
// some moment since Join.
func (w *Watcher) State() *State { return w.state.Load() }

// Failure returns nil for as long as the watcher is kept up to date.
func (w *Watcher) Failure() *Failure { return w.failure.Load() }

// place is where the watcher of a prefix is in its feed's view.
type place struct {
	mu *sync.RWMutex
	*prefix.Reader
}

// Ready reports whether all of a prefix has been read since JoinPrefix, or a channel since JoinChannel.
// Next and Listed must wait for that, and are for one goroutine at a time.
func (w *Watcher) Ready() bool { return w.place.Load() != nil || w.Listener() != nil }

// Listener returns nil unless the watcher is of a channel, and ready.
func (w *Watcher) Listener() *Listener { return w.listener.Load() }

// Next returns the state of a key that has changed since the watcher last had it, if there is one.
// It fails a watcher that is too far behind, which must then leave.
func (w *Watcher) Next() (prefix.Entry, bool) {
	p := w.place.Load()
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.Lost() {
		w.failure.CompareAndSwap(nil, tooSlow)
	}
	return p.Next()
}

// Inherit takes over what an earlier watcher of the prefix or channel has yet to tell: its deletions, its messages, or its failure.
// Both must be ready. It comes before the first Next, and before the earlier one leaves.
func (w *Watcher) Inherit(earlier *Watcher) {
	if failure := earlier.Failure(); failure != nil {
		w.failure.CompareAndSwap(nil, failure)
		return
	}
	if l := w.Listener(); l != nil {
		l.taken.Store(earlier.Listener().Taken())
		return
	}
	p := w.place.Load()
	p.mu.RLock()
	defer p.mu.RUnlock()
	p.Inherit(earlier.place.Load().Reader)
}

// Listed reports whether Next has been through all the keys once.
func (w *Watcher) Listed() bool { return w.place.Load().Listed() }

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

// PutBack is for a watcher whose news has not all been taken. It wakes no one.
func (in *Inbox) PutBack(w *Watcher) { in.add(w) }

// Next returns the watcher whose news came first, or nil. It may be one that has left. None is
// returned again before all that were waiting with it have been. One goroutine at a
// time may call it.
func (in *Inbox) Next() *Watcher {
	if in.taken == nil {
		for w := in.latest.Swap(nil); w != nil; {
			w.next, in.taken, w = in.taken, w, w.next
		}
	}
	w := in.taken
	if w != nil {
		in.taken, w.next = w.next, nil
		w.listed.Store(false)
	}
	return w
}

// audience is a feed's watchers, each of which passes through these groups in turn.
type audience struct {
	joining, checking, current group
	// queued is in place of current for those who take turns, so that a change need not visit them. line has those who await one.
	queued group
	line   list.List
	// payer is the user who is charged with the feed's cost.
	payer string
	cost  cost
}

func (a *audience) listeners() *audience { return a }

func (a *audience) watchers() int { return len(a.joining) + len(a.checking) + a.served() }

// served counts the watchers that have had their check.
func (a *audience) served() int { return len(a.current) + len(a.queued) }

// dismiss fails some of the watchers.
func (a *audience) dismiss(h *Hub, failure *Failure, fails func(*Watcher) bool) {
	for _, g := range [...]*group{&a.joining, &a.checking, &a.current, &a.queued} {
		for i := len(*g) - 1; i >= 0; i-- {
			if w := (*g)[i]; fails(w) {
				w.failure.Store(failure)
				h.tell(w)
				h.drop(w)
			}
		}
	}
}

func everyone(*Watcher) bool { return true }

// rightUntil returns when a copy was last known to be right, given a read of it that has failed.
func rightUntil(failed *engine.Request, began time.Time) time.Time {
	if failed.Status == engine.OK { // The owner has answered, and may have held it for long.
		return time.Now()
	}
	return began.Add(failed.Stood)
}

// impatient picks the watchers whose patience is at an end, given when their copy was last known to be right.
func impatient(since time.Time) func(*Watcher) bool {
	now := time.Now()
	return func(w *Watcher) bool { return min(now.Sub(since), now.Sub(w.joined)) >= w.Patience }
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
