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
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/channel"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/topology"
	"github.com/regrid/regrid/internal/server/release"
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
	// Memory, unless nil, returns the bytes that registers take, and that the whole process does. It may wait for the engine.
	Memory func() (data, all int64)
	// Workers is the number that the Poller runs. Zero means one.
	Workers int
	// Version is the product's version, for INFO.
	Version string
	// OldestPeer, unless nil, returns the earliest release that an owner may run, or zero before the node has a map. It never blocks.
	OldestPeer func() release.Version
	// Channels, unless nil, returns the prefixes of their names. It never blocks.
	Channels func() channel.Prefixes
	// Tickets is needed for ListenDatagrams.
	Tickets TicketKeys
	// Fitness, unless nil, returns that of the node and its neighbours, by the same pointer until it changes. It never blocks.
	Fitness func() *[]engine.Fitness
	// Log may be nil.
	Log *slog.Logger

	// These are for tests.
	subscriberPatience time.Duration
	jamTime, stallTime time.Duration
	write              func(*poll.Socket, []byte) (n int, full bool, err error)
	// offer is the same for Socket.Offer, which is left out if only write is set.
	offer func(*poll.Socket, [][]byte) int
}

// DefaultMaxClients lets one node hold all of a large fleet's connections.
const DefaultMaxClients = 100_000

// ErrClosed is returned by Serve after Shutdown.
var ErrClosed = errors.New("the server is shut down")
