package joint

import (
	"bytes"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/wire"
)

// This file has the unions, intersections and differences of sets and sorted sets.

// These bound all the inputs of one command, since other keys wait while it runs. The text of op.CombinesTooMuch has them too.
const maxCombined, maxCombinedBytes = 1 << 15, 4 << 20

var zcard = collectionOp(op.SortedSet, "zcard")

func combiningSets(how collection.Combination) func(*Runner) error {
	return func(r *Runner) error {
		dump, count, err := r.combine(op.PlainSet, how, r.keys, nil)
		r.reply = op.AppendGroup(r.reply, op.AsSet, count)
		for members := wire.NewReader(dump); members.Len() > 0; {
			r.reply = op.AppendText(r.reply, op.Bulk, members.Bytes())
		}
		return err
	}
}

func storing(kind op.Type, how collection.Combination) func(*Runner) error {
	return func(r *Runner) error {
		options := r.args[min(len(r.args), 1):] // after the number of keys
		dump, count, err := r.combine(kind, how, r.keys[1:], options)
		if r.reply = op.AppendInt(r.reply, int64(count)); err != nil {
			return err
		}
		// A lease refuses the set. A delete would break it.
		_, err = r.do(r.keys[0], op.Op{Code: op.Set, If: op.IfPresent, Shape: op.Applied})
		store := op.Op{Code: op.Restore, Type: kind, Value: dump, Expiry: op.NoExpiry}
		if count == 0 {
			store = op.Op{Code: op.Delete}
		}
		if err == nil {
			_, err = r.do(r.keys[0], store)
		}
		return err
	}
}

func (r *Runner) combine(kind op.Type, how collection.Combination, keys []op.Place, options [][]byte) (dump []byte, count int, _ error) {
	inputs := make([]collection.Input, len(keys))
	for i, key := range keys {
		in := collection.Input{Kind: op.PlainSet}
		a, err := r.collect(key, scard)
		if err != nil && kind == op.SortedSet {
			in.Kind = op.SortedSet
			a, err = r.collect(key, zcard)
		}
		if err != nil {
			return nil, 0, err
		}
		in.Count = int(a.Int)
		inputs[i], count = in, count+in.Count
	}
	if count > maxCombined {
		return nil, 0, op.CombinesTooMuch
	}
	size := 0
	for i, key := range keys {
		a, _ := r.do(key, op.Op{Code: op.Get, Shape: op.Dump})
		if dumped, _ := op.ParseReply(a.whole); len(dumped.Items) > 1 {
			inputs[i].Dump = bytes.Clone(dumped.Items[1].Text)
		}
		if size += len(inputs[i].Dump); size > maxCombinedBytes {
			return nil, 0, op.CombinesTooMuch
		}
	}
	r.registers.Spend(collection.CombineWork(count))
	return collection.Combine(kind, how, inputs, options)
}
