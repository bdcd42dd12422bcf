package regridredis

import (
	"context"
	"crypto/rand"
	"math/bits"
	"strings"
	"time"
)

// Those who wait for a lease stand in a line, which all clients share: see clients/SPEC.md.
// It only decides who asks first, so a line that is wrong costs order and nothing else.

const (
	ticketSize = 8
	// turn is how long a free lease is left to the first in line.
	turn = 100 * time.Millisecond

	joinLine = `local line = (redis.call('GET', KEYS[1]) or '') .. ARGV[1]
redis.call('SET', KEYS[1], line:sub(-4096 * #ARGV[1]), 'EX', 86400)`
	leaveLine = `local line = redis.call('GET', KEYS[1]) or ''
local from, to = line:find(ARGV[1], 1, true)
if not from then return end
line = (ARGV[2] and '' or line:sub(1, from - 1)) .. line:sub(to + 1)
if line == '' then redis.call('DEL', KEYS[1]) else redis.call('SET', KEYS[1], line, 'KEEPTTL') end`
)

type waiter struct {
	Registers
	lease, line, ticket string
}

// takeInTurn renews a grant that was slow to arrive, and may be all but over. The renewal may be as slow.
func (r Registers) takeInTurn(ctx context.Context, key, holder string, ttl time.Duration) (*Lease, error) {
	for {
		lease, err := r.awaitGrant(ctx, key, holder, ttl)
		if err == nil && lease.Remaining() < ttl*2/3 {
			_, err = lease.Renew(ctx, ttl)
		}
		if err != nil {
			return nil, err
		}
		if lease.Remaining() > ttl/10 {
			return lease, nil
		}
	}
}

func (r Registers) awaitGrant(ctx context.Context, key, holder string, ttl time.Duration) (lease *Lease, err error) {
	w := waiter{Registers: r, lease: key, line: "regrid-line:{" + key + "}", ticket: rand.Text()[:ticketSize]}
	if strings.ContainsAny(key, "{}") {
		w.line = "regrid-line=" + key
	}
	if line, _ := r.Get(ctx, w.line); line.Version == 0 {
		if lease, err = r.Acquire(ctx, key, holder, ttl); lease != nil || err != nil {
			return lease, err
		}
	}
	r.Client.Eval(ctx, joinLine, []string{w.line}, w.ticket)
	for lease == nil && err == nil {
		if err = w.awaitVacancy(ctx); err == nil && w.awaitTurn(ctx) {
			lease, err = r.Acquire(ctx, key, holder, ttl)
		}
	}
	how := []any{w.ticket}
	if lease != nil {
		how = append(how, "won")
	}
	r.Client.Eval(context.WithoutCancel(ctx), leaveLine, []string{w.line}, how...)
	return lease, err
}

func (w waiter) awaitVacancy(ctx context.Context) error {
	value, err := w.Get(ctx, w.lease)
	for err == nil && value.Version != 0 {
		value, err = w.Wait(ctx, w.lease, value.Version)
	}
	return err
}

// awaitTurn reports whether to ask for the lease. A waiter with n before it waits about
// log2(n) turns, unless the line moves.
func (w waiter) awaitTurn(ctx context.Context) bool {
	line, err := w.Get(ctx, w.line)
	before := w.place(line)
	until := time.Now().Add(turn * time.Duration(bits.Len(uint(before))))
	for err == nil && time.Now().Before(until) {
		line, err = w.read(ctx, "REG.WAIT", w.line, line.Version, millis(min(max(time.Until(until), 0), longestPoll)))
		if err == nil && w.place(line) != before {
			return false
		}
	}
	return true
}

// place counts the tickets before this one. One that was passed over is owed a turn.
func (w waiter) place(line Result) int {
	return max(strings.Index(line.Value, w.ticket), 0) / ticketSize
}
