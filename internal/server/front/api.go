// Package front serves clients: it turns their RESP commands into requests for
// the node, and the answers into replies, in order.
package front

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/feed"
	"github.com/regrid/regrid/internal/server/front/topology"
)

// Backend is the node behind a Server. Its methods are called from any goroutine.
type Backend interface {
	// Submit takes requests in order. It never blocks and does not keep the slice.
	// Each request comes back through Server.Complete, if need be with the status
	// Overloaded or Unavailable, and possibly before Submit returns. A step of the
	// Poller's workers follows each call.
	Submit(reqs []*engine.Request)
	// Distance is how much of a request's time is the path to a majority. It never blocks.
	Distance() time.Duration
	// Topology returns the same pointer for as long as nothing has changed. It may
	// wait for the engine, so no worker calls it.
	Topology() *topology.Topology
	// Admin runs the command REGRID verb body. An error becomes an ERR reply.
	Admin(ctx context.Context, verb string, body []byte) ([]byte, error)
}

// Config sets up a Server. The zero value serves plain text to anyone.
type Config struct {
	// TLS, if set, is demanded of every client. Give Serve a plain listener.
	TLS *tls.Config
	// Users, if nil, lets every client do everything.
	Users *acl.Directory
	// RequireIDs refuses writes that are not wrapped in ONCE.
	RequireIDs bool
	// AllowFlush enables FLUSHALL and FLUSHDB.
	AllowFlush bool
	// MaxClients bounds open connections. Zero means DefaultMaxClients.
	MaxClients int
	// MaxMemory, unless nil, returns the node's budget, for CONFIG GET.
	MaxMemory func() int64
	// Handshakes is how many TLS handshakes may compute at once. Zero means one.
	Handshakes int
	// Version is the product's version, for INFO.
	Version string
	// Log may be nil.
	Log *slog.Logger

	// subscriberPatience is for tests.
	subscriberPatience time.Duration
}

// DefaultMaxClients lets one node hold all of a large fleet's connections.
const DefaultMaxClients = 100_000

// ErrClosed is returned by Serve after Shutdown.
var ErrClosed = errors.New("the server is shut down")

// LatencyBounds are the upper bounds of the buckets of a Histogram. They double
// from 64 µs to about 2 s.
var LatencyBounds = func() (bounds [latencyBuckets]time.Duration) {
	for i := range bounds {
		bounds[i] = firstLatencyBound << i
	}
	return bounds
}()

const (
	latencyBuckets    = 16
	firstLatencyBound = 64 * time.Microsecond
)

// Histogram counts the time from reading a command to having its reply.
type Histogram struct {
	// Buckets are not cumulative. The last counts what exceeds every bound.
	Buckets [latencyBuckets + 1]uint64
	Count   uint64
	Sum     time.Duration
}

// Stats are a Server's counters and gauges.
type Stats struct {
	Clients       int
	InFlight      int   // requests that the backend holds
	BufferedBytes int64 // partial commands, requests and unsent replies
	Watched       feed.Stats

	Accepted, Rejected   uint64 // connections
	Evicted              uint64 // connections closed for holding memory, stalling, or watching a key that cannot be read
	Commands             uint64
	Messages             uint64 // sent to subscribers
	BytesRead, BytesSent uint64
	// Errors counts error replies by prefix, such as TRYAGAIN. The set of keys is
	// fixed: any other prefix counts as ERR.
	Errors map[string]uint64
	// Reads and Writes leave out REG.WAIT.
	Reads, Writes Histogram
}
