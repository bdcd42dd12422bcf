//go:build linux

package drive

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	regrid "github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/bench/work"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

// goClients carries the load through the Go client, which then does the routing, the
// ids and the retries. The loop still schedules and checks.
type goClients struct {
	clients []*regrid.Client
	source  *work.Source
	turn    int
	// gathered are the tasks of the next batch, which has batchSize at most.
	gathered  []*task
	batchSize int
	batches   sync.Pool

	mu sync.Mutex
	// ended are the calls that the loop has yet to collect. It swaps spare in for them.
	ended, spare []*task
}

// caller makes the calls of one task. Unless they go in batches, it is a goroutine of an application.
type caller struct {
	work.Caller
	next chan *regrid.Client

	reply resp.Value
	err   error
	at    time.Duration
}

func dialGoClients(cfg *Config, target remote.Target, count int, source *work.Source) (*goClients, error) {
	g := &goClients{clients: make([]*regrid.Client, count), source: source, batchSize: cfg.Batch}
	g.batches.New = func() any { return new(regrid.Batch) }
	config := regrid.Config{
		Addrs: target.Addrs, NoDiscovery: !cfg.ToOwner, NoDetours: cfg.NoDetours, TLS: target.TLS, Username: target.User, Password: target.Password,
		NoDatagrams: cfg.NoDatagrams, RetryFor: cfg.Timeout, Silence: cfg.Silence,
	}
	dials, ctx := errgroup.WithContext(context.Background())
	dials.SetLimit(maxDials)
	for i := range g.clients {
		dials.Go(func() (err error) {
			g.clients[i], err = regrid.Dial(ctx, config)
			return err
		})
	}
	return g, dials.Wait()
}

func (g *goClients) nextClient() *regrid.Client {
	g.turn = (g.turn + 1) % len(g.clients)
	return g.clients[g.turn]
}

// call gives a task's command to the clients in turn.
func (g *goClients) call(t *task) {
	if t.caller == nil {
		t.caller = new(caller)
	}
	if g.batchSize > 0 && t.op.Batchable() {
		if g.gathered = append(g.gathered, t); len(g.gathered) == g.batchSize {
			g.flush()
		}
		return
	}
	if t.caller.next == nil {
		t.caller.next = make(chan *regrid.Client, 1)
		go g.serve(t)
	}
	t.caller.next <- g.nextClient()
}

// flush starts the batch that has gathered, if any.
func (g *goClients) flush() {
	if len(g.gathered) > 0 {
		go g.runBatch(g.nextClient(), g.gathered)
		g.gathered = make([]*task, 0, len(g.gathered))
	}
}

func (g *goClients) runBatch(c *regrid.Client, tasks []*task) {
	b := g.batches.Get().(*regrid.Batch)
	defer g.batches.Put(b)
	for _, t := range tasks {
		t.caller.Enlist(b, g.source, &t.op)
	}
	replies, _ := c.Run(context.Background(), b) // Each reply has its own error.
	now := Now()
	for i, t := range tasks {
		k := t.caller
		k.reply, k.err = k.Reply(g.source, &t.op, &replies[i])
		k.at = now
	}
	g.end(tasks...)
}

func (g *goClients) end(tasks ...*task) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ended = append(g.ended, tasks...)
}

// serve lasts as long as the worker, as tasks do.
func (g *goClients) serve(t *task) {
	k := t.caller
	for c := range k.next {
		k.reply, k.err = k.Call(context.Background(), c, g.source, &t.op)
		k.at = Now()
		g.end(t)
	}
}

func (g *goClients) collect() []*task {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ended, g.spare = g.spare[:0], g.ended
	return g.spare
}

// viaGoClients is false while preloading and reading back, which are not measured.
func (l *loop) viaGoClients() bool { return l.goClients != nil && l.phase.Stage == Load }

// prefetchEnded starts to load later tasks, which other threads had last, and their parts of the ledger.
func (l *loop) prefetchEnded(tasks []*task) {
	if len(tasks) > lookAhead {
		prefetch.Value(tasks[lookAhead])
		soon := tasks[lookAhead/2]
		prefetch.Value(soon.caller)
		l.source.Prefetch(&soon.op)
	}
}

// collectCalls judges the calls that have ended, each as of the time at which it did.
func (l *loop) collectCalls() {
	if l.goClients == nil {
		return
	}
	ended := l.goClients.collect()
	for i, t := range ended {
		l.prefetchEnded(ended[i:])
		l.now = t.caller.at
		switch err := t.caller.err; {
		case err == nil:
			l.answered(nil, t, t.caller.reply)
		case errors.Is(err, regrid.ErrWrongType):
			l.wrong(t, ruleNoCause, err.Error())
		default:
			t.second.countError(failClient, err.Error(), 1)
			l.fail(t)
		}
	}
	l.now = Now()
}
