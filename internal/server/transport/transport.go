// Package transport keeps one TCP link to each peer that the protocol core wants
// to talk to, and shares the peer port with the cluster's control traffic.
//
// A link is one ordered, reliable connection to one run of a peer. Whenever a
// frame may have been lost the link ends: the Handler sees Down before the
// next Up, and no frame of the old link after it.
//
// The core has a Port, which one goroutine uses at a time. Everything else is
// safe for concurrent use.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/link/lane"
	"github.com/regrid/regrid/internal/server/generation"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/scratch"
	"github.com/regrid/regrid/internal/spin"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// tick is the step in which silence is counted. Counting steps, not reading a
	// clock, keeps a process that was itself paused from blaming its peers.
	tick = 250 * time.Millisecond
	// idleTicks end a link on which nothing awaits an answer. To dial anew would cost a rare forward a handshake.
	idleTicks = int(10 * time.Minute / tick)
	// silentTicks end any other. It exceeds any request's deadline, and is short
	// enough that a healed partition never waits out a long TCP backoff.
	silentTicks = 8
	// heardTicks is how long a silent link keeps another run of its peer out.
	heardTicks = 3
)

var (
	errSilent     = errors.New("nothing heard")
	errReplaced   = errors.New("the peer connected again")
	errShutOut    = errors.New("the peer is lost, or may run an older release")
	errStandingBy = errors.New("another process may have this node's place")
)

// Directory is what the transport needs to know of the cluster.
type Directory interface {
	// ClusterID is zero while this node has no place in a cluster, and so no links.
	ClusterID() uint64
	// Version must be the same at both ends of a new link. A link may outlast a change of it.
	Version() release.Version
	PeerAddr(engine.NodeID) (string, bool)
	// MayLink reports whether a link that is made at some version may begin, or last.
	MayLink(engine.NodeID, release.Version) bool
}

// Config describes this end of all links.
type Config struct {
	ID               engine.NodeID
	Incarnation, Run uint64
	Directory        Directory
	// TLS is called for each connection, dialled or accepted. Nil means plain TCP.
	TLS func() *tls.Config
	// Guard is asked before any bytes leave for a peer.
	Guard *generation.Guard
	// Poller serves the links, and is woken when Take has something new.
	Poller *poll.Poller
	Log    *slog.Logger
}

// Stats count traffic on links, without the overhead of TLS and TCP.
type Stats struct {
	SentBytes, ReceivedBytes, SentFrames, Resets uint64
	Links                                        int
}

// Transport is a node's end of its links.
type Transport struct {
	config         Config
	listener       net.Listener
	control        *controlListener
	names          *resolver
	ctx            context.Context
	cancel         context.CancelFunc
	workers        sync.WaitGroup
	longHandshakes *semaphore.Weighted

	sentBytes, receivedBytes, sentFrames, resets atomic.Uint64
	backlogLimit                                 atomic.Int64

	// mu orders changes of links with the events that report them.
	mu    spin.Mutex
	links map[engine.NodeID]*link
	dials map[engine.NodeID]*dial
	port  Port
}

// New makes a transport that owns listener. It accepts nothing until Start.
func New(config Config, listener net.Listener) *Transport {
	ctx, cancel := context.WithCancel(context.Background())
	t := &Transport{
		config:         config,
		listener:       listener,
		control:        newControlListener(ctx, listener.Addr()),
		names:          &resolver{ctx: ctx, lookup: net.DefaultResolver.LookupNetIP},
		ctx:            ctx,
		cancel:         cancel,
		longHandshakes: semaphore.NewWeighted(maxLongHandshakes),
		links:          map[engine.NodeID]*link{},
		dials:          map[engine.NodeID]*dial{},
	}
	t.LimitBacklogs(lane.MostBacklog)
	t.port.transport, t.port.announced = t, map[engine.NodeID]*link{}
	return t
}

// LimitBacklogs bounds what waits for each peer to so many bytes, if that is less than usual.
func (t *Transport) LimitBacklogs(bytes int64) { t.backlogLimit.Store(min(bytes, lane.MostBacklog)) }

// Start begins to accept connections.
func (t *Transport) Start() {
	t.workers.Go(t.acceptAll)
	t.workers.Go(t.watchSilence)
}

// Close ends all links and waits for the transport's goroutines. The Poller's workers
// must have stopped.
func (t *Transport) Close() {
	t.listener.Close()
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	t.workers.Wait()
	for _, l := range t.links {
		l.socket.Do(l.socket.Abort)
	}
}

// Stats returns the counters.
func (t *Transport) Stats() Stats {
	t.mu.Lock()
	defer t.mu.Unlock()
	return Stats{
		SentBytes:     t.sentBytes.Load(),
		ReceivedBytes: t.receivedBytes.Load(),
		SentFrames:    t.sentFrames.Load(),
		Resets:        t.resets.Load(),
		Links:         len(t.links),
	}
}

// install makes l the link to its peer, and hands it to the driver. The caller holds mu.
func (t *Transport) install(l *link) {
	if old := t.links[l.peer.id]; old != nil {
		t.remove(old, errReplaced)
	}
	t.links[l.peer.id] = l
	t.report(linkUp, l)
	if err := t.config.Poller.AddUrgent(l.socket, l); err != nil {
		t.remove(l, err)
	}
	t.review() // The Directory may have changed during the handshake.
}

// Review ends the links that the Directory no longer allows. Nothing is sent on them once it has returned.
func (t *Transport) Review() {
	t.mu.Lock()
	ended := t.review()
	t.mu.Unlock()
	for _, l := range ended {
		l.socket.Do(l.socket.Abort)
	}
}

func (t *Transport) review() (ended []*link) {
	for id, l := range t.links {
		if !t.config.Directory.MayLink(id, l.peer.version) {
			t.remove(l, errShutOut)
			ended = append(ended, l)
		}
	}
	return ended
}

// received queues frames for the port, unless their link has ended.
func (t *Transport) received(l *link, frames scratch.Buffer) {
	r := spareReads.Get().(*read)
	r.link, r.frames = l, frames
	r.Keep()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.links[l.peer.id] == l {
		t.port.tell(event{linkData, l, r})
	}
}

func (t *Transport) end(l *link, cause error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.remove(l, cause)
}

// remove reports the end of l, once. The caller holds mu.
func (t *Transport) remove(l *link, cause error) {
	if t.links[l.peer.id] == l {
		l.cause = cause
		delete(t.links, l.peer.id)
		t.resets.Add(1)
		t.report(linkDown, l)
		t.workers.Go(func() { t.closeLink(l, cause) })
	}
}

// closeLink has a goroutine of its own, since the socket's lock and the log can block.
func (t *Transport) closeLink(l *link, cause error) {
	l.socket.Do(l.socket.Abort)
	// Silence is how every on-demand link ends, so it is no news.
	level := slog.LevelInfo
	if errors.Is(cause, errSilent) {
		level = slog.LevelDebug
	}
	t.config.Log.Log(t.ctx, level, "peer link ended", "peer", hexID(l.peer.id), "addr", l.addr.String(), "cause", cause)
}

func (t *Transport) report(kind eventKind, l *link) {
	t.port.tell(event{kind: kind, link: l})
	t.config.Poller.Wake()
}

func (t *Transport) watchSilence() {
	for wait.Beat(t.ctx, tick) {
		t.countSilence()
	}
}

func (t *Transport) countSilence() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.links {
		if l.silence.tick() {
			t.remove(l, errSilent)
		} else if t.config.Directory.ClusterID() == 0 {
			t.remove(l, errStandingBy)
		}
	}
}
