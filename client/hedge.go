package client

import (
	"context"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// attemptByTCP is attempt, over connections.
func (op *operation) attemptByTCP(ctx context.Context) *node {
	n := op.firstAndHedges(ctx)
	op.asked = n.addr
	return n
}

func (op *operation) firstAndHedges(ctx context.Context) *node {
	first := op.opened
	if first == nil && op.mayBeASlowUpload() {
		return op.uploadApart(ctx)
	}
	if first == nil {
		op.client.noteUse()
		n := op.client.pick(op.slot, op.avoid)
		if op.toOwner = false; op.avoid == nil {
			n = op.client.goRound(op.call, n)
		}
		first = n.connect()
		op.mayHedge, op.ctx = op.isWorthAHedge(), ctx
		first.submit(op.call)
	}
	if !op.heard {
		op.news = first.await(ctx, op.call)
	}
	if op.opened, op.heard = nil, false; op.news == ended {
		return first.node
	}
	return op.race(ctx, first)
}

// largeUpload is the number of bytes above which a sound link may take more time to carry them than a node is given.
const largeUpload = 64 << 10

// isWorthAHedge is false for a Relay's large upload, which leaves a silent node only once.
func (c *call) isWorthAHedge() bool { return !c.verbatim || !c.isLarge() }

func (c *call) isLarge() bool { return len(c.preamble)+len(c.body) > largeUpload }

// mayBeASlowUpload is false after a brief silence, as when another call's hedge has won. Then a second node may be frozen too, which only a hedge leaves soon.
func (op *operation) mayBeASlowUpload() bool {
	return op.silences > 0 && op.isLarge() && op.deadline != 0 && time.Since(op.client.born)-op.began >= routing.LongestPatience
}

// uploadApart follows a silence that may have been the upload's own time on the way. To start again elsewhere would be as slow.
// So it gets a connection of its own, whose node has to answer a greeting first, and all the time that is left.
func (op *operation) uploadApart(ctx context.Context) *node {
	c := op.client
	c.noteUse()
	like := c.pick(op.slot, op.avoid)
	own := c.newNode(like.addr)
	defer own.retire(errIdle)
	usual := op.hold
	op.mayHedge, op.toOwner, op.hold = false, false, max(op.deadline-time.Since(c.born), usual)
	own.exchange(ctx, op.call)
	op.hold = usual
	return like
}

// race keeps one hedge going beside the first attempt, until that ends or a hedge is answered.
// A hedge starts only when a connection's watchdog reports its attempt overdue, which it does
// within the budget.
func (op *operation) race(ctx context.Context, first *conn) *node {
	hedge := op.clone()
	defer hedge.free()
	for last := first; ; {
		last = op.client.connBeside(op.slot, op.toAvoid(last.node), first.node)
		last.submit(hedge)
		firstEnded, hedgeNews := false, overdue
		select {
		case <-op.done:
			firstEnded = true
		case <-ctx.Done():
			first.abandon(op.call, ctx.Err())
			firstEnded = true
		case hedgeNews = <-hedge.done:
		}
		if hedgeNews != ended {
			last.abandon(hedge, errSilent)
		}
		switch {
		case firstEnded:
			op.noteUnanswered(hedge)
			return first.node
		case hedge.decides():
			first.abandon(op.call, errSilent)
			op.noteUnanswered(op.call)
			first.outrun()
			op.reply, op.ordinary, op.failure = hedge.reply.Clone(), hedge.ordinary, nil
			op.encoded, hedge.encoded = hedge.encoded, op.encoded
			return last.node
		}
		op.noteUnanswered(hedge)
		if hedgeNews == ended {
			first.allowHedge(op.call)
			if first.await(ctx, op.call) == ended {
				return first.node
			}
		}
	}
}

// noteUnanswered records that a write which was sent may have run, though its reply is not used.
func (op *operation) noteUnanswered(attempt *call) {
	op.doubt = op.doubt || attempt.sent && attempt.form != plain
}

// connBeside returns the connection for a hedge: to another node if one is up, and
// else the latest to the first attempt's address.
func (c *Client) connBeside(slot uint16, avoid, first *node) *conn {
	if n := c.pick(slot, avoid); n.isUp() {
		return n.connect()
	}
	return first.connect()
}

// decides reports whether an attempt that has ended leaves no reason to await another.
func (c *call) decides() bool {
	if c.failure != nil || c.reply.Kind != resp.Error {
		return c.failure == nil
	}
	return routing.RefusalOf(string(c.refusal())).Decides()
}
