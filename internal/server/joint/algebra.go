package joint

import (
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/wire"
)

// This file has the unions, intersections and differences of sets and sorted sets.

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
		var err error
		if inputs[i], err = r.registers.Input(key, kind); err != nil {
			return nil, 0, err
		}
	}
	dump, count, err := collection.Combine(kind, how, inputs, options)
	for _, in := range inputs {
		r.registers.Spend(in.TakeWork())
	}
	return dump, count, err
}
