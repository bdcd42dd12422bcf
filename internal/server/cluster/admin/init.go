package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/control"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

// DefaultRetryWindow is how long a cluster keeps receipts unless told otherwise.
const DefaultRetryWindow = 2 * time.Minute

const (
	// maxInitCalls bounds the nodes that init talks to at once.
	maxInitCalls = 128
	// startGrace is how long init waits for a node that is still starting, or busy.
	startGrace = 5 * time.Second
)

// InitOptions are a new cluster's settings. Zero values ask for the defaults.
type InitOptions struct {
	Replicas    int
	RetryWindow time.Duration
}

// founder is a node that was named to init.
type founder struct {
	addr string
	cluster.Hello
}

// Init founds a cluster from the target's nodes, or finishes founding the one
// that they have been claimed for, and returns when every slot serves.
//
// Every node is claimed, durably, before any is told to write its slots. A claim
// is for good, so no node can be in two clusters however inits race.
func (c *Client) Init(ctx context.Context, options InitOptions) (*status.Status, error) {
	founders, err := c.greet(ctx)
	if err != nil {
		return nil, err
	}
	first, err := c.firstMap(ctx, founders, options)
	if err == nil && first != nil {
		err = c.found(ctx, first, founders)
	}
	if err != nil {
		return nil, err
	}
	st, err := c.Await(ctx, func(st *status.Status) bool {
		c.say("%d of %d slots serve", st.Slots.Serving, st.Slots.Total)
		return st.Slots.Serving == engine.Slots
	})
	if err != nil {
		return st, fmt.Errorf("not every slot serves yet; see 'regrid status': %w", err)
	}
	c.warn(st, founders, options)
	return st, options.agree(st)
}

// warn points out what is allowed, but is seldom what was meant.
func (c *Client) warn(st *status.Status, founders []*founder, options InitOptions) {
	if st.Replicas == 1 && options.Replicas == 0 {
		fmt.Fprintln(c.Progress, "warning: each slot has one copy, however many nodes join later. More copies take a new cluster, founded from three or more nodes.")
	}
	for _, f := range founders {
		if !slices.ContainsFunc(st.Nodes, func(n status.Node) bool { return n.ID == clustermap.FormatID(f.Node.ID) }) {
			fmt.Fprintf(c.Progress, "warning: %s is not in the cluster, which was founded without it. It joins through its --join.\n", f.addr)
		}
	}
}

// agree refuses to let init seem to have changed a cluster that existed.
func (o InitOptions) agree(st *status.Status) error {
	if o.Replicas != 0 && o.Replicas != st.Replicas || o.RetryWindow != 0 && o.RetryWindow.String() != st.RetryWindow {
		return fmt.Errorf("the cluster was founded earlier, with --replicas %d and --retry-window %s, which only 'regrid configure' changes", st.Replicas, st.RetryWindow)
	}
	return nil
}

// AwaitFounders returns when every node has answered, one has refused, or the time is up. Init then says what is wrong.
func (c *Client) AwaitFounders(ctx context.Context, limit time.Duration) {
	for giveUp := time.Now().Add(limit); time.Now().Before(giveUp) && ctx.Err() == nil; {
		_, err := c.greet(ctx)
		if err == nil || control.Refused(err) {
			return
		}
		c.say("waiting, since %v", err)
	}
}

