package execute

import (
	"cmp"
	"time"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file takes a change of the retry window from the cluster map into each slot's header. Owners go by the header,
// so one whose map is behind has the window of the owner before it. See journal/replicas.md.

// WindowChanges is what the cluster map knows of earlier retry windows.
type WindowChanges struct {
	Count uint32 `json:"count"`
	// Longest is that of all the windows that have been replaced.
	Longest time.Duration `json:"longest"`
}

// SetRetryWindow takes the map's.
func (x *Executor) SetRetryWindow(window time.Duration, changes WindowChanges) {
	if window == x.retryWindow && changes == x.windowChanges {
		return
	}
	x.sealAll()
	x.retryWindow, x.windowChanges = window, changes
	for _, s := range x.Node.Known() {
		x.storeWindow(x.tenure(s.ID()))
		x.TidySoon(s.ID()) // Receipts may be due sooner.
	}
}

func (x *Executor) windowOf(h *quorum.Header) time.Duration {
	return cmp.Or(time.Duration(h.Window.Length), x.retryWindow)
}

// storeWindow proposes a header with the map's window, if that is the later.
func (x *Executor) storeWindow(t *tenure) {
	l, changes := t.leader, x.windowChanges
	if !l.Serves() || l.Slot().Header().Window.Change >= changes.Count {
		return
	}
	was, env := l.Slot().Header().Window, x.env(l)
	if was.Change == 0 || was.Change+1 < changes.Count { // Owners may have gone by a window that this header does not show.
		env.Window = changes.Longest
	}
	l.Cover(quorum.Bases{Window: quorum.Window{Change: changes.Count, Length: int64(x.retryWindow), IDsUpTo: env.LatestEverRun()}})
}
