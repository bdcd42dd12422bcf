//go:build linux

package drive

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/bench/work"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

// goClients carries the load through the Go client, which then does the routing, the
// ids and the retries. The loop still schedules and checks.
type goClients struct {
	clients []*client.Client
	source  *work.Source
	turn    int

	mu sync.Mutex
	// ended are the calls that the loop has yet to collect. It swaps spare in for them.
	ended, spare []*task
}

// caller is a goroutine of an application, which makes the calls of one task.
type caller struct {
	work.Caller
	next chan *client.Client

	reply resp.Value
	err   error
	at    time.Duration
}

func dialGoClients(cfg *Config, target remote.Target, count int, source *work.Source) (*goClients, error) {
	g := &goClients{clients: make([]*client.Client, count), source: source}
	config := client.Config{
		Addrs: target.Addrs, NoDiscovery: !cfg.ToOwner, NoDetours: cfg.NoDetours, TLS: target.TLS, Username: target.User, Password: target.Password,
		RetryFor: cfg.Timeout, Silence: cfg.Silence,
	}
	dials, ctx := errgroup.WithContext(context.Background())
	dials.SetLimit(maxDials)
	for i := range g.clients {
		dials.Go(func() (err error) {
			g.clients[i], err = client.Dial(ctx, config)
			return err
		})
	}
	return g, dials.Wait()
}

// call gives a task's command to the clients in turn.
func (g *goClients) call(t *task) {
	if t.caller == nil {
		t.caller = &caller{next: make(chan *client.Client, 1)}
		go g.serve(t)
	}
	g.turn = (g.turn + 1) % len(g.clients)
	t.caller.next <- g.clients[g.turn]
}

// serve lasts as long as the worker, as tasks do.
func (g *goClients) serve(t *task) {
	k := t.caller
	for c := range k.next {
		k.reply, k.err = k.Call(context.Background(), c, g.source, &t.op)
		k.at = Now()
		g.mu.Lock()
		g.ended = append(g.ended, t)
		g.mu.Unlock()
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

// collectCalls judges the calls that have ended, each as of the time at which it did.
func (l *loop) collectCalls() {
	if l.goClients == nil {
		return
	}
	for _, t := range l.goClients.collect() {
		l.now = t.caller.at
		switch err := t.caller.err; {
		case err == nil:
			l.answered(nil, t, t.caller.reply)
		case errors.Is(err, client.ErrWrongType):
			l.wrong(t, ruleNoCause, err.Error())
		default:
			t.second.countError(failClient, err.Error(), 1)
			l.fail(t)
		}
	}
	l.now = Now()
}
