package regridredis

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"
)

// Registers offers regrid's own commands on a client. An absent register has version 0.
// The options of a method are the words of its command, such as "IFVER", 7. Each write takes "IFLEASE", a lease's key and its token.
type Registers struct{ Client redis.UniversalClient }

// Result is a reply. Each method fills in what its command gives.
type Result struct {
	Applied bool
	Version int64
	Number  int64
	Value   string
}

// Get gives the version and the value.
func (r Registers) Get(ctx context.Context, key string) (Result, error) {
	return r.read(ctx, "REG.GET", key)
}

// Wait is Get, once the version is another. It ends with ctx, and holds no pooled connection meanwhile.
func (r Registers) Wait(ctx context.Context, key string, version int64) (Result, error) {
	return r.await(ctx, key, func(present int64) bool { return present != version })
}

func (r Registers) await(ctx context.Context, key string, wanted func(version int64) bool) (Result, error) {
	result, err := r.Get(ctx, key)
	if err != nil || wanted(result.Version) {
		return result, err
	}
	changes := listen(r.Client, key)
	defer changes.stop()
	for err == nil && !wanted(result.Version) {
		changes.await(ctx, slowPoll)
		result, err = r.Get(ctx, key)
	}
	return result, err
}

// Set takes IFVER, BOUND and the options for an expiry.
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

// Resolve settles a write by the id that UnknownID gave. If it has not run, it never will. The error is
// UNKNOWN again while the cluster is out of reach, IDEXPIRED after the retry window, and the write's own if it had one.
func (r Registers) Resolve(ctx context.Context, key, id string) (reply any, ran bool, err error) {
	cmd := redis.NewCmd(ctx, "REG.RESOLVE", key, id)
	cmd.SetFirstKeyPos(1)
	switch err := r.Client.Process(ctx, cmd); {
	case err == nil || errors.Is(err, redis.Nil):
		return cmd.Val(), true, nil
	case hasCode(err.Error(), "NOTAPPLIED"):
		return nil, false, nil
	default:
		return nil, false, err
	}
}

func millis(d time.Duration) int64 { return (d + time.Millisecond - 1).Milliseconds() }

// keyed tells a cluster client that the first argument is the key.
func keyed(ctx context.Context, args []any) *redis.SliceCmd {
	cmd := redis.NewSliceCmd(ctx, args...)
	cmd.SetFirstKeyPos(1)
	return cmd
}

func (r Registers) do(ctx context.Context, args []any) ([]any, error) {
	cmd := keyed(ctx, args)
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
