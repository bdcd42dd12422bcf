package regridredis

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/internal/relay"
)

// ownIDs is a hook that leaves a write under the caller's own id in doubt when go-redis fails by itself,
// as when its pool is full. No socket sees such a command, and the id may have been sent before.
type ownIDs struct{}

func (ownIDs) DialHook(next redis.DialHook) redis.DialHook { return next }

func (ownIDs) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error {
		err := next(ctx, cmd)
		if doubt := doubtOf(cmd, err); doubt != nil {
			return doubt
		}
		return err
	}
}

func (ownIDs) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		err := next(ctx, cmds)
		for i := len(cmds) - 1; i >= 0 && err != nil; i-- {
			if doubt := doubtOf(cmds[i], cmds[i].Err()); doubt != nil {
				cmds[i].SetErr(doubt)
				err = doubt
			}
		}
		return err
	}
}

// doubtError is a redis.Error.
type doubtError struct {
	id    string
	cause error
}

func (e doubtError) Error() string {
	return fmt.Sprintf("%s (this try got %v)", relay.UnknownReply(e.id), e.cause)
}
func (e doubtError) Unwrap() error { return e.cause }
func (doubtError) RedisError()     {}

var idPositions = map[string]int{"once": 1, "reg.resolve": 2}

// doubtOf returns nil if the command names no id, or err is about the id already.
func doubtOf(cmd redis.Cmder, err error) error {
	if err == nil || isAnswer(err) {
		return nil
	}
	args, position := cmd.Args(), idPositions[strings.ToLower(cmd.Name())]
	if position == 0 || position >= len(args) {
		return nil
	}
	return doubtError{fmt.Sprintf("%s", args[position]), err}
}

// isAnswer is false for a refusal. A socket gives none for the caller's id, so it was a greeting's.
func isAnswer(err error) bool {
	_, isReply := errors.AsType[redis.Error](err)
	text := err.Error()
	return isReply && !hasCode(text, "TRYAGAIN", "CLUSTERDOWN", "NOAUTH", "WRONGPASS", "NOPERM")
}
