package client

import (
	"context"
	"slices"

	"github.com/regrid/regrid/internal/resp"
)

// burst makes one attempt each of many operations from one goroutine, and takes each connection's lock once for
// them all. Those for one connection are sent in order. The zero value is ready. See journal/batches.md.
type burst struct {
	ops    []*operation
	groups []group
	// alarm is signalled when any attempt is overdue.
	alarm chan struct{}
}

// group has the calls for one connection.
type group struct {
	conn  *conn
	calls []*call
}

func (v *burst) add(op *operation, c *conn) {
	if v.alarm == nil {
		v.alarm = make(chan struct{}, 1)
	}
	op.opened, op.heard, op.alarm = c, false, v.alarm
	g := v.groupOf(c)
	v.ops, g.calls = append(v.ops, op), append(g.calls, op.call)
}

func (v *burst) groupOf(c *conn) *group {
	for i := range v.groups {
		if v.groups[i].conn == c {
			return &v.groups[i]
		}
	}
	v.groups = slices.Grow(v.groups, 1)[:len(v.groups)+1] // which keeps an earlier burst's room
	g := &v.groups[len(v.groups)-1]
	g.conn = c
	return g
}

// fire returns once every attempt has ended, or any needs its caller. Those that have news by then have heard it.
func (v *burst) fire(ctx context.Context) {
	for _, g := range v.groups {
		g.conn.submitAll(g.calls)
	}
	v.await(ctx)
	for _, op := range v.ops {
		if !op.heard && len(op.done) > 0 {
			op.news, op.heard = <-op.done, true
		}
	}
}

// await starts with the last, since replies come in order, and so it is woken once for each connection.
func (v *burst) await(ctx context.Context) {
	for _, op := range slices.Backward(v.ops) {
		select {
		case op.news = <-op.done: // which is far cheaper than the choice below
		default:
			select {
			case op.news = <-op.done:
			case <-v.alarm:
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

// answered reports whether a burst's attempt is known to have got a reply that is no error.
func (op *operation) answered() bool {
	return op.heard && op.news == ended && op.failure == nil && op.reply.Kind != resp.Error
}

// clear makes ready for the next, once all attempts have ended.
func (v *burst) clear() {
	for i, g := range v.groups {
		clear(g.calls)
		v.groups[i] = group{calls: g.calls[:0]}
	}
	clear(v.ops)
	v.ops, v.groups = v.ops[:0], v.groups[:0]
	select {
	case <-v.alarm:
	default:
	}
}
