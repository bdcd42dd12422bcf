package work

import (
	"strconv"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/resp"
)

// Batchable reports whether op's current command can be part of a client.Batch.
func (op *Op) Batchable() bool {
	return op.whole == nil && (op.Writes() || !op.onCollection() && !op.onPair())
}

// Enlist is the first half of Call for a command in a batch.
func (k *Caller) Enlist(b *client.Batch, s *Source, op *Op) {
	if op.onCollection() {
		s.enlistOnCollection(b, op)
		return
	}
	if op.onPair() {
		b.EvalKeys(transferScript, op.pair(), nil)
		return
	}
	switch key := string(op.key); op.verb {
	case get:
		b.Get(key)
	case add:
		b.Add(key, 1, op.options()...)
	case swap:
		b.Set(key, strconv.AppendInt(k.value[:0], op.value, 10), client.IfVersion(op.version))
	case script:
		b.Eval(addScript, key, []string{"1"})
	case set:
		k.value = s.appendValue(k.value[:0], op)
		b.Set(key, k.value)
	case patch:
		b.Patch(key, 0, stampText(op.value))
	case create:
		b.Set(key, stampText(op.value), op.options()...)
	case remove:
		b.Delete(key)
	default:
		name, args := op.leaseCommand()
		b.Exec(name, key, args)
	}
}

// Reply is the second half.
func (k *Caller) Reply(s *Source, op *Op, r *client.Reply) (resp.Value, error) {
	if op.onCollection() {
		return toReply(r.Other, r.Err)
	}
	switch op.verb {
	case get:
		return k.read(s, op, client.Value{Version: r.Version, Data: r.Data}), r.Err
	case add:
		return k.array(applied(r.Result), integer(r.Version), integer(r.Number)), r.Err
	case swap, set, patch, create, remove:
		return k.result(r.Result, r.Err)
	default:
		return toReply(r.Other, r.Err)
	}
}
