package collection

import (
	"math/big"
	"strconv"

	"github.com/regrid/regrid/internal/op"
)

var (
	errFieldNotInteger = op.NewFailure("ERR hash value is not an integer")
	errFieldNotFloat   = op.NewFailure("ERR hash value is not a float")
	errInfiniteStep    = op.NewFailure("ERR value is NaN or Infinity")
)

func pairsFor(name string) func(*request) error {
	errArity := op.NewFailure(op.ErrArity(name).Error())
	return func(r *request) error {
		if len(r.args)%2 != 0 {
			return errArity
		}
		return nil
	}
}

func (c *Collection) hset() error {
	before := c.length()
	for i := 0; i < len(c.args); i += 2 {
		if s := c.find(c.args[i]); !s.place.Found || !c.has(ifAbsent) {
			c.put(&s, c.args[i+1])
		}
	}
	if c.has(saysOK) {
		return c.replyOK()
	}
	return c.replyInt(c.length() - before)
}

func (c *Collection) hstrlen() error { return c.replyInt(len(c.find(c.args[0]).value)) }

func parseStep(r *request) (err error) {
	r.step, err = op.IntArg(r.args[1])
	return err
}

func (c *Collection) hincrby() error {
	s := c.find(c.args[0])
	current, ok := op.ParseInt(s.value)
	sum := current + c.step
	switch {
	case s.place.Found && !ok:
		return errFieldNotInteger
	case (sum > current) != (c.step > 0):
		return op.Overflow
	}
	c.put(&s, strconv.AppendInt(make([]byte, 0, 20), sum, 10))
	return c.replyWith(op.AppendInt(c.reply, sum))
}

func parseFloatStep(r *request) error {
	var ok bool
	r.spend(min(len(r.args[1]), op.MaxFloatText), digitWork)
	switch r.floatStep, ok = op.ParseFloat(r.args[1]); {
	case !ok:
		return op.NotFloat
	case r.floatStep.IsInf():
		return errInfiniteStep
	}
	return nil
}

func (c *Collection) hincrbyfloat() error {
	s, sum := c.find(c.args[0]), c.floatStep
	c.spend(100+min(len(s.value), op.MaxFloatText), digitWork)
	if s.place.Found {
		current, ok := op.ParseFloat(s.value)
		if !ok {
			return errFieldNotFloat
		}
		sum = new(big.Float).Add(current, sum)
	}
	if !op.Finite(sum) {
		return op.NotFinite
	}
	text := op.AppendFloat(nil, sum)
	c.spend(len(text), digitWork)
	c.put(&s, text)
	c.addValue(text)
	return nil
}
