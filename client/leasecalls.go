package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/tenure"
)

// leaseCalls implements tenure.Calls.
type leaseCalls struct {
	client      *Client
	key, holder string
	ttl         time.Duration
}

func (l leaseCalls) check() error {
	if l.ttl < MinLease {
		return notApplied(l.key, fmt.Errorf("%w: a lease of %v is under %v", ErrInvalid, l.ttl, MinLease))
	}
	return nil
}

func (l leaseCalls) request() *call {
	return command(once, "LEASE.ACQUIRE", l.key).word(l.holder).number(millis(l.ttl))
}

func (l leaseCalls) Ask(ctx context.Context, options ...string) (tenure.Answer, tenure.Settle, error) {
	answer, err := do(ctx, l.client, l.request().all(options), decodeAnswer)
	id := idOf(err)
	if id == "" {
		return answer, nil, err
	}
	return answer, func(ctx context.Context) (tenure.Answer, error) {
		return do(ctx, l.client, newCall(resolve, l.key).with([]Option{WithID(id)}), decodeAnswer)
	}, err
}

func decodeAnswer(v resp.Value) (a tenure.Answer, ok bool) {
	if shaped(v, 5, 2) {
		a.Ticket, a.Pause = string(v.Elems[3].Bytes), time.Duration(v.Elems[4].Int)*time.Millisecond
	} else if !shaped(v, 3, 2) {
		return a, false
	}
	result := leadingResult(v)
	a.Granted, a.Version, a.Holder = result.Applied, result.Version, string(v.Elems[2].Bytes)
	return a, true
}

func (l leaseCalls) Renew(ctx context.Context, token uint64, ttl time.Duration, pressing bool) (bool, error) {
	call := command(once, "LEASE.RENEW", l.key).number(int64(token)).number(millis(ttl))
	if !pressing {
		result, err := do(ctx, l.client, call, decodeResult)
		return result.Applied, err
	}
	var b Batch // whose calls are no datagrams
	b.push(call, ofWrite)
	replies, err := l.client.Run(ctx, &b)
	return replies[0].Applied, err
}

func (l leaseCalls) Release(ctx context.Context, words ...string) (bool, error) {
	result, err := do(ctx, l.client, command(once, "LEASE.RELEASE", l.key).all(words), decodeResult)
	return result.Applied, err
}

func (l leaseCalls) Wait(ctx context.Context, version uint64) error {
	_, err := l.client.Wait(ctx, l.key, version)
	return err
}

func (leaseCalls) MayPass(err error) bool { return mayPass(err) }

func (leaseCalls) Code(err error) string {
	refusal, _ := errors.AsType[ServerError](err)
	return refusal.Prefix()
}
