package work

import (
	"context"
	"errors"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

// This file has the traffic on pairs of keys, which is spelled alike for regrid and Valkey. Each add to a
// counter is taken from another key of its slot, so every reply must show that the two add up to zero.

const transferScript = `return {redis.call('INCR', KEYS[1]), redis.call('DECR', KEYS[2])}`

func (op *Op) onPair() bool {
	k, _ := op.kind.(counter)
	return k.paired
}

func (op *Op) appendPartner(dst []byte) []byte {
	dst = append(append(append(dst, '{'), keyslot.Tag(op.key)...), '}')
	if len(dst) < len(op.key)+2 { // The tag is only a part of the key.
		dst = append(dst, op.key...)
	}
	return dst
}

func (op *Op) pair() []string { return []string{string(op.key), string(op.appendPartner(nil))} }

func (s *Source) appendOnPair(dst []byte, op *Op, id []byte) []byte {
	partner := op.appendPartner(make([]byte, 0, 64))
	switch op.verb {
	case get:
		return resp.AppendBulk(start(dst, id, "MGET", op, 1), partner)
	case script:
		dst = resp.AppendBulk(resp.AppendBulk(once(dst, id, 5), "EVAL"), transferScript)
		return resp.AppendBulk(resp.AppendBulk(resp.AppendBulk(dst, "2"), op.key), partner)
	default:
		name := "MSET"
		if s.plan.Shared {
			name = "MSETNX"
		}
		return resp.AppendBulk(resp.AppendBulk(resp.AppendBulk(start(dst, id, name, op, 3), "0"), partner), "0")
	}
}

func callOnPair(ctx context.Context, c *client.Client, op *Op) (resp.Value, error) {
	if op.verb == get {
		return toReply(c.Query(ctx, "MGET", op.pair()...))
	}
	return toReply(c.EvalKeys(ctx, transferScript, op.pair(), nil))
}

var errSum = errors.New("a transfer has not kept the sum")

// firstOfPair returns the reply that the counter alone would have given.
func firstOfPair(v resp.Value) (resp.Value, error) {
	if len(v.Elems) != 2 {
		return v, errShape
	}
	var sum int64
	for _, balance := range v.Elems {
		if balance.Kind != resp.Integer {
			balance.Int, _ = resp.ParseInt(balance.Bytes)
		}
		sum += balance.Int
	}
	if sum != 0 {
		return v, errSum
	}
	return v.Elems[0], nil
}