// greet returns the named nodes in the order of their ids.
func (c *Client) greet(ctx context.Context) ([]*founder, error) {
	var founders []*founder
	for _, addr := range slices.Compact(slices.Sorted(slices.Values(c.Target.Addrs))) {
		founders = append(founders, &founder{addr: addr})
	}
	err := forEach(ctx, founders, func(f *founder) (err error) {
		f.Hello, err = cluster.HelloCall.Call(ctx, c.Target, f.addr, statusTimeout, cluster.None{})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("init needs an answer from every node: %w", err)
	}
	slices.SortFunc(founders, func(a, b *founder) int { return cmp.Compare(a.Node.ID, b.Node.ID) })
	return founders, nil
}

// firstMap returns the map to found, or nil if that has all been done.
func (c *Client) firstMap(ctx context.Context, founders []*founder, options InitOptions) (*clustermap.Map, error) {
	taken := slices.DeleteFunc(slices.Clone(founders), func(f *founder) bool { return f.Cluster == 0 })
	if len(taken) == 0 {
		nodes := make([]clustermap.Node, len(founders))
		for i, f := range founders {
			if f.NewestProtocol < release.Current {
				return nil, fmt.Errorf("%s runs an older release than this command: upgrade it, or found the cluster with its own binary", f.addr)
			}
			nodes[i] = f.Node
		}
		return clustermap.Found(nodes, cmp.Or(options.Replicas, defaultReplicas(len(nodes))), cmp.Or(options.RetryWindow, DefaultRetryWindow))
	}
	for _, f := range taken {
		if f.Cluster != taken[0].Cluster {
			return nil, fmt.Errorf("%s and %s belong to different clusters: empty the directories of the one that you do not want", taken[0].addr, f.addr)
		}
	}
	if i := slices.IndexFunc(taken, func(f *founder) bool { return f.Claimed }); i >= 0 {
		return cluster.ClaimedCall.Call(ctx, c.Target, taken[i].addr, statusTimeout, cluster.None{})
	}
	if !slices.ContainsFunc(taken, func(f *founder) bool { return f.Founded }) {
		return nil, fmt.Errorf("an earlier init claimed %s, whose data file has since been copied or changed: name a node of that cluster too, or if it never served, empty the directory", taken[0].addr)
	}
	return nil, nil
}

func defaultReplicas(nodes int) int {
	switch {
	case nodes >= 5:
		return 5
	case nodes >= 3:
		return 3
	}
	return 1
}

func (c *Client) found(ctx context.Context, first *clustermap.Map, named []*founder) error {
	founders := slices.DeleteFunc(slices.Clone(named), func(f *founder) bool {
		_, ok := first.Node(f.Node.ID)
		return !ok // it will join in the ordinary way
	})
	if !slices.ContainsFunc(named, func(f *founder) bool { return f.Founded }) {
		if err := c.claim(ctx, first, founders); err != nil {
			return err
		}
	}
	c.say("founding a cluster of %d nodes with %d replicas", len(first.Nodes), first.Replicas)
	err := forEach(ctx, founders, func(f *founder) error {
		_, err := cluster.FoundCall.Call(ctx, c.Target, f.addr, cluster.AdminTimeout, first.Cluster)
		return err
	})
	if err != nil {
		return fmt.Errorf("init was cut short; run it again: %w", err)
	}
	return nil
}

// claim takes the node with the lowest id alone, so that of two inits that race
// for the same nodes the loser has claimed none.
func (c *Client) claim(ctx context.Context, first *clustermap.Map, founders []*founder) error {
	for _, n := range first.Nodes {
		if !slices.ContainsFunc(founders, func(f *founder) bool { return f.Node.ID == n.ID }) {
			return fmt.Errorf("an earlier init claimed these nodes together with %s (%s): name it too, or if their cluster never served, empty the directories", n.Name, n.ClientAddr)
		}
	}
	claim := func(f *founder) error {
		_, err := cluster.ClaimCall.Call(ctx, c.Target, f.addr, cluster.AdminTimeout, first)
		return err
	}
	err := forEach(ctx, founders[:1], claim)
	if err == nil {
		err = forEach(ctx, founders[1:], claim)
	}
	if err != nil {
		return fmt.Errorf("not every node could be claimed, so nothing was founded: %w", err)
	}
	return nil
}

// forEach calls f for all founders, several at a time, and reports the failures.
// Every step of init may be repeated, so one that gets no answer is.
func forEach(ctx context.Context, founders []*founder, f func(*founder) error) error {
	giveUp := time.Now().Add(startGrace)
	errs := make([]error, len(founders))
	var calls errgroup.Group
	calls.SetLimit(maxInitCalls)
	for i, founder := range founders {
		calls.Go(func() error {
			for tries := 1; ; tries++ {
				err := f(founder)
				errs[i] = err
				if err == nil || control.Refused(err) || ctx.Err() != nil || tries > 1 && time.Now().After(giveUp) {
					return err
				}
				time.Sleep(minPoll)
			}
		})
	}
	if calls.Wait() == nil {
		return nil
	}
	return summarise(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))
}
