package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/resp"
)

// maxRound bounds the calls of a batch that are under way at once.
const maxRound = 4096

// round makes the first attempts of many calls from one goroutine, and takes each shared lock
// once for them all. A call that meets any trouble goes on as a single one does, in a goroutine
// of its own. See journal/batches.md.
type round struct {
	ops    []member
	groups []group
	lanes  []lanes.Lane
	// alarm is signalled when any attempt is overdue.
	alarm chan struct{}
}

// member is one of a round's calls.
type member struct {
	operation
	shape   shape
	outcome *Reply
}

// group has the calls for one connection.
type group struct {
	conn  *conn
	calls []*call
}

func (r *round) runAll(ctx context.Context, c *Client, items []item, stages [][]int, replies []Reply, waited time.Duration) {
	if r.alarm == nil {
		r.alarm = make(chan struct{}, 1)
	}
	began := time.Since(c.born)
	var unread unreadKeys
	for _, stage := range stages {
		for indexes := range slices.Chunk(stage, min(maxRound, c.config.MaxCalls)) {
			for _, i := range indexes {
				items[i].call.waited = waited
				op := c.newOperation(items[i].call, began)
				if err := cmp.Or(op.check(), unread.stops(items[i])); err != nil {
					replies[i].Err = op.failed(err)
				} else {
					r.ops = append(r.ops, member{op, items[i].shape, &replies[i]})
				}
			}
			r.run(ctx, c)
			for _, i := range indexes {
				unread.note(items[i], replies[i].Err)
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
	r.send(c)
	r.await(ctx)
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

func (r *round) send(c *Client) {
	for i := range r.ops {
		op := &r.ops[i]
		if op.mayMove() { // It goes as a single call from the start.
			continue
		}
		op.opened, op.mayHedge, op.alarm = c.pick(op.slot, nil).connect(), true, r.alarm
		g := r.groupOf(op.opened)
		g.calls = append(g.calls, op.call)
	}
	for _, g := range r.groups {
		g.conn.submitAll(g.calls)
	}
}

func (r *round) groupOf(c *conn) *group {
	for i := range r.groups {
		if r.groups[i].conn == c {
			return &r.groups[i]
		}
	}
	r.groups = slices.Grow(r.groups, 1)[:len(r.groups)+1] // which keeps an earlier round's room
	g := &r.groups[len(r.groups)-1]
	g.conn = c
	return g
}

// await returns once every attempt has ended, or any needs its caller. It starts with the last, since
// replies come in order, and so it is woken once for each connection.
func (r *round) await(ctx context.Context) {
	for i := len(r.ops) - 1; i >= 0; i-- {
		op := &r.ops[i]
		if op.opened == nil {
			continue
		}
		select {
		case op.news = <-op.done: // which is far cheaper than the choice below
		default:
			select {
			case op.news = <-op.done:
			case <-r.alarm:
				return
			case <-ctx.Done():
				return
			}
		}
		if op.heard = true; !op.answered() {
			return
		}
	}
}

// answered reports whether the first attempt is known to have got a reply that is no error.
func (p *member) answered() bool {
	return p.heard && p.news == ended && p.failure == nil && p.reply.Kind != resp.Error
}

func (p *member) decode() bool { return p.shape.decode(p.reply, p.outcome) }

func (r *round) settle(ctx context.Context, c *Client) {
	var troubled sync.WaitGroup
	r.lanes = r.lanes[:0]
	served := 0
	for i := range r.ops {
		op := &r.ops[i]
		if !op.heard && len(op.done) > 0 {
			op.news, op.heard = <-op.done, true
		}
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
	for i, g := range r.groups {
		clear(g.calls)
		r.groups[i] = group{calls: g.calls[:0]}
	}
	r.groups = r.groups[:0]
	select {
	case <-r.alarm:
	default:
	}
}
