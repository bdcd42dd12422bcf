package client

import (
	"context"
	"slices"
	"sync"
)

// chainsRelease is the first that knows chained ids.
const chainsRelease = 8

// orderedBurst is a burst in which the steps of each slot take one connection, whose node keeps their order. The zero value is ready.
type orderedBurst struct {
	burst burst
	// paths has the connection of each slot in this round, and its first step.
	paths map[uint16]path
}

type path struct {
	conn  *conn
	first *step
}

func (v *orderedBurst) pathOf(c *Client, s *step) path {
	p, chosen := v.paths[s.slot]
	if !chosen {
		if v.paths == nil {
			v.paths = map[uint16]path{}
		}
		p = path{c.pick(s.slot, s.avoid).connect(), s}
		v.paths[s.slot] = p
	}
	return p
}

// knowsChains reports whether the nodes that would get chained ids among those steps have said that they know them.
func (v *orderedBurst) knowsChains(c *Client, steps []*step) bool {
	return !slices.ContainsFunc(steps, func(s *step) bool {
		if s.follows == nil {
			return false
		}
		conn := v.pathOf(c, s.follows).conn
		return !conn.greeted.Load() || conn.release < chainsRelease
	})
}

// attempt leaves each step with its reply or its failure. Only one that is alone in its slot hedges, since a hedge keeps no order.
func (v *orderedBurst) attempt(ctx context.Context, c *Client, steps []*step) {
	c.noteUse()
	for _, s := range steps {
		s.mayHedge, s.alone, s.toOwner = s.isWorthAHedge(), false, false
	}
	for _, s := range steps {
		p := v.pathOf(c, s)
		if p.first != s {
			s.mayHedge, p.first.mayHedge = false, false
		}
		s.via, s.asked = p.conn.node, p.conn.node.addr
		v.burst.add(&s.operation, p.conn)
	}
	v.burst.fire(ctx)
	var hedging sync.WaitGroup
	var late []*step
	for _, s := range steps {
		if s.mayHedge && (!s.heard || s.news != ended) {
			hedging.Go(func() { s.via = s.attemptByTCP(ctx) })
		} else if s.heard {
			s.opened, s.heard = nil, false
		} else {
			late = append(late, s)
		}
	}
	for _, s := range late {
		s.opened.await(ctx, s.call)
		s.opened = nil
	}
	hedging.Wait()
	v.burst.clear()
}

// forget ends a round.
func (v *orderedBurst) forget() {
	if len(v.paths) > 0 {
		clear(v.paths)
	}
}
