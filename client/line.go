package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"math/bits"
	"strings"
	"time"
)

// Those who wait for a lease stand in a line: a register beside it, which lists their
// tickets. The line only decides who asks first. The lease alone decides who holds it,
// so a line that is lost or wrong costs order and nothing else.

const (
	ticketSize = 8
	// turn is how long a free lease is left to the first in line. A waiter with n before it
	// waits about log2(n) turns, so a thousand dead waiters cost only a second.
	turn = 100 * time.Millisecond
	// leavePatience bounds an attempt to leave a line.
	leavePatience = time.Second
)

// joinLine keeps the last 4,096 tickets, for a day after the last came.
const joinLine = `local line = (redis.call('GET', KEYS[1]) or '') .. ARGV[1]
redis.call('SET', KEYS[1], line:sub(-4096 * #ARGV[1]), 'EX', 86400)`

// leaveLine removes a ticket. A winner also removes those before it, as they missed their
// turn.
const leaveLine = `local line = redis.call('GET', KEYS[1]) or ''
local from, to = line:find(ARGV[1], 1, true)
if not from then return end
line = (ARGV[2] and '' or line:sub(1, from - 1)) .. line:sub(to + 1)
if line == '' then redis.call('DEL', KEYS[1]) else redis.call('SET', KEYS[1], line, 'KEEPTTL') end`

type waiter struct {
	client              *Client
	lease, line, ticket string
}

// lineOf names a register in the lease's own slot.
func lineOf(key string) string {
	if strings.ContainsAny(key, "{}") {
		return "regrid-line=" + key
	}
	return "regrid-line:{" + key + "}"
}

// Acquire is TryAcquire, but waits for as long as the lease is held. Callers of Acquire
// are served in about the order in which they came, whatever process they are in.
// TryAcquire does not stand in line.
func (c *Client) Acquire(ctx context.Context, key, holder string, ttl time.Duration) (*Lease, error) {
	w := &waiter{client: c, lease: key, line: lineOf(key)}
	// A key near the limit has no room for a line, and a user may have no right to it.
	line, err := c.Get(ctx, w.line)
	if err != nil && !errors.Is(err, ErrInvalid) && !errors.Is(err, ErrDenied) {
		return nil, notApplied(key, causeOf(err))
	}
	if !line.Exists() || ttl < MinLease {
		if lease, err := c.TryAcquire(ctx, key, holder, ttl); !errors.Is(err, ErrLeaseHeld) {
			return lease, err
		}
	}
	w.ticket = rand.Text()[:ticketSize]
	_, _ = c.Eval(ctx, joinLine, w.line, []string{w.ticket}) // without a place, it asks whenever it can
	lease, err := w.acquire(ctx, holder, ttl)
	if err != nil {
		go w.leave()
		return nil, err
	}
	w.leave("won")
	return lease, nil
}

func (w *waiter) acquire(ctx context.Context, holder string, ttl time.Duration) (*Lease, error) {
	for {
		if err := w.awaitVacancy(ctx); err != nil {
			return nil, err
		}
		if !w.awaitTurn(ctx) {
			continue
		}
		if lease, err := w.client.TryAcquire(ctx, w.lease, holder, ttl); !errors.Is(err, ErrLeaseHeld) {
			return lease, err
		}
	}
}

func (w *waiter) awaitVacancy(ctx context.Context) error {
	value, err := w.client.Get(ctx, w.lease)
	for err == nil && value.Exists() {
		value, err = w.client.Wait(ctx, w.lease, value.Version)
	}
	return err
}

// awaitTurn reports whether to ask for the lease. It is false if the line has moved up.
func (w *waiter) awaitTurn(ctx context.Context) bool {
	line, err := w.client.Get(ctx, w.line)
	before := w.place(line)
	ctx, cancel := context.WithTimeout(ctx, turn*time.Duration(bits.Len(uint(before))))
	defer cancel()
	for err == nil && before > 0 {
		line, err = w.client.Wait(ctx, w.line, line.Version)
		if err == nil && w.place(line) != before {
			return false
		}
	}
	return true
}

// place counts the tickets before this one. One that was passed over is owed a turn.
func (w *waiter) place(line Value) int {
	return max(bytes.Index(line.Data, []byte(w.ticket)), 0) / ticketSize
}

// leave may fail, and the next winner then removes the ticket.
func (w *waiter) leave(how ...string) {
	ctx, cancel := context.WithTimeout(w.client.life, leavePatience)
	defer cancel()
	_, _ = w.client.Eval(ctx, leaveLine, w.line, append([]string{w.ticket}, how...))
}
