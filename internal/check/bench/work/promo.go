package work

import (
	"errors"
	"fmt"
	"strconv"
)

// promo admits each rider once, and no more riders than its cap. It is a set of their UUIDs, whose size is checked as a quota is.
type promo struct{ cap int64 }

// admitScript returns how many are in with this rider, or 0 if it was in before, or minus how many are in if that is the cap.
const admitScript = `local count = redis.call('SCARD', KEYS[1])
if count >= tonumber(ARGV[1]) then return -count end
return redis.call('SADD', KEYS[1], ARGV[2]) * (count + 1)`

// One in repeatEvery of the riders who get in tries again at once.
const repeatEvery = 64

var errAdmittedTwice = errors.New("a rider got in twice")

func (k promo) quota() counter { return counter{limit: k.cap, by: script} }

func (k promo) begin(s *Source, op *Op, c *cell) {
	if op.step > 0 {
		op.verb = script
		return
	}
	k.quota().begin(s, op, c)
	op.value = s.rng.Int64()
}

func (k promo) check(s *Source, op *Op, c *cell, a answer) (bool, error) {
	switch {
	case op.step > 0 && a.number > 0:
		return false, errAdmittedTwice
	case op.step > 0:
		return false, nil
	case op.verb == get:
		a.applied, a.bytes = false, strconv.AppendInt(nil, a.number, 10)
	case op.verb == script && a.number <= 0:
		a = answer{version: uint64(1 - a.number), number: -a.number}
	}
	_, err := k.quota().check(s, op, c, a)
	return op.verb == script && a.applied && op.value%repeatEvery == 0, err
}

func (k promo) command(op *Op, args []string) (name string, _ []string) {
	switch op.verb {
	case script:
		n, m := uint64(op.value), mix(uint64(op.value))
		rider := fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", uint32(n), uint16(n>>32), n>>48, m>>48, m<<16>>16)
		return "", append(args, strconv.FormatInt(k.cap, 10), rider)
	case reset:
		return "DEL", args
	}
	return "SCARD", args
}
