package regridredis

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// Those who wait for a lease stand in a line, which all clients share: see clients/SPEC.md.
// It only decides who asks first, so a line that is wrong costs order and nothing else.

const (
	joinLine = `local line = (redis.call('GET', KEYS[1]) or '') .. ARGV[1]
redis.call('SET', KEYS[1], line:sub(-4096 * #ARGV[1]), 'EX', 86400)`
	returnToLine = `local line = redis.call('GET', KEYS[1]) or ''
if #line >= 4096 * #ARGV[1] or line:find(ARGV[1]:sub(2), 1, true) then return end
local at = line:find('[.!]') or #line + 1
redis.call('SET', KEYS[1], line:sub(1, at - 1) .. ARGV[1] .. line:sub(at), 'EX', 86400)`
	markTicket = `local line = redis.call('GET', KEYS[1]) or ''
local at = line:find(ARGV[1]:sub(2), 1, true)
if at then redis.call('SET', KEYS[1], line:sub(1, at - 2) .. '!' .. line:sub(at), 'KEEPTTL') end`
	leaveLine = `local line = redis.call('GET', KEYS[1]) or ''
local from, to = line:find(ARGV[1]:sub(2), 1, true)
if not from then return end
local before, behind = line:sub(1, from - 2), line:sub(to + 1)
if ARGV[2] == 'won' then
  before, behind = '', behind:gsub('!', '.')
elseif ARGV[2] ~= '' then
  local _, missed = before:find(ARGV[2], 9, true)
  before = (before:sub(1, 8) .. before:sub((missed or 8) + 1)):gsub('[#$%%&*+]', '.')
end
line = before .. behind
if line == '' then redis.call('DEL', KEYS[1]) else redis.call('SET', KEYS[1], line, 'KEEPTTL') end`

	// maxLateGrants bounds those that a waiter gives back, and so the time for which it keeps the lease from others.
	maxLateGrants = 3
	// A waiter that fails keeps its caller for up to tidyPatience while it cleans up. It goes
	// on through an outage for the lease's time, or for leastTidying.
	tidyPatience, leastTidying = time.Second, 30 * time.Second
)

// errNoGrant stands for an UNKNOWN, by whose id the caller could get the token of a lease that is being released.
var errNoGrant = errors.New("regridredis: no node confirmed the lease")

// waiter is one call's wait for a lease.
type waiter struct {
	Registers
	key, holder, line string
	ttl               time.Duration
	// written is closed once its last write has ended. Until then the rest belongs to that.
	written chan struct{}

	// What it has started: a ticket, a grant, and the ids of a join and of a grant in doubt.
	ticket          string
	lease           *Lease
	joinID, grantID string
	// placed says that the ticket has been in the line.
	placed bool
	// parting is the last argument of leaveLine.
	parting string
}

func (r Registers) takeInTurn(ctx context.Context, key, holder string, ttl time.Duration) (*Lease, error) {
	w := &waiter{Registers: r, key: key, holder: holder, ttl: ttl, line: "regrid-line:{" + key + "}", written: make(chan struct{})}
	if strings.ContainsAny(key, "{}") {
		w.line = "regrid-line=" + key
	}
	close(w.written)
	err := w.take(ctx)
	if err == nil {
		return w.lease, nil
	}
	if _, ok := UnknownID(err); ok {
		err = errNoGrant
	}
	tidied := make(chan struct{})
	go func() {
		defer close(tidied)
		w.tidy(context.WithoutCancel(ctx))
	}()
	select {
	case <-tidied:
	case <-time.After(tidyPatience):
	}
	return nil, err
}

