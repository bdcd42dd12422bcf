package joint

import (
	"errors"

	"github.com/regrid/regrid/internal/op"
)

// This file has the commands on strings, and those on keys of any type.

var (
	errNoSuchKey = op.NewFailure("ERR no such key")
	errSameKey   = op.NewFailure("ERR source and destination objects are the same")
	errDatabase  = errors.New("ERR DB index is out of range")
)

func listing(shape op.Shape) func(*Runner) error {
	return func(r *Runner) error {
		start := len(r.reply)
		r.reply = op.AppendArray(r.reply, len(r.keys))
		for _, key := range r.keys {
			a, err := r.do(key, op.Op{Code: op.Get, Shape: shape})
			if a.Kind == op.Array {
				a.whole = a.rest
			}
			if r.reply = append(r.reply, a.whole...); err != nil || len(r.reply)-start > op.MaxReply {
				return err
			}
		}
		return nil
	}
}

func counting(code op.Code) func(*Runner) error {
	return func(r *Runner) error {
		count, err := r.count(code, r.keys...)
		r.reply = op.AppendInt(r.reply, count)
		return err
	}
}

// count returns how many of the keys an op.Get finds, or an op.Delete removes.
func (r *Runner) count(code op.Code, keys ...op.Place) (count int64, _ error) {
	for _, key := range keys {
		a, err := r.do(key, op.Op{Code: code, Shape: op.Applied})
		if err != nil {
			return 0, err
		}
		count += a.Int
	}
	return count, nil
}

func (r *Runner) mset() error {
	r.reply = op.AppendOK(r.reply)
	return r.setEach()
}

func (r *Runner) msetnx() error {
	present, err := r.count(op.Get, r.keys...)
	if r.reply = op.AppendBool(r.reply, present == 0); err != nil || present > 0 {
		return err
	}
	return r.setEach()
}

func (r *Runner) setEach() error {
	if len(r.args) != len(r.keys) {
		return op.Malformed
	}
	for i, key := range r.keys {
		if len(r.args[i]) > op.MaxValue {
			return op.TooLong
		}
		if _, err := r.do(key, op.Op{Code: op.Set, Shape: op.Applied, Expiry: op.NoExpiry, Value: r.args[i]}); err != nil {
			return err
		}
	}
	return nil
}

func (r *Runner) rename() error {
	r.reply = op.AppendOK(r.reply)
	_, err := r.move(true)
	return err
}

func (r *Runner) renamenx() error {
	moved, err := r.move(false)
	r.reply = op.AppendBool(r.reply, moved)
	return err
}

func (r *Runner) move(replaces bool) (moved bool, err error) {
	if moved, err = r.duplicate(replaces); moved && err == nil {
		_, err = r.count(op.Delete, r.keys[0])
	}
	return moved, err
}

func (r *Runner) duplicate(replaces bool) (bool, error) {
	from, to := r.keys[0], r.keys[1]
	sources, err := r.count(op.Get, from)
	if err != nil {
		return false, err
	}
	switch targets, err := r.count(op.Get, to); {
	case sources == 0:
		return false, errNoSuchKey
	case err != nil || from == to || targets > 0 && !replaces:
		return false, err
	}
	return true, r.registers.Copy(from, to)
}

func (r *Runner) copy() error {
	replaces := false
	for args := r.args; len(args) > 0; args = args[1:] {
		switch {
		case op.Is(args[0], "replace"):
			replaces = true
		case !op.Is(args[0], "db") || len(args) == 1:
			return errSyntax
		default:
			args = args[1:]
			if database, err := op.IntArg(args[0]); err != nil {
				return err
			} else if database != 0 {
				return errDatabase
			}
		}
	}
	if r.keys[0] == r.keys[1] {
		return errSameKey
	}
	copied, err := r.duplicate(replaces)
	if r.reply = op.AppendBool(r.reply, copied); errors.Is(err, errNoSuchKey) {
		return nil
	}
	return err
}
