package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/routing"
)

// This file finds the keys of the commands that the caller spells out, as the nodes describe them.

// freshCatalog is for how long a name that the nodes lack is not asked for again.
const freshCatalog = time.Second

type catalogs struct {
	latest atomic.Pointer[catalog]
	// partings counts the greeted connections that have ended. After each, a node may be of another release.
	partings atomic.Uint64
	// turn has room for the one caller that asks.
	turn chan struct{}
}

type catalog struct {
	routing.Catalog
	partings uint64
	learned  time.Time
}

// extent says what is known of a call's keys.
type extent uint8

const (
	someKeys extent = iota
	noKeys
	unknownKeys
)

// unknownKey stands in an Error for a key that is not known. Resolve refuses it.
const unknownKey = "\x00(the nodes have not told the key)"

// spelled starts a call whose keys are unknown until findKeys.
func spelled(f form, words []string) *call {
	c := newCall(f, words[min(1, len(words)-1)]).all(words) // which only picks a node, and any node forwards
	c.spelling, c.extent, c.key = words, unknownKeys, unknownKey
	return c
}

// findKeys gives the spelled calls among items their keys. The time that it takes counts toward RetryFor.
func (c *Client) findKeys(ctx context.Context, items ...item) (waited time.Duration, err error) {
	if !slices.ContainsFunc(items, func(it item) bool { return it.call.spelling != nil }) {
		return 0, nil
	}
	began := time.Now()
	commands, err := c.catalogFor(ctx, c.config.RetryFor, func(commands routing.Catalog) bool {
		return slices.ContainsFunc(items, func(it item) bool { return it.call.spelling != nil && !commands.Has(it.call.spelling[0]) })
	})
	if err != nil {
		return 0, err
	}
	for _, it := range items {
		if it.call.spelling != nil {
			it.call.takeKeys(commands.KeysOf(it.call.spelling))
		}
	}
	return time.Since(began), nil
}

func (c *call) takeKeys(keys routing.Keys, known bool) {
	switch c.written = keys.Written; {
	case !known:
		c.keywise = c.form == once
	case len(keys.All) == 0:
		c.extent, c.key = noKeys, ""
	default:
		c.extent, c.key, c.others, c.slot = someKeys, keys.All[0], keys.All[1:], keyslot.Of([]byte(keys.All[0]))
		c.keywise = c.form == once && keys.Splits && slices.ContainsFunc(c.others, c.liesElsewhere)
	}
}

// catalogFor asks the nodes, for that long, if its caller may need a newer one.
func (c *Client) catalogFor(ctx context.Context, retryFor time.Duration, lacks func(routing.Catalog) bool) (routing.Catalog, error) {
	all := &c.catalogs
	if commands := all.current(lacks); commands != nil {
		return commands, nil
	}
	began := time.Now()
	if err := c.admit(ctx, 1); err != nil {
		return nil, err
	}
	defer c.calls.leave(1)
	select {
	case all.turn <- struct{}{}:
		defer func() { <-all.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(max(retryFor, c.config.Silence)):
		return nil, fmt.Errorf("%w: no node has described its commands", ErrUnavailable)
	}
	if commands := all.current(lacks); commands != nil {
		return commands, nil
	}
	partings := all.partings.Load()
	commands, err := c.askCatalog(ctx, c.config.RetryFor-retryFor+time.Since(began))
	if err != nil {
		return nil, err
	}
	all.latest.Store(&catalog{commands, partings, time.Now()})
	return commands, nil
}

// askCatalog is for a caller that has been admitted.
func (c *Client) askCatalog(ctx context.Context, waited time.Duration) (commands routing.Catalog, err error) {
	ask := newCall(plain, "").word("COMMAND")
	defer ask.free()
	ask.waited = waited
	op := c.newOperation(ask, time.Since(c.born))
	err = op.complete(ctx, func() (ok bool) {
		commands, ok = routing.ParseCatalog(ask.reply)
		return ok
	})
	return commands, causeOf(err)
}

// current returns nil if the nodes must be asked.
func (all *catalogs) current(lacks func(routing.Catalog) bool) routing.Catalog {
	latest := all.latest.Load()
	if latest == nil || latest.partings != all.partings.Load() {
		return nil
	}
	if lacks(latest.Catalog) && time.Since(latest.learned) > freshCatalog {
		return nil
	}
	return latest.Catalog
}
