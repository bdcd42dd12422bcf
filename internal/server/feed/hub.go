// Package feed lets any number of a node's clients watch a register at the cost of one.
// For each watched key the node keeps a feed: a copy of the register, and one read that
// the owner holds back until the register changes. Feeds use ordinary linearizable reads,
// so the owner keeps nothing for them that a failover could lose. A prefix and a channel have feeds too.
package feed

import (
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/share"
)

// MaxKeys bounds the keys that one node's clients watch.
const MaxKeys = 1 << 16

// leaveAtOnce is how many watchers leave while others wait for the hub's lock.
const leaveAtOnce = 64

// Host is what a hub needs of its node. It is called on one goroutine at a time.
type Host interface {
	// Dispatch wakes connections that have news, and submits requests, each of which
	// comes back through Hub.Complete. It keeps neither slice.
	Dispatch(sockets []*poll.Socket, requests []*engine.Request)
}

// Stats are a hub's gauges.
type Stats struct {
	Keys, Prefixes, Watchers int
	Bytes                    int64
}

// Hub has a node's feeds. Its methods are safe for concurrent use.
type Hub struct {
	host Host

	mu       sync.Mutex
	feeds    map[feedName]*feed
	prefixes map[string]*prefixFeed
	// backlogs has the channels that hold messages.
	backlogs map[*channelCopy]bool
	watchers int
	pools    [kindsOfCost]share.Pool
	maxBytes int64
	// These wait to be dispatched.
	sockets  []*poll.Socket
	requests []*engine.Request
	changed  []*prefixFeed

	// runMu guards the rest. It is apart from mu so that Complete never waits for a fan-out.
	runMu    sync.Mutex
	finished []finisher
	// running says that run is under way, and due that it must go round again.
	running, due bool
}

// A source is the feed of a key, of a channel or of a prefix.
type source interface {
	advance()
	listeners() *audience
}

// A finisher is the Context of a source's request. It takes the outcome.
type finisher interface{ finish() }

// New returns a hub that has no room until SetLimit is called.
func New(host Host) *Hub {
	return &Hub{host: host, feeds: map[feedName]*feed{}, prefixes: map[string]*prefixFeed{}, backlogs: map[*channelCopy]bool{}}
}

// SetLimit bounds the memory of the feeds. A key whose value does not fit counts as unreadable.
func (h *Hub) SetLimit(bytes int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.maxBytes = bytes
}

// Stats returns the gauges.
func (h *Hub) Stats() Stats {
	h.mu.Lock()
	defer h.mu.Unlock()
	return Stats{Keys: len(h.feeds), Prefixes: len(h.prefixes), Watchers: h.watchers, Bytes: h.pools[ofBytes].Total()}
}

// Join starts to keep w up to date. It reports false if its user has no room for another key.
func (h *Hub) Join(key []byte, w *Watcher) bool { return h.joinFeed(key, false, w) }

// JoinChannel is Join for a channel. The watcher gets its messages from its Listener.
func (h *Hub) JoinChannel(name []byte, w *Watcher) bool { return h.joinFeed(name, true, w) }

func (h *Hub) joinFeed(key []byte, isChannel bool, w *Watcher) bool {
	h.mu.Lock()
	defer h.unlock()
	f := h.feeds[feedName{string(key), isChannel}]
	if f == nil {
		if !h.allows(w.User, costOfKey(key)) {
			return false
		}
		f = newFeed(h, feedName{string(key), isChannel})
		if h.feeds[f.name] = f; w.Brief {
			f.briefSince = time.Now()
		}
		h.charge(&f.audience, costOfKey(key), 1)
	}
	f.wanted = true
	h.join(f, &f.joining, w)
	return true
}

func (h *Hub) join(f source, joining *group, w *Watcher) {
	if a := f.listeners(); a.watchers() == 0 {
		h.setPayer(a, w.User)
	}
	w.feed, w.joined = f, time.Now()
	joining.add(w)
	h.watchers++
	f.advance()
}

// TellKeyWatchers puts each that has had its key's state in its inbox, though there is no news.
func (h *Hub) TellKeyWatchers() {
	h.mu.Lock()
	defer h.unlock()
	for name, f := range h.feeds {
		for i := 0; !name.isChannel && i < len(f.current); i++ {
			h.tell(f.current[i])
		}
	}
}

// Leave ends a watcher, which may have failed already.
func (h *Hub) Leave(w *Watcher) {
	h.mu.Lock()
	defer h.unlock()
	h.leave(w)
}

// LeaveSoon is Leave for any number of watchers. It does not wait, and keeps the slice.
func (h *Hub) LeaveSoon(watchers []*Watcher) {
	for some := range slices.Chunk(watchers, leaveAtOnce) {
		h.schedule(departure{h, some})
	}
}

// departure is a finisher that has no request.
type departure struct {
	hub      *Hub
	watchers []*Watcher
}

func (d departure) finish() {
	for _, w := range d.watchers {
		d.hub.leave(w)
	}
}

func (h *Hub) leave(w *Watcher) {
	if w.group != nil {
		h.drop(w)
		w.feed.advance()
	}
	w.feed = nil
	w.state.Store(nil) // It may stay in the inbox of a slow connection.
	w.place.Store(nil)
	w.listener.Store(nil)
}

// drop leaves the feed to end by itself, when its reads have come back.
func (h *Hub) drop(w *Watcher) {
	w.group.remove(w)
	h.watchers--
	a := w.feed.listeners()
	if a.leaveLine(w); a.payer == w.User {
		h.findPayer(a, func(string) bool { return true })
	}
	if p := w.place.Load(); p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.Close()
	}
}

func (h *Hub) remove(f *feed) {
	delete(h.feeds, f.name)
	if c, ok := f.copy.(*channelCopy); ok {
		delete(h.backlogs, c)
	}
	h.charge(&f.audience, f.cost, -1)
}

func (h *Hub) tell(w *Watcher) {
	if w.Inbox.add(w) {
		h.sockets = append(h.sockets, w.Inbox.Socket)
	}
}

// Complete takes back a request, and reports false if it is not the hub's. It may be
// called from inside Dispatch.
func (h *Hub) Complete(request *engine.Request) bool {
	r, ok := request.Context.(finisher)
	if ok {
		h.schedule(r)
	}
	return ok
}

// unlock has any new requests and news dispatched.
func (h *Hub) unlock() {
	due := len(h.requests)+len(h.sockets) > 0
	h.mu.Unlock()
	if due {
		h.schedule()
	}
}

// schedule leaves the work to a goroutine, since one change may concern every connection.
func (h *Hub) schedule(finished ...finisher) {
	h.runMu.Lock()
	defer h.runMu.Unlock()
	h.finished, h.due = append(h.finished, finished...), true
	if !h.running {
		h.running = true
		go h.run()
	}
}

// take reports false, and so ends a run, if nothing is due.
func (h *Hub) take() (finished []finisher, due bool) {
	h.runMu.Lock()
	defer h.runMu.Unlock()
	finished, h.running = h.finished, h.due
	h.finished, h.due = nil, false
	return finished, h.running
}

func (h *Hub) run() {
	for finished, due := h.take(); due; finished, due = h.take() {
		for _, r := range finished {
			h.mu.Lock()
			r.finish()
			h.mu.Unlock()
		}
		h.mu.Lock()
		for _, f := range h.changed {
			f.announce()
		}
		sockets, requests := h.sockets, h.requests
		h.sockets, h.requests, h.changed = nil, nil, nil
		h.mu.Unlock()
		h.host.Dispatch(sockets, requests)
	}
}
