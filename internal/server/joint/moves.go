package joint

import "github.com/regrid/regrid/internal/op"

// This file has the commands that take one member out of a collection, for another or for the caller.

var (
	scard     = collectionOp(op.PlainSet, "scard")
	sismember = collectionOp(op.PlainSet, "sismember")
	srem      = collectionOp(op.PlainSet, "srem")
	sadd      = collectionOp(op.PlainSet, "sadd")

	llen  = collectionOp(op.List, "llen")
	lpop  = collectionOp(op.List, "lpop")
	rpop  = collectionOp(op.List, "rpop")
	lpush = collectionOp(op.List, "lpush")
	rpush = collectionOp(op.List, "rpush")
	index = collectionOp(op.List, "lindex")

	zpopmin = collectionOp(op.SortedSet, "zpopmin")
	zpopmax = collectionOp(op.SortedSet, "zpopmax")
)

// popping pops from the first key that has something, and gives that key's name too.
func popping(pop op.Op) func(*Runner) error {
	return func(r *Runner) error {
		for _, key := range r.keys {
			a, err := r.collect(key, pop)
			items, popped := 1, a.whole
			if a.Kind == op.Array {
				items, popped = int(a.Int), a.rest
			}
			if err != nil {
				return err
			} else if a.Kind != op.Nil && items > 0 {
				r.reply = append(op.AppendText(op.AppendArray(r.reply, 1+items), op.Bulk, r.registers.Key(key)), popped...)
				return nil
			}
		}
		r.reply = op.AppendNilArray(r.reply)
		return nil
	}
}

func (r *Runner) smove() error {
	from, to, member := r.keys[0], r.keys[1], r.args[0]
	a, err := r.collect(from, scard)
	if err == nil && a.Int > 0 { // Without a source, the target may be of any type.
		_, err = r.collect(to, scard)
	}
	if err == nil {
		a, err = r.collect(from, sismember, member)
	}
	if r.reply = op.AppendInt(r.reply, a.Int); err != nil || a.Int == 0 || from == to {
		return err
	}
	if _, err = r.collect(from, srem, member); err == nil {
		_, err = r.collect(to, sadd, member)
	}
	return err
}

func (r *Runner) lmove() error {
	ends := [2]op.Op{lpop, lpush}
	for i, right := range [2]op.Op{rpop, rpush} {
		if op.Is(r.args[i], "right") {
			ends[i] = right
		} else if !op.Is(r.args[i], "left") {
			return errSyntax
		}
	}
	return r.moveElement(ends[0], ends[1])
}

func (r *Runner) moveElement(pop, push op.Op) error {
	from, to := r.keys[0], r.keys[1]
	length, err := r.collect(from, llen)
	if err != nil {
		return err
	}
	if length.Int == 0 || length.Int == 1 && from == to { // A pop would empty the list, and so end its expiry.
		element, err := r.collect(from, index, []byte("0"))
		r.reply = append(r.reply, element.whole...)
		return err
	}
	element, err := r.collect(from, pop)
	if r.reply = append(r.reply, element.whole...); err == nil {
		_, err = r.collect(to, push, element.Text)
	}
	return err
}
