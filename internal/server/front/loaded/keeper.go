package loaded

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/script"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// maxBatch scripts fit in one operation, and maxWaiting in the register. Beyond that the oldest that waits is given up.
	maxBatch, maxWaiting = 64, maxBytes / leastBytes
	retryPause           = time.Second
)

// Keeper stores the scripts that are loaded at one node. Those that it cannot store, as in an outage, wait for a later try.
// It is safe for concurrent use.
type Keeper struct {
	Register
	// Life ends its tries.
	Life context.Context

	mu      sync.Mutex
	waiting []*load
	// storing is set while a goroutine stores them, and failing while that waits for its next try. early says that the last came before Ready.
	storing, failing, early bool
}

type load struct {
	entry
	source []byte
	// tried is closed after the first try.
	tried context.Context
	end   context.CancelFunc
	// taken is set while a try has it.
	taken bool
}

// Keep returns what ends once the script is stored, or that has failed for now. Only a try that begins from now on
// counts, since another node may have flushed it.
func (k *Keeper) Keep(user string, source []byte) (tried context.Context) {
	e := entry{op.UserNamed(user), script.DigestOf(source), len(source)}
	k.mu.Lock()
	defer k.mu.Unlock()
	hopeless := k.failing && (!k.early || !k.Ready())
	if at := slices.IndexFunc(k.waiting, func(l *load) bool { return l.entry == e && !l.taken }); at >= 0 {
		if l := k.waiting[at]; l.tried.Err() == nil || hopeless {
			return l.tried
		}
		k.forget(k.waiting[at].is)
	}
	l := &load{entry: e, source: source}
	if l.tried, l.end = context.WithCancel(k.Life); hopeless {
		l.end()
	}
	if k.waiting = append(k.waiting, l); len(k.waiting) > maxWaiting {
		k.forget(k.waiting[0].is)
	}
	if !k.storing {
		k.storing = true
		go k.store()
	}
	return l.tried
}

func (l *load) is(other *load) bool { return l == other }

// forget needs the lock.
func (k *Keeper) forget(which func(*load) bool) {
	k.waiting = slices.DeleteFunc(k.waiting, func(l *load) bool {
		if which(l) {
			l.end()
		}
		return which(l)
	})
}

// store takes many loads at a time, so that a node has one try under way, and nodes seldom spoil each other's.
func (k *Keeper) store() {
	for batch := k.next(); len(batch) > 0; batch = k.next() {
		entries, sources := make([]entry, len(batch)), map[script.Digest][]byte{}
		for i, l := range batch {
			entries[i], sources[l.digest] = l.entry, l.source
		}
		ready := k.Ready()
		stored := ready && k.edit(k.Life, sources, func(x index) index { return x.with(entries) }) == nil
		if k.endTry(batch, ready, stored); !stored {
			wait.For(k.Life, retryPause)
		}
	}
}

func (k *Keeper) next() []*load {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.storing, k.failing = len(k.waiting) > 0 && k.Life.Err() == nil, false; !k.storing {
		return nil
	}
	batch := slices.Clone(k.waiting[:min(len(k.waiting), maxBatch)])
	for _, l := range batch {
		l.taken = true
	}
	return batch
}

func (k *Keeper) endTry(batch []*load, ready, stored bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.failing, k.early = !stored, !ready; stored {
		k.forget(func(l *load) bool { return slices.Contains(batch, l) })
		return
	}
	kept := map[entry]bool{}
	k.waiting = slices.DeleteFunc(k.waiting, func(l *load) bool {
		l.end()
		twice := kept[l.entry]
		kept[l.entry], l.taken = true, false
		return twice
	})
}

// Flush forgets the scripts that only one user has loaded, or those of all users.
func (k *Keeper) Flush(ctx context.Context, user string, ofAll bool) error {
	goes := func(e entry) bool { return ofAll || e.user == op.UserNamed(user) }
	k.mu.Lock()
	k.forget(func(l *load) bool { return goes(l.entry) })
	k.mu.Unlock()
	if !k.Ready() {
		return nil
	}
	return k.edit(ctx, nil, func(x index) index { return slices.DeleteFunc(slices.Clone(x), goes) })
}
