package regridredis

import (
	"context"
	"errors"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/internal/tenure"
)

// leaseCalls implements tenure.Calls.
type leaseCalls struct {
	registers   Registers
	key, holder string
	ttl         time.Duration
	apart       *apart
}

// Ask lets the request go on if ctx ends, since cancelling it would leave no id to settle it by.
func (l leaseCalls) Ask(ctx context.Context, options ...string) (tenure.Answer, tenure.Settle, error) {
	if err := ctx.Err(); err != nil {
		return tenure.Answer{}, nil, err
	}
	var reply []any
	var err error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		reply, err = l.registers.do(l.apart.follow(context.WithoutCancel(ctx)), withWords(options, "LEASE.ACQUIRE", l.key, l.holder, millis(l.ttl)))
	}()
	settle := func(ctx context.Context) (tenure.Answer, error) {
		<-ended
		id, inDoubt := UnknownID(err)
		if !inDoubt {
			return answerOf(reply), nil
		}
		saved, _, err := l.registers.Resolve(ctx, l.key, id)
		reply, _ := saved.([]any)
		return answerOf(reply), err
	}
	select {
	case <-ended:
	case <-ctx.Done():
		return tenure.Answer{}, settle, ctx.Err()
	}
	if _, inDoubt := UnknownID(err); inDoubt {
		return tenure.Answer{}, settle, err
	}
	return answerOf(reply), nil, err
}

func withWords(words []string, first ...any) []any {
	for _, word := range words {
		first = append(first, word)
	}
	return first
}

func answerOf(reply []any) (a tenure.Answer) {
	if len(reply) >= 2 {
		version, _ := reply[1].(int64)
		a.Granted, a.Version = reply[0] == int64(1), uint64(version)
	}
	if len(reply) == 5 {
		pause, _ := reply[4].(int64)
		a.Ticket, _ = reply[3].(string)
		a.Pause = time.Duration(pause) * time.Millisecond
	}
	return a
}

func (l leaseCalls) Renew(ctx context.Context, token uint64, ttl time.Duration, pressing bool) (bool, error) {
	way, words := detour{l.apart.open(), pressing}, []any{"LEASE.RENEW", l.key, token, millis(ttl)}
	if !pressing || way.client != nil {
		result, err := l.registers.write(way.mark(ctx), words...)
		return result.Applied, err
	}
	renewal := keyed(ctx, words)
	err := press(ctx, l.registers.Client, renewal)
	return answerOf(renewal.Val()).Granted, err
}

// press sends a renewal over TCP. Only a lone command is a datagram, so a read goes along.
func press(ctx context.Context, client redis.UniversalClient, renewal redis.Cmder) error {
	pipeline := client.Pipeline()
	_ = pipeline.BatchProcess(ctx, renewal, keyed(ctx, []any{"REG.GET", renewal.Args()[1]})) // which only queues them
	_, _ = pipeline.Exec(ctx)                                                                // each command has its own error
	return renewal.Err()
}

func (l leaseCalls) Release(ctx context.Context, words ...string) (bool, error) {
	result, err := l.registers.write(detour{client: l.apart.ifOpen()}.mark(ctx), withWords(words, "LEASE.RELEASE", l.key)...)
	return result.Applied, err
}

func (l leaseCalls) Wait(ctx context.Context, version uint64) error {
	_, err := l.registers.Wait(ctx, l.key, int64(version))
	return err
}

func (leaseCalls) MayPass(err error) bool {
	if reply, ok := errors.AsType[redis.Error](err); ok {
		return hasCode(reply.Error(), "UNKNOWN", "CLUSTERDOWN", "TRYAGAIN")
	}
	return err != nil && !errors.Is(err, redis.ErrClosed)
}

func (leaseCalls) Code(err error) string {
	if reply, ok := errors.AsType[redis.Error](err); ok {
		return codeOf(reply.Error())
	}
	return ""
}
