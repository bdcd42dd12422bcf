package work

import (
	"context"
	"strconv"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/resp"
)

// Caller runs commands through the Go client, one at a time.
type Caller struct {
	value []byte
	elems [3]resp.Value
}

// Call runs op's current command, and returns the result as the reply that Check takes,
// which lasts until the next call. It only reads s, so many Callers may share one.
func (k *Caller) Call(ctx context.Context, c *client.Client, s *Source, op *Op) (resp.Value, error) {
	if op.whole != nil {
		return toReply(c.Query(ctx, "MGET", op.whole.keys...))
	}
	if op.onCollection() {
		return s.callOnCollection(ctx, c, op)
	}
	if op.onPair() {
		return callOnPair(ctx, c, op)
	}
	key := string(op.key)
	switch op.verb {
	case get:
		value, err := c.Get(ctx, key)
		return k.read(s, op, value), err
	case add:
		count, err := c.Add(ctx, key, 1, op.options()...)
		return k.array(applied(count.Result), integer(count.Version), integer(count.Number)), err
	case swap:
		return k.result(c.CompareAndSwap(ctx, key, op.version, strconv.AppendInt(k.value[:0], op.value, 10)))
	case script:
		return toReply(c.Eval(ctx, addScript, key, []string{"1"}))
	case set:
		k.value = s.appendValue(k.value[:0], op)
		return k.result(c.Set(ctx, key, k.value))
	case patch:
		return k.result(c.Patch(ctx, key, 0, stampText(op.value)))
	case create:
		return k.result(c.Set(ctx, key, stampText(op.value), op.options()...))
	case remove:
		return k.result(c.Delete(ctx, key))
	default:
		name, args := op.leaseCommand()
		return toReply(c.Exec(ctx, name, key, args...))
	}
}

// options are those of an add or a create.
func (op *Op) options() []client.Option {
	switch k, _ := op.kind.(counter); {
	case op.verb == add && k.limit > 0:
		return []client.Option{client.Max(k.limit)}
	case op.verb == create && op.version > 0:
		return []client.Option{client.TTL(time.Duration(op.version) * time.Millisecond)}
	}
	return nil
}

func (k *Caller) read(s *Source, op *Op, value client.Value) resp.Value {
	data := resp.Value{Kind: resp.Null}
	if value.Exists() {
		data = resp.Value{Kind: resp.Bulk, Bytes: value.Data}
	}
	if s.unversioned(op) {
		return data
	}
	return k.array(integer(value.Version), data)
}

// leaseCommand leaves the client's own Lease aside, which would renew itself.
func (op *Op) leaseCommand() (name string, args []string) {
	ttl, token := strconv.FormatInt(leaseTime.Milliseconds(), 10), strconv.FormatUint(op.version, 10)
	switch op.verb {
	case acquire:
		return "LEASE.ACQUIRE", []string{string(stampText(op.value)), ttl}
	case renew:
		return "LEASE.RENEW", []string{token, ttl}
	default:
		return "LEASE.RELEASE", []string{token}
	}
}

func (k *Caller) result(r client.Result, err error) (resp.Value, error) {
	return k.array(applied(r), integer(r.Version)), err
}

func (k *Caller) array(elems ...resp.Value) resp.Value {
	return resp.Value{Kind: resp.Array, Elems: append(k.elems[:0], elems...)}
}

func integer[T int64 | uint64](n T) resp.Value { return resp.Value{Kind: resp.Integer, Int: int64(n)} }

func applied(r client.Result) resp.Value {
	if r.Applied {
		return integer[int64](1)
	}
	return integer[int64](0)
}

func toReply(result any, err error) (resp.Value, error) {
	switch result := result.(type) {
	case int64:
		return integer(result), err
	case string:
		return resp.Value{Kind: resp.Bulk, Bytes: []byte(result)}, err
	case []any:
		reply := resp.Value{Kind: resp.Array, Elems: make([]resp.Value, len(result))}
		for i, elem := range result {
			reply.Elems[i], _ = toReply(elem, nil)
		}
		return reply, err
	default:
		return resp.Value{Kind: resp.Null}, err
	}
}
