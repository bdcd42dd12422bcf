// Package joint runs the commands that name several keys of one slot, such as MSET, RENAME and LMOVE.
// Each is made of operations on one key at a time. Package register makes them atomic, and undoes a command that fails.
package joint

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/wire"
)

// Registers are those of an operation's keys.
type Registers interface {
	// Run runs an operation on the key at o.At. Its reply lasts until the next call.
	Run(o *op.Op) []byte
	// Key returns the name of a key.
	Key(op.Place) []byte
	// Copy gives a key the value, expiry and binding of another, which is present.
	Copy(from, to op.Place) error
	// Input returns what a key holds, which must be nothing, a set or of the given type.
	Input(key op.Place, kind op.Type) (collection.Input, error)
	// Spend counts processor time that was taken outside those.
	Spend(time.Duration)
}

// Command is the Number of an op.Joint. Operations and receipts depend on these, so add new ones at the end.
type Command int64

// The commands. Each has the keys and then the other arguments of Valkey's command of that name.
const (
	// Say has no effect, and its one argument is its reply. It stands for a transaction's step whose reply is known beforehand.
	Say Command = iota + 1
	MGet
	Stamp
	Exists
	Del
	MSet
	MSetNX
	Rename
	RenameNX
	Copy
	SMove
	LMove
	RPopLPush
	SUnion
	SInter
	SDiff
	SUnionStore
	SInterStore
	SDiffStore
	ZUnionStore
	ZInterStore
	ZDiffStore
	// These do not block, and have no timeout. BLMOVE and BRPOPLPUSH use LMove and RPopLPush.
	BLPop
	BRPop
	BZPopMin
	BZPopMax
	commandEnd
)

var commands = [commandEnd]struct {
	// keys and args are the fewest that it takes.
	keys, args int
	run        func(*Runner) error
}{
	Say:         {0, 1, (*Runner).say},
	MGet:        {1, 0, listing(op.OldValueList)},
	Stamp:       {1, 0, listing(op.Stamp)},
	Exists:      {1, 0, counting(op.Get)},
	Del:         {1, 0, counting(op.Delete)},
	MSet:        {1, 1, (*Runner).mset},
	MSetNX:      {1, 1, (*Runner).msetnx},
	Rename:      {2, 0, (*Runner).rename},
	RenameNX:    {2, 0, (*Runner).renamenx},
	Copy:        {2, 0, (*Runner).copy},
	SMove:       {2, 1, (*Runner).smove},
	LMove:       {2, 2, (*Runner).lmove},
	RPopLPush:   {2, 0, func(r *Runner) error { return r.moveElement(rpop, lpush) }},
	SUnion:      {1, 0, combiningSets(collection.Union)},
	SInter:      {1, 0, combiningSets(collection.Intersection)},
	SDiff:       {1, 0, combiningSets(collection.Difference)},
	SUnionStore: {2, 0, storing(op.PlainSet, collection.Union)},
	SInterStore: {2, 0, storing(op.PlainSet, collection.Intersection)},
	SDiffStore:  {2, 0, storing(op.PlainSet, collection.Difference)},
	ZUnionStore: {2, 1, storing(op.SortedSet, collection.Union)},
	ZInterStore: {2, 1, storing(op.SortedSet, collection.Intersection)},
	ZDiffStore:  {2, 1, storing(op.SortedSet, collection.Difference)},
	BLPop:       {1, 0, popping(lpop)},
	BRPop:       {1, 0, popping(rpop)},
	BZPopMin:    {1, 0, popping(zpopmin)},
	BZPopMax:    {1, 0, popping(zpopmax)},
}

var errSyntax = op.NewFailure("ERR syntax error")

// Runner runs one command at a time. The zero value is ready.
type Runner struct {
	registers Registers
	keys      []op.Place
	args      [][]byte
	reply     []byte
	// step is here so that it need not be allocated.
	step  op.Op
	items []byte
}

// Run runs an op.Joint and appends its reply. After an error the caller must undo what it has done.
func (r *Runner) Run(o *op.Op, registers Registers, reply []byte) ([]byte, error) {
	r.keys, r.args = r.keys[:0], r.args[:0]
	for places := wire.NewReader(o.Places); places.Len() > 0; {
		r.keys = append(r.keys, op.Place(places.Below(op.MaxKeys)))
	}
	for items := wire.NewReader(o.Items); items.Len() > 0; {
		r.args = append(r.args, items.Bytes())
	}
	defer clear(r.args)
	if o.Number < int64(Say) || o.Number >= int64(commandEnd) {
		return reply, op.Malformed
	}
	c := &commands[o.Number]
	if len(r.keys) < c.keys || len(r.args) < c.args {
		return reply, op.Malformed
	}
	r.registers, r.reply = registers, reply
	err := c.run(r)
	if len(r.reply)-len(reply) > op.MaxReply {
		err = op.ReplyTooLong
	} else if err == nil && o.Flags&op.Tentative != 0 && isNil(r.reply[len(reply):]) {
		err = op.NothingYet
	} else if err == nil {
		reply = r.reply
	}
	r.registers, r.reply, r.step = nil, nil, op.Op{}
	return reply, err
}

func isNil(reply []byte) bool {
	token, _, _ := op.NextToken(reply)
	return token.Kind == op.Nil
}

// answer is the reply to an operation on one key.
type answer struct {
	op.Token
	// whole starts with the token, and rest follows it.
	whole, rest []byte
}

func (r *Runner) do(key op.Place, o op.Op) (a answer, _ error) {
	r.step = o
	r.step.At = key
	a.whole = r.registers.Run(&r.step)
	a.Token, a.rest, _ = op.NextToken(a.whole)
	return a, op.Reply{Token: a.Token}.Err()
}

// collect runs a command on a collection.
func (r *Runner) collect(key op.Place, o op.Op, args ...[]byte) (answer, error) {
	r.items = r.items[:0]
	for _, arg := range args {
		r.items = wire.AppendBytes(r.items, arg)
	}
	o.Items = r.items
	return r.do(key, o)
}

func collectionOp(kind op.Type, name string) op.Op {
	number := slices.IndexFunc(collection.Commands[kind], func(c collection.Command) bool { return c.Name == name })
	return op.Op{Code: op.Collect, Type: kind, Number: int64(number)}
}

func (r *Runner) say() error {
	if _, err := op.ParseReply(r.args[0]); err != nil {
		return op.Malformed
	}
	r.reply = append(r.reply, r.args[0]...)
	return nil
}
