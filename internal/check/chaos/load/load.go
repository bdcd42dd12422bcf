// Package load plays the clients of a fault run. It sends an uneven mix of
// commands through all nodes, records each with its reply, and has the record
// checked as it goes.
//
// Most callers speak RESP themselves, over TCP or in datagrams, because they must see
// every attempt, and must misbehave in ways that a client never would. A few use the Go client.
package load

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/wait"
)

// Config describes a load.
type Config struct {
	Target remote.Target
	Seed   uint64
	// Callers is the number of clients that each run one visit at a time.
	Callers int
	// Rate is the commands a second to aim for. Zero is as many as possible.
	Rate int
	// Cold is the number of registers that are written once and left alone.
	Cold int
	// RetryWindow is the cluster's.
	RetryWindow time.Duration
	// WrongClocks says that nodes' wall clocks may be wrong, which permits
	// refusals of good ids.
	WrongClocks bool
	// OneRelease says that no node runs an earlier release, with its bugs. It adds the callers that bind keys, follow them, have limited rights, keep budgets, or send datagrams.
	OneRelease bool
	// TeamPassword is set if the cluster has the TeamUsers.
	TeamPassword string
	// Export writes a backup of the cluster.
	Export func(context.Context, remote.Target, io.Writer) error
	// EvidenceDir receives the history of each register that breaks a promise.
	EvidenceDir string
	// Troubles, unless nil, receives a sample of the errors and long waits. It must
	// be safe for concurrent use.
	Troubles io.Writer
}

// For this many callers there is one more, beyond Callers and Rate, that sends
// scripts, transactions and Redis's spellings.
const dialectShare = 16

// Load is a set of clients and the record of what they saw.
type Load struct {
	*Tally
	// Full covers the times at which a write may get OOM.
	Full Spell

	config Config
	start  time.Time
	// prefix keeps this run's keys and lanes apart from any other's.
	prefix string
	// agentSocket is empty if there is no agent.
	agentSocket string
	// channels is their prefix, or empty if the cluster has none.
	channels string
	classes  []*class
	archive  archive
	// missedAfter is that constant, but for tests of a node that is known to miss a state.
	missedAfter int

	endpoints             atomic.Pointer[[]*Endpoint]
	nextID, nextKey       atomic.Uint64
	nextConn, nextAddress atomic.Uint32
}

// New returns a load on the target's addresses that sends nothing yet.
func New(config Config) *Load {
	l := &Load{config: config, start: time.Now(), Tally: newTally(config), missedAfter: missedAfter}
	l.prefix = fmt.Sprintf("chaos-%x", l.start.UnixMicro())
	l.endpoints.Store(new([]*Endpoint))
	for _, addr := range config.Target.Addrs {
		l.Add(addr, addr)
	}
	l.classes = l.newClasses()
	return l
}

// Now is the time on the clock of the record.
func (l *Load) Now() time.Duration { return time.Since(l.start) }

// Prefix starts most of the keys.
func (l *Load) Prefix() string { return l.prefix }

// Add makes the clients use one more node. Nodes are numbered from 1, in the
// order in which they are added. Datagrams and Go clients go to the advertised address.
func (l *Load) Add(addr, advertised string) *Endpoint {
	e := &Endpoint{load: l, addr: addr, advertised: advertised, number: uint16(l.nextAddress.Add(1))}
	l.editEndpoints(func(all []*Endpoint) []*Endpoint { return append(all, e) })
	return e
}

// UseAgent comes before Run. It adds callers that go through the agent at that Unix socket.
func (l *Load) UseAgent(socket string) { l.agentSocket = socket }

// UseChannels comes before Run. It adds callers that publish and subscribe, and returns the prefix that the cluster must be given.
func (l *Load) UseChannels() (prefix string) {
	l.channels = l.prefix + ":channel:"
	return l.channels
}

// Find returns the node with that address, or nil.
func (l *Load) Find(addr string) *Endpoint {
	for _, e := range *l.endpoints.Load() {
		if e.addr == addr {
			return e
		}
	}
	return nil
}

// Remove makes the clients leave a node.
func (l *Load) Remove(e *Endpoint) {
	l.editEndpoints(func(all []*Endpoint) []*Endpoint {
		return slices.DeleteFunc(all, func(other *Endpoint) bool { return other == e })
	})
	e.removed.Store(true)
}

