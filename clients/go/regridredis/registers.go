package regridredis

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// Registers offers regrid's own commands on a client. An absent register has version 0.
// The options of a method are the words of its command, such as "IFVER", 7.
type Registers struct{ Client redis.UniversalClient }

// Result is a reply. Each method fills in what its command gives.
type Result struct {
	Applied bool
	Version int64
	Number  int64
	Value   string
}

// longestPoll keeps each step of a Wait within the client's ReadTimeout.
const longestPoll = 400 * time.Millisecond

// Get gives the version and the value.
func (r Registers) Get(ctx context.Context, key string) (Result, error) {
	return r.read(ctx, "REG.GET", key)
}

// Wait is Get, once the version is another. It ends with ctx.
func (r Registers) Wait(ctx context.Context, key string, version int64) (Result, error) {
	for {
		result, err := r.read(ctx, "REG.WAIT", key, version, millis(longestPoll))
		if err != nil || result.Version != version {
			return result, err
		}
	}
}

// Set takes IFVER and the options for an expiry.
func (r Registers) Set(ctx context.Context, key string, value any, options ...any) (Result, error) {
	return r.write(ctx, append([]any{"REG.SET", key, value}, options...)...)
}

// Add takes MIN and MAX, and changes nothing if the sum would be beyond them.
func (r Registers) Add(ctx context.Context, key string, delta int64, options ...any) (Result, error) {
	return r.write(ctx, append([]any{"REG.ADD", key, delta}, options...)...)
}

// Patch overwrites a range of the value. It takes IFVER.
func (r Registers) Patch(ctx context.Context, key string, offset int, data any, options ...any) (Result, error) {
	return r.write(ctx, append([]any{"REG.PATCH", key, offset, data}, options...)...)
}

// Delete takes IFVER.
func (r Registers) Delete(ctx context.Context, key string, options ...any) (Result, error) {
	return r.write(ctx, append([]any{"REG.DEL", key}, options...)...)
}

// Acquire returns nil, and no error, if the lease is held.
func (r Registers) Acquire(ctx context.Context, key, holder string, ttl time.Duration) (*Lease, error) {
	until := time.Now().Add(ttl)
	result, err := r.write(ctx, "LEASE.ACQUIRE", key, holder, millis(ttl))
	if !result.Applied {
		return nil, err
	}
	return &Lease{Token: result.Version, registers: r, key: key, until: until}, nil
}

func millis(d time.Duration) int64 { return (d + time.Millisecond - 1).Milliseconds() }

func (r Registers) do(ctx context.Context, args []any) ([]any, error) {
	cmd := redis.NewSliceCmd(ctx, args...)
	cmd.SetFirstKeyPos(1)
	if err := r.Client.Process(ctx, cmd); err != nil {
		return nil, err
	}
	if len(cmd.Val()) < 2 {
		return nil, fmt.Errorf("regridredis: unexpected reply: %v", cmd)
	}
	return cmd.Val(), nil
}

func (r Registers) read(ctx context.Context, args ...any) (result Result, err error) {
	reply, err := r.do(ctx, args)
	if err == nil {
		result.Version, _ = reply[0].(int64)
		result.Value, _ = reply[1].(string)
	}
	return result, err
}

func (r Registers) write(ctx context.Context, args ...any) (result Result, err error) {
	reply, err := r.do(ctx, args)
	if err == nil {
		result.Applied = reply[0] == int64(1)
		result.Version, _ = reply[1].(int64)
	}
	if len(reply) > 2 {
		result.Number, _ = reply[2].(int64)
	}
	return result, err
}

// Lease is a granted lease. Its stopwatch starts before each request, so it runs out
// before the cluster's does. It is safe for concurrent use.
type Lease struct {
	// Token is the fencing token, to pass to whatever the lease protects.
	Token     int64
	registers Registers
	key       string

	mu    sync.Mutex
	until time.Time
	ended bool
}

// Remaining returns how long the lease is surely still held, unless someone deletes its key.
func (l *Lease) Remaining() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return 0
	}
	return max(time.Until(l.until), 0)
}

// Renew reports false if the lease is lost.
func (l *Lease) Renew(ctx context.Context, ttl time.Duration) (bool, error) {
	until := time.Now().Add(ttl)
	result, err := l.registers.write(ctx, "LEASE.RENEW", l.key, l.Token, millis(ttl))
	if err != nil {
		return false, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = l.ended || !result.Applied
	if until.After(l.until) {
		l.until = until
	}
	return result.Applied, nil
}

// Release reports false if the lease was already lost.
func (l *Lease) Release(ctx context.Context) (bool, error) {
	l.mu.Lock()
	l.ended = true
	l.mu.Unlock()
	result, err := l.registers.write(ctx, "LEASE.RELEASE", l.key, l.Token)
	return result.Applied, err
}
