// Package admin is the operator's side of init, status, node removal and
// recovery. It talks to nodes on their client ports.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/control"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/release"
)

const (
	// statusTimeout is well above the time for which a node waits for the others.
	statusTimeout = 10 * time.Second
	// helloTimeout is how long one address holds up the search for a live node.
	helloTimeout = time.Second
	minPoll      = 50 * time.Millisecond
	// progressEvery bounds the rate of progress lines.
	progressEvery = time.Second
)

// Client runs the operator's commands.
type Client struct {
	Target remote.Target
	// Progress gets a line now and then during a long wait.
	Progress io.Writer

	lastLine string
	lastAt   time.Time
	// since is the newest revision of the map that a removal has seen. An older one may lack the node only because that had yet to join.
	since uint64
}

// Status asks the first node that answers and is part of a cluster. One whose map is out of date comes last, as when a finish has left it behind.
func (c *Client) Status(ctx context.Context) (*status.Status, error) {
	_, st, err := c.findPreferred(ctx, func(st *status.Status) bool {
		leftBehind := st.FromOlderRelease() && slices.ContainsFunc(st.Nodes, func(n status.Node) bool { return n.Protocol > st.Protocol })
		return !leftBehind && st.MapRevision >= c.since
	})
	return st, err
}

// findNewest settles for a node of an older release, or with a stalled disk, only if no other is among the addresses.
func (c *Client) findNewest(ctx context.Context) (addr string, st *status.Status, err error) {
	return c.findPreferred(ctx, func(st *status.Status) bool { return !st.FromOlderRelease() && !st.FromStalledDisk })
}

// greetNewest is findNewest, but asks for no status if it need not. While slots are down, that takes seconds.
func (c *Client) greetNewest(ctx context.Context) (addr string, err error) {
	addrs := c.Target.Addrs
	for i, candidate := range addrs {
		hello, err := cluster.HelloCall.Call(ctx, c.Target, candidate, helloTimeout, cluster.None{})
		if err != nil || !hello.Founded {
			continue
		}
		addr, c.Target.Addrs = candidate, slices.Concat(addrs[i:], addrs[:i])
		if hello.NewestProtocol >= release.Current {
			break
		}
	}
	if addr == "" {
		addr, _, err = c.findNewest(ctx)
	}
	return addr, err
}

// findPreferred returns the first member of a cluster that suits, or else the first member, or else any node.
// It moves a member's address to the front, so that a dead one costs its timeout only once.
func (c *Client) findPreferred(ctx context.Context, suits func(*status.Status) bool) (addr string, st *status.Status, err error) {
	addrs := c.Target.Addrs
	var failures []error
	for i, candidate := range addrs {
		answer, err := c.statusOf(ctx, candidate)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		found := answer.Cluster != "" && suits(answer)
		if !found && st != nil && st.Cluster != "" {
			continue
		}
		if addr, st = candidate, answer; st.Cluster != "" {
			c.Target.Addrs = slices.Concat(addrs[i:], addrs[:i])
		}
		if found {
			break
		}
	}
	switch {
	case st != nil:
		return addr, st, nil
	case slices.ContainsFunc(failures, control.Refused):
		return "", nil, summarise(failures)
	}
	return "", nil, fmt.Errorf("no node answers: %w", summarise(failures))
}

func (c *Client) statusOf(ctx context.Context, addr string) (*status.Status, error) {
	if len(c.Target.Addrs) > 1 {
		pingCtx, cancel := context.WithTimeout(ctx, helloTimeout)
		defer cancel()
		if _, err := c.Target.Do(pingCtx, addr, "PING"); err != nil {
			return nil, err
		}
	}
	st, err := cluster.StatusCall.Call(ctx, c.Target, addr, statusTimeout, cluster.None{})
	if err == nil && st == nil {
		err = fmt.Errorf("%s: an empty status", addr)
	}
	return st, err
}

// Await polls the status until done is content. If ctx ends first, it returns
// the last status that it saw, if any, with an error.
func (c *Client) Await(ctx context.Context, done func(*status.Status) bool) (*status.Status, error) {
	var last *status.Status
	var lastErr error
	for began := time.Now(); ; {
		start := time.Now()
		st, err := c.Status(ctx)
		switch {
		case err == nil && done(st):
			return st, nil
		case control.Refused(err):
			return nil, err
		case err == nil || ctx.Err() == nil:
			last, lastErr = st, err
		}
		select {
		case <-ctx.Done():
			return last, errors.Join(lastErr, ctx.Err())
		case <-time.After(pollPause(time.Since(start), time.Since(began))):
		}
	}
}

// pollPause grows with the cluster and with the wait so far. Each status has every
// node look at all its slots, which clients feel if it is asked for all the time.
func pollPause(took, waited time.Duration) time.Duration {
	return min(max(minPoll, took, waited/4), progressEvery)
}

// say prints a line of progress, unless it is no news or follows another closely.
func (c *Client) say(format string, args ...any) {
	line := fmt.Sprintf(format, args...)
	if line != c.lastLine && time.Since(c.lastAt) >= progressEvery {
		c.lastLine, c.lastAt = line, time.Now()
		fmt.Fprintln(c.Progress, line)
	}
}

// summarise keeps a thousand errors that are alike from filling the screen.
func summarise(errs []error) error {
	const shown = 5
	if len(errs) > shown {
		errs = append(errs[:shown:shown], fmt.Errorf("and %d more", len(errs)-shown))
	}
	return errors.Join(errs...)
}
