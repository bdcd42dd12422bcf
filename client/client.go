package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/courier"
	"github.com/regrid/regrid/internal/routing"
)

// Client is a connection to a cluster. It is safe for concurrent use, and works
// best when a whole process shares one.
type Client struct {
	config Config
	// life ends at Close, and with it every connection and background task.
	life context.Context
	end  context.CancelCauseFunc
	// seed makes this client's choice of nodes differ from the next one's.
	seed maphash.Seed

	cluster *clusterPin
	// welcomed is set once a node has taken the login, and denials counts the refusals since the last that has.
	welcomed atomic.Bool
	denials  atomic.Int64
	// installing is held while the routes are replaced, and guards addrs, the configured ones.
	installing sync.Mutex
	addrs      []string
	routes     atomic.Pointer[routes]
	// stale asks for an early refresh of the routes.
	stale chan struct{}
	// used is set if a call has gone over TCP since the last refresh.
	used atomic.Bool
	// rider is a question for news that awaits a call to travel with.
	rider atomic.Pointer[call]
	// changes counts the times that a node has gone down or come up.
	changes   atomic.Uint64
	strangers strangers
	bench     bench

	// courier is nil if no call may go as a datagram.
	courier *courier.Courier

	// born is the zero of the clocks of budget and of each connection's patience.
	born       time.Time
	budget     routing.Budget
	medianWait routing.Median

	calls, waits  limit
	ids           ids
	roamers       roamers
	catalogs      catalogs
	folders       folders
	subscriptions subscriptions
	errands       errands
}

// Dial connects to one of the nodes in config.Addrs and learns of the others.
// It fails if none answers. The Client then uses only that node's cluster.
// ctx bounds only the dialling.
func Dial(ctx context.Context, config Config) (*Client, error) {
	config = config.withDefaults()
	if err := config.check(); err != nil {
		return nil, fmt.Errorf("regrid: %w: %w", ErrInvalid, err)
	}
	c := newClient(config, new(clusterPin))
	if err := c.reach(ctx); err != nil {
		c.Close()
		return nil, fmt.Errorf("regrid: connect: %w", err)
	}
	if !config.NoDiscovery {
		go c.keepRoutes()
	}
	c.startCourier(ctx)
	return c, nil
}

// newClient takes a config that has been checked.
func newClient(config Config, cluster *clusterPin) *Client {
	c := &Client{config: config, addrs: joined(config.Addrs, nil), cluster: cluster, seed: maphash.MakeSeed(), born: time.Now(), stale: make(chan struct{}, 1)}
	c.life, c.end = context.WithCancelCause(context.Background())
	c.calls.most, c.waits.most = int64(config.MaxCalls), int64(config.MaxWaits)
	c.catalogs.turn = make(chan struct{}, 1)
	c.subscriptions.init()
	c.errands.init()
	c.ids.init(time.Now())
	c.courier = c.newCourier()
	c.routes.Store(&routes{})
	c.install(cmp.Or(cluster.table.Load(), &routing.Table{}))
	return c
}

// reach gets the first routes. A node that is merely slow is passed over in the
// first round, and awaited in the second. Nodes that are waiting for `regrid init`
// are no failure: calls wait for it too.
func (c *Client) reach(ctx context.Context) error {
	nodes := c.routes.Load().nodes
	failures := make([]error, len(nodes))
	for i := range 2 * len(nodes) {
		err := c.refresh(ctx, nodes[i%len(nodes)], i/len(nodes))
		if err == nil || errors.Is(err, ErrDenied) || ctx.Err() != nil {
			return err
		}
		failures[i%len(nodes)] = err
	}
	if slices.ContainsFunc(failures, isUnfounded) {
		return nil
	}
	return errors.Join(failures...)
}

func isUnfounded(greeting error) bool {
	refusal, ok := errors.AsType[ServerError](greeting)
	return ok && routing.RefusalOf(string(refusal)) == routing.Down
}

// Close ends the calls in progress and closes the connections. Leases that are
// still held signal their loss, and expire in their own time. First it gives
// calls of Acquire up to a second to leave their lines.
func (c *Client) Close() {
	c.errands.finish()
	c.end(ErrClosed)
}

// limit counts the users of something, and refuses those beyond a bound.
type limit struct {
	users atomic.Int64
	most  int64
}

func (l *limit) enter(users int) error {
	if l.users.Add(int64(users)) > l.most {
		l.leave(users)
		return fmt.Errorf("%w: this client has %d such calls in progress", ErrOverloaded, l.most)
	}
	return nil
}

func (l *limit) leave(users int) { l.users.Add(-int64(users)) }
