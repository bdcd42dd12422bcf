// Package source reads the keys of a running Redis or Valkey, plain or cluster. It never writes there.
package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/regrid/regrid/internal/glob"
)

const (
	pageKeys = 500
	// clockTolerance is how far a copy may move an expiry.
	clockTolerance = 2 * time.Second
)

// Redis is a server, or the primaries of a cluster.
type Redis struct {
	// Keys is how many it had when it was opened.
	Keys int64
	// OtherDatabases are the numbers of those that have keys too.
	OtherDatabases []string
	nodes          []*node
	// room is for the bytes of the values that are being read or used, and mostInFlight is its size.
	room         *semaphore.Weighted
	mostInFlight int64
}

// Open finds a source's nodes. Its connections last until ctx ends.
func Open(ctx context.Context, flags *Flags) (*Redis, error) {
	u, err := flags.url()
	if err != nil {
		return nil, err
	}
	config, err := flags.tlsConfig(u.Hostname())
	if err != nil {
		return nil, err
	}
	first := newNode(ctx, net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "6379")), *u, config)
	if _, err := first.do("PING"); err != nil {
		if isUnknown(err) { // The reply quotes the arguments.
			err = errors.New("it does not know AUTH or SELECT")
		}
		return nil, fmt.Errorf("%w (check its address, whether it needs rediss://, and REGRID_FROM_PASSWORD)", first.failed(err))
	}
	if _, err := first.do("REG.FLOOR", ""); err == nil {
		return nil, first.failed(errors.New(`it is regrid, whose versions and leases need "regrid export"`))
	}
	nodes, err := primaries(first, func(host, port string) *node { // No host stands for the one that was asked.
		return newNode(ctx, net.JoinHostPort(cmp.Or(host, u.Hostname()), port), *u, config)
	})
	if err != nil {
		return nil, err
	}
	return ofNodes(nodes, cmp.Or(strings.TrimLeft(u.Path, "/0"), "0"))
}

func ofNodes(nodes []*node, database string) (*Redis, error) {
	r := &Redis{nodes: nodes}
	for _, n := range nodes {
		if err := n.info.checkReadable(); err != nil {
			return nil, n.failed(err)
		}
		for name, value := range n.info {
			var keys int64
			_, _ = fmt.Sscanf(value, "keys=%d", &keys)
			if number, ok := strings.CutPrefix(name, "db"); number == database {
				r.Keys += keys
			} else if ok && keys > 0 && !slices.Contains(r.OtherDatabases, number) {
				r.OtherDatabases = append(r.OtherDatabases, number)
			}
		}
		r.mostInFlight = min(cmp.Or(r.mostInFlight, bytesInFlight), max(n.info.room(), leastRoom))
	}
	slices.Sort(r.OtherDatabases)
	r.room = semaphore.NewWeighted(r.mostInFlight)
	return r, nil
}

// CheckClocks fails if the source's deadlines would mean other moments by another clock, which gives Unix milliseconds.
func (r *Redis) CheckClocks(ctx context.Context, other func(context.Context) (int64, error)) error {
	for _, n := range r.nodes {
		began := time.Now()
		theirs, err := unixMillis(n.do("TIME"))
		if err != nil {
			return n.failed(err)
		}
		ours, err := other(ctx)
		if err != nil {
			return err
		}
		if gap := time.UnixMilli(theirs).Sub(time.UnixMilli(ours)).Abs(); gap > clockTolerance+time.Since(began) {
			return n.failed(fmt.Errorf("its clock is %v from the cluster's, which would move every expiry; correct one of them", gap.Round(time.Second)))
		}
	}
	return nil
}

// unixMillis takes the reply to TIME.
func unixMillis(reply any, err error) (int64, error) {
	var seconds, micros int64
	err = unpack(reply, err, &seconds, &micros)
	return seconds*1000 + micros/1000, err
}

// unpack stores the first items of an array, unless there is an error already.
func unpack(reply any, err error, fields ...any) error {
	items, err := redis.Values(reply, err)
	if err == nil {
		_, err = redis.Scan(items, fields...)
	}
	return err
}

// Page is some of a node's keys.
type Page struct {
	Keys []string
	node *node
	of   *Redis
}

// Scan sends each key with the prefix that exists throughout, at least once, from several goroutines.
func (r *Redis) Scan(ctx context.Context, prefix string, send func(Page) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, n := range r.nodes {
		group.Go(func() error {
			conn := n.pool.Get() // It keeps to one, since a cursor has another meaning after a restart.
			defer conn.Close()
			for cursor := "0"; ctx.Err() == nil; {
				page := Page{node: n, of: r}
				reply, err := conn.Do("SCAN", cursor, "MATCH", glob.Escape(prefix)+"*", "COUNT", pageKeys)
				if err := unpack(reply, err, &cursor, &page.Keys); err != nil {
					return n.failed(err)
				}
				if err := n.checkSame(conn); err != nil {
					return err
				}
				if err := send(page); err != nil || cursor == "0" {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
