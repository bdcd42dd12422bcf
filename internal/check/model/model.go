// Package model says what commands, transactions and scripts do to a few keys of one slot, so that package
// history can check what their clients saw. Like that, it is written from the manual, and shares no code with the server.
package model

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

// Key is the number of a key. Those before Lease may hold any type.
type Key int

// Line is the Lease's waiting line. Blank is never written, as the commands on floors need.
const (
	Lease Key = iota + 5
	Line
	Blank
	Keys
)

// String returns the word that stands for the key in a Command.
func (k Key) String() string { return string([]byte{'@', '0' + byte(k)}) }

// KeyOf reports false for a word that stands for no key.
func KeyOf(word string) (_ Key, ok bool) {
	if len(word) != 2 || word[0] != '@' {
		return 0, false
	}
	return Key(word[1] - '0'), true
}

// Command is a name and its arguments, in lower case. No word has a space or an equals sign.
type Command []string

// Reply is nil, an int64, a string, a Failure or a []Reply. A score is a string. That of REG.DUMP is a Dump, or nil.
type Reply = any

// Failure is the first word of an error.
type Failure string

// Form says how an operation's commands are sent.
type Form uint8

const (
	// Alone is for one command.
	Alone Form = iota
	// Transaction is between MULTI and EXEC.
	Transaction
	// Script passes each to redis.call, and returns the list of replies.
	Script
	// ProtectedScript uses redis.pcall.
	ProtectedScript
	// FailingScript does so too, but then returns the error Failed.
	FailingScript
)

// Failed is the reply of a FailingScript.
const Failed Failure = "FAILED"

// Guard is a watched key with its stamp.
type Guard struct {
	Key   Key
	Stamp int64
}

// Operation takes effect at one moment, or not at all.
type Operation struct {
	Form     Form
	Commands []Command
	Guards   []Guard
	// Roams has a script declare only its first key, and Dawdles has it take many steps. Neither changes what it does.
	Roams, Dawdles bool
	// Full says that, from its first attempt to its result, the keys' prefix had a limit that any one key reaches.
	Full bool
	// expected is a reply that it could have had in place of its own. It is only evidence.
	expected Reply
}

// Writes reports whether it may.
func (o *Operation) Writes() bool {
	return slices.ContainsFunc(o.Commands, func(c Command) bool { return !rules[c[0]].reads })
}

// Keys returns those that it names, as often as it does.
func (o *Operation) Keys() (keys []Key) {
	for _, c := range o.Commands {
		for _, word := range c {
			if k, isKey := KeyOf(word); isKey {
				keys = append(keys, k)
			} else if word == "ticket" {
				keys = append(keys, Line)
			}
		}
	}
	for _, g := range o.Guards {
		keys = append(keys, g.Key)
	}
	return keys
}

// Slot numbers the operations on some keys that start absent, and their replies.
type Slot struct {
	// These say that clocks are too wrong for a lease or a turn to be sure of its time, and for an expiry.
	EarlyLeases, EarlyExpiries bool

	operations []*Operation
	replies    []Reply
}

// NewSlot returns one in which a plain history.Get dumps every key.
func NewSlot() *Slot {
	dumpAll := &Operation{Form: Transaction}
	for k := range Keys {
		dumpAll.Commands = append(dumpAll.Commands, Command{"reg.dump", k.String()})
	}
	return &Slot{operations: []*Operation{dumpAll}}
}

// Command returns the one that stands for an operation.
func (s *Slot) Command(o *Operation) history.Command {
	s.operations = append(s.operations, o)
	c := history.Command{Kind: history.Get, Value: int64(len(s.operations) - 1)}
	if o.Writes() {
		c.Kind = history.Transact
	}
	return c
}

// Operation undoes Command.
func (s *Slot) Operation(c history.Command) *Operation { return s.operations[c.Value] }

// Answer returns the one that stands for a reply.
func (s *Slot) Answer(reply Reply) history.Answer {
	i := slices.IndexFunc(s.replies, func(known Reply) bool { return reflect.DeepEqual(known, reply) })
	if i < 0 {
		i, s.replies = len(s.replies), append(s.replies, reply)
	}
	return history.Answer{Seen: int64(i)}
}

// Describe spells out an operation, and its reply if it has one.
func (s *Slot) Describe(op *history.Op) string {
	text := fmt.Sprintf(" %+v", *s.Operation(op.Command))
	if op.Outcome == history.OK {
		text += fmt.Sprintf(" -> %+v", s.replies[op.Seen])
	}
	return text
}

// Check tests the keys' whole history. The error is a *history.Breach or history.ErrUndecided.
func (s *Slot) Check(ops []history.Op) error {
	return history.Object[state]{Named: s.declared, Play: s.play, Describe: s.Describe}.Check(ops)
}

// declared has the keys on which an engine keeps a connection's order. For a script's other keys, the front sees to that.
func (s *Slot) declared(op *history.Op) uint {
	if o := s.Operation(op.Command); o.Roams {
		return 1 << o.Keys()[0]
	}
	return s.named(op)
}

func (s *Slot) named(op *history.Op) (bits uint) {
	for _, k := range s.Operation(op.Command).Keys() {
		bits |= 1 << k
	}
	return bits
}

// play runs an operation once for each way in which it can go.
func (s *Slot) play(before state, op *history.Op) (next []state) {
	o, known := s.Operation(op.Command), op.Outcome == history.OK
	var got Reply
	if known {
		got = s.replies[op.Seen]
	}
	for ways, more := new(choices), true; more; more = ways.advance() {
		x := run{state: before, slot: s, op: op, choices: ways}
		x.age(s.named(op))
		reply := x.operation(o, got)
		mustNotGrow := o.Full && before.occupied() && op.Call >= before.filledBy
		fits := !known || reflect.DeepEqual(reply, got) && (!mustNotGrow || !x.outgrows(&before))
		if !before.occupied() && x.occupied() {
			x.filledBy = min(op.Return, op.Call+time.Second) // One that got no answer would have had it by then.
		} else if op.Call >= before.filledBy {
			x.filledBy = 0 // All that follow run later still.
		}
		if !fits {
			o.expected = reply
		} else if !slices.Contains(next, x.state) {
			next = append(next, x.state)
		}
	}
	return next
}