func (l *Load) editEndpoints(edit func([]*Endpoint) []*Endpoint) {
	for {
		old := l.endpoints.Load()
		edited := edit(slices.Clone(*old))
		if l.endpoints.CompareAndSwap(old, &edited) {
			return
		}
	}
}

// Close ends all connections.
func (l *Load) Close() {
	for _, e := range *l.endpoints.Load() {
		l.Remove(e)
	}
}

// Preload writes the first half of the cold registers. Run writes the rest
// among its other traffic.
func (l *Load) Preload(ctx context.Context) {
	l.each(ctx, "p", l.config.Callers, func(c *caller) bool { return c.writeCold(l.config.Cold / 2) })
}

// Run sends traffic until stop ends. A caller then finishes its visit, retries
// included, unless ctx ends too.
func (l *Load) Run(ctx, stop context.Context) {
	repeat := func(visit func(*caller)) func(*caller) bool {
		return func(c *caller) bool {
			visit(c)
			c.pace(stop)
			return stop.Err() == nil
		}
	}
	var others sync.WaitGroup
	others.Go(func() { l.each(ctx, "d", max(l.config.Callers/dialectShare, 8), repeat((*caller).visitInDialect)) })
	for i, s := range []*surveyor{{name: "SCAN", list: (*caller).scan, done: &l.scans}, {name: "export", list: (*caller).export, done: &l.exports}} {
		s.caller = l.newCaller(ctx, "s", i)
		others.Go(func() { s.run(stop) })
	}
	for i := range sweepers {
		others.Go(func() { l.newCaller(ctx, "m", i).sweep(stop) })
	}
	for i := range tellers {
		others.Go(func() { l.newCaller(ctx, "t", i).tell(stop, i%banks) })
	}
	for i := range collectors {
		others.Go(func() { l.newCaller(ctx, "c", i).collect(stop, collectionKinds[i%len(collectionKinds)]) })
	}
	for i := range ushers {
		others.Go(func() { l.newCaller(ctx, "u", i).usher(stop) })
	}
	if l.config.OneRelease {
		for i := range tenants {
			others.Go(func() { l.newCaller(ctx, "l", i).rent(stop) })
		}
		for i := range followers {
			others.Go(func() { l.newCaller(ctx, "o", i).follow(stop, i) })
		}
		for i := range senders {
			others.Go(func() { l.newCaller(ctx, "g", i).sendDatagrams(stop) })
		}
		for i := range programs {
			others.Go(func() { l.newCaller(ctx, "k", i).useClient(stop) })
		}
		for i := range treasurers {
			others.Go(func() { l.newCaller(ctx, "y", i).keepBudgets(stop) })
		}
		if l.config.TeamPassword != "" {
			others.Go(func() { l.newCaller(ctx, "a", 0).trespass(stop) })
		}
	}
	for i := 0; l.agentSocket != "" && i < guests; i++ {
		others.Go(func() { l.newCaller(ctx, "e", i).useAgent(stop) })
	}
	for i := 0; l.channels != "" && i < announcers; i++ {
		others.Go(func() { l.newCaller(ctx, "n", i).announce(stop, i) })
	}
	for i := 0; l.config.OneRelease && i < dispatchers; i++ {
		others.Go(func() { l.newCaller(ctx, "q", i).dispatch(stop) })
	}
	l.each(ctx, "r", l.config.Callers, repeat((*caller).visit))
	others.Wait()
}

// ReadBack reads every register that was ever used, and checks the rest of the
// record. Call it when Run has returned and the cluster is whole.
func (l *Load) ReadBack(ctx context.Context) {
	// By now every expiry is due, even a lease that a restart began anew.
	wait.For(ctx, longestTTL+expiryGrace)
	all := l.archive.takeAll()
	for _, class := range l.classes {
		all = append(all, class.registers...)
	}
	var next atomic.Int64
	l.each(ctx, "b", l.config.Callers, func(c *caller) bool {
		i := int(next.Add(1)) - 1
		if i < len(all) && c.conclude(all[i]) {
			l.readBack(all[i])
		}
		return i < len(all)
	})
}

// each runs that many callers, each until step returns false.
func (l *Load) each(ctx context.Context, stage string, count int, step func(*caller) bool) {
	var callers sync.WaitGroup
	for i := range count {
		c := l.newCaller(ctx, stage, i)
		callers.Go(func() {
			defer c.own.close()
			for ctx.Err() == nil && step(c) {
			}
		})
	}
	callers.Wait()
}
