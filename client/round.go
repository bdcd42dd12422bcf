package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/lanes"
)

// maxRound bounds the calls of a batch that are under way at once.
const maxRound = 4096

// round makes the first attempts of many calls from one goroutine, and takes each shared lock
// once for them all. A call that meets any trouble goes on as a single one does, in a goroutine
// of its own. See journal/batches.md.
type round struct {
	ops   []member
	lanes []lanes.Lane
	burst burst
}

// member is one of a round's calls.
type member struct {
	operation
	shape   shape
	outcome *Reply
}

func (r *round) runAll(ctx context.Context, c *Client, items []item, stages [][]int, replies []Reply, waited time.Duration) {
	began := time.Since(c.born)
	var failed unread
	for _, stage := range stages {
		for indexes := range slices.Chunk(stage, min(maxRound, c.config.MaxCalls)) {
			for _, i := range indexes {
				items[i].call.waited = waited
				op := c.newOperation(items[i].call, began)
				if err := cmp.Or(op.check(), failed.stopsItem(c, items[i])); err != nil {
					replies[i].Err = op.failed(err)
				} else {
					r.ops = append(r.ops, member{op, items[i].shape, &replies[i]})
				}
			}
			r.run(ctx, c)
			for _, i := range indexes {
				failed.addItem(c, items[i], replies[i].Err)
			}
			if slices.ContainsFunc(r.ops, func(p member) bool { return p.outcome.Err == nil }) {
				began, waited = time.Since(c.born), 0
			}
			clear(r.ops)
			r.ops = r.ops[:0]
		}
	}
}

func (r *round) run(ctx context.Context, c *Client) {
	if err := c.admit(ctx, len(r.ops)); err != nil {
		for i := range r.ops {
			r.ops[i].outcome.Err = r.ops[i].failed(err)
		}
		return
	}
	defer c.calls.leave(len(r.ops))
	c.noteUse()
	r.identify(c)
	r.aim(c)
	r.burst.fire(ctx)
	r.settle(ctx, c)
}

func (r *round) identify(c *Client) {
	needed := 0
	for i := range r.ops {
		if r.ops[i].ownID {
			needed++
		}
	}
	r.lanes = c.ids.takeMany(r.lanes[:0], needed)
	for i := range r.ops {
		if op := &r.ops[i]; op.ownID {
			needed--
			op.useID(r.lanes[needed])
		}
	}
}

func (r *round) aim(c *Client) {
	for i := range r.ops {
		if op := &r.ops[i].operation; !op.mayMove() { // which goes as a single call from the start
			op.mayHedge = true
			r.burst.add(op, c.pick(op.slot, nil).connect())
		}
	}
}

func (p *member) decode() bool { return p.shape.decode(p.reply, p.outcome) }

func (r *round) settle(ctx context.Context, c *Client) {
	var troubled sync.WaitGroup
	r.lanes = r.lanes[:0]
	served := 0
	for i := range r.ops {
		op := &r.ops[i]
		if !op.answered() || !op.decode() {
			troubled.Go(func() {
				if err := op.complete(ctx, op.decode); err != nil {
					*op.outcome = Reply{Err: err}
				}
			})
			continue
		}
		if served++; op.ownID && !op.keywise {
			r.lanes = append(r.lanes, op.lane)
		}
	}
	c.ids.give(r.lanes...)
	c.budget.EarnFor(served)
	troubled.Wait()
	r.burst.clear()
}