// shield lets a write go on if ctx ends, since cancelling it would leave no id to settle it by.
func (w *waiter) shield(ctx context.Context, step func(context.Context) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var err error
	written := make(chan struct{})
	w.written = written
	go func() {
		defer close(written)
		err = step(context.WithoutCancel(ctx))
	}()
	select {
	case <-written:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// take renews a grant that was slow to arrive, and may be all but over. The renewal may be as slow.
func (w *waiter) take(ctx context.Context) error {
	for range maxLateGrants {
		err := w.awaitGrant(ctx)
		if err == nil && w.lease.Remaining() < w.ttl*2/3 {
			_, err = w.lease.Renew(ctx, w.ttl)
		}
		if err != nil || w.lease.Remaining() > w.ttl/10 {
			return err
		}
		if err := w.shield(ctx, w.giveBack); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: replies take too long for a lease of %v", ErrLeaseLost, w.ttl)
}

func (w *waiter) awaitGrant(ctx context.Context) error {
	if line, _ := w.Get(ctx, w.line); line.Version == 0 {
		if err := w.shield(ctx, w.ask); err != nil || w.lease != nil {
			return err
		}
	}
	if err := w.shield(ctx, w.join); err != nil {
		return err
	}
	for w.lease == nil {
		if err := w.awaitVacancy(ctx); err != nil {
			return err
		}
		if !w.awaitTurn(ctx) {
			continue
		}
		if err := w.shield(ctx, w.ask); err != nil {
			return err
		}
	}
	return w.shield(ctx, func(ctx context.Context) error {
		_ = w.leave(ctx) // or the next winner removes the ticket
		return nil
	})
}

func (w *waiter) ask(ctx context.Context) (err error) {
	w.lease, err = w.Acquire(ctx, w.key, w.holder, w.ttl)
	if w.grantID, _ = UnknownID(err); w.lease != nil {
		w.parting = "won"
	}
	return err
}

func (w *waiter) join(ctx context.Context) error {
	w.ticket, w.parting, w.placed = unmarked+rand.Text()[:ticketSize-1], "", false
	w.enter(ctx)
	return nil
}

// enter joins the line, or comes back to it. It never fails: without a place, the waiter asks whenever it can.
func (w *waiter) enter(ctx context.Context) {
	script := joinLine
	if w.placed {
		script, w.ticket = returnToLine, comeBack(w.ticket)
	}
	err := w.Client.Eval(ctx, script, []string{w.line}, w.ticket).Err()
	w.joinID, _ = UnknownID(err)
	w.placed = w.placed || errors.Is(err, redis.Nil)
}

func (w *waiter) awaitVacancy(ctx context.Context) error {
	var seen int64
	var stopped error
	_, err := w.await(ctx, w.key, func(version int64) bool {
		if version != 0 && version != seen {
			seen, stopped = version, w.shield(ctx, w.keepPlace)
		}
		return version == 0 || stopped != nil
	})
	return cmp.Or(stopped, err)
}

// keepPlace enters the line again if a winner has removed the ticket, or it never got there. It never fails.
func (w *waiter) keepPlace(ctx context.Context) error {
	if w.settleJoin(ctx) == nil {
		if line, err := w.Get(ctx, w.line); strings.Contains(line.Value, w.ticket[1:]) {
			w.placed = true
		} else if err == nil {
			w.enter(ctx)
		}
	}
	return nil
}

// settleJoin sees to it that the ticket cannot come later.
func (w *waiter) settleJoin(ctx context.Context) error {
	if w.joinID != "" {
		if _, _, err := w.Resolve(ctx, w.line, w.joinID); mayPass(err) {
			return err
		}
		w.joinID = ""
	}
	return nil
}

// awaitTurn reports whether to ask for the lease. It is false if somebody has had it meanwhile.
func (w *waiter) awaitTurn(ctx context.Context) bool {
	began := time.Now()
	line, _ := w.Get(ctx, w.line) // as if it were empty
	t := turn{before: ticketsBefore(line.Value, w.ticket)}
	if t.before == "" {
		return true
	}
	changes := listen(w.Client, w.line)
	defer changes.stop()
	for {
		changes.await(ctx, t.due()-time.Since(began))
		timeUp := time.Since(began) >= t.due()
		lease, _ := w.Get(ctx, w.key)
		line, _ = w.Get(ctx, w.line)
		switch {
		case ctx.Err() != nil:
			w.parting = t.lastMissed(time.Since(began))
			return false
		case lease.Version != 0 || !t.follow(ticketsBefore(line.Value, w.ticket)):
			return false
		case !timeUp || time.Since(began) < t.due():
		case t.markedAt == 0:
			t.markedAt = time.Since(began)
			w.Client.Eval(ctx, markTicket, []string{w.line}, w.ticket)
		default:
			return true
		}
	}
}

func (w *waiter) tidy(ctx context.Context) {
	<-w.written
	until := time.Now().Add(max(w.ttl, leastTidying))
	for _, step := range []func(context.Context) error{w.giveBack, w.leave} {
		for mayPass(step(ctx)) && time.Now().Before(until) {
			time.Sleep(turnTime)
		}
	}
}

// mayPass reports whether an error is that of an outage.
func mayPass(err error) bool {
	if reply, ok := errors.AsType[redis.Error](err); ok {
		return hasCode(reply.Error(), "UNKNOWN", "CLUSTERDOWN", "TRYAGAIN")
	}
	return err != nil && !errors.Is(err, redis.ErrClosed)
}

// giveBack stops a grant that is in doubt, or releases it.
func (w *waiter) giveBack(ctx context.Context) error {
	if w.grantID != "" {
		reply, _, err := w.Resolve(ctx, w.key, w.grantID)
		if err != nil {
			return err
		}
		if grant, _ := reply.([]any); len(grant) > 1 && grant[0] == int64(1) {
			w.lease = &Lease{registers: w.Registers, key: w.key}
			w.lease.Token, _ = grant[1].(int64)
		}
		w.grantID = ""
	}
	if w.lease != nil {
		if _, err := w.lease.Release(ctx); err != nil {
			return err
		}
		w.lease = nil
	}
	return nil
}

func (w *waiter) leave(ctx context.Context) error {
	if err := w.settleJoin(ctx); err != nil {
		return err
	}
	if w.ticket != "" {
		if err := w.Client.Eval(ctx, leaveLine, []string{w.line}, w.ticket, w.parting).Err(); mayPass(err) {
			return err
		}
		w.ticket = ""
	}
	return nil
}
