package regridredis

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"sync"

	"github.com/redis/go-redis/v9"
)

// sidetrack is the hook that hands a lease block's commands to the block's own pool. It must follow the program's
// hooks, which may change keys, so it is added again at the client's first block, and does nothing unless it is the last.
type sidetrack struct {
	client         redis.UniversalClient
	learned, added sync.Once
	// bare is the code that follows the last hook.
	bare uintptr
	// limited is set if the client has a Limiter, which would count each isClosed as a failure. It then keeps all its commands.
	limited bool
}

// learn is first called while its caller is the last hook.
func (s *sidetrack) learn(next redis.ProcessHook) {
	s.learned.Do(func() { s.bare = reflect.ValueOf(next).Pointer() })
}

func (s *sidetrack) install() { s.added.Do(func() { s.client.AddHook(s) }) }

// detour says where a command is to leave. Without a client, that is the program's.
type detour struct {
	client   *redis.Client
	pressing bool
}

type detourKey struct{}

func (d detour) mark(ctx context.Context) context.Context {
	return context.WithValue(ctx, detourKey{}, d)
}

func (s *sidetrack) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	if s.limited || reflect.ValueOf(next).Pointer() != s.bare {
		return next
	}
	return func(ctx context.Context, cmd redis.Cmder) error {
		switch d, _ := ctx.Value(detourKey{}).(detour); {
		case d.client == nil || !strings.HasPrefix(cmd.Name(), "lease.") || isClosed(next):
			return next(ctx, cmd)
		case d.pressing:
			return press(ctx, d.client, cmd)
		default:
			return d.client.Process(ctx, cmd)
		}
	}
}

// isClosed asks with a command that cannot leave, and takes no connection.
func isClosed(process redis.ProcessHook) bool {
	ended, end := context.WithCancel(context.Background())
	end()
	return errors.Is(process(ended, redis.NewStatusCmd(ended, "ping")), redis.ErrClosed)
}

func (*sidetrack) DialHook(next redis.DialHook) redis.DialHook { return next }

func (*sidetrack) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}
