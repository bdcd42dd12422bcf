// Package command turns the commands that clients send into operations on
// registers, and compact replies into RESP. It knows spellings, options and
// Redis's error texts; what an operation does is up to package register.
package command

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/server/script"
)

// Spec describes a command, in the terms of Redis's COMMAND.
type Spec struct {
	// Name is in lower case.
	Name string
	// Arity counts the name too. A negative one is a minimum.
	Arity int
	// Write is set if the command may change its register.
	Write bool
	// FirstKey is zero for a script.
	FirstKey, LastKey, KeyStep int
	// Counted is set if its third word is the number of keys that follow that.
	Counted bool
	// KeyWords are the options that are followed by a key.
	KeyWords []string

	form    form
	jointly jointly
	// splits is set if it runs key by key when its keys are in several slots.
	splits bool
	right  acl.Command
	// base is the operation before parse has filled in the arguments.
	base  op.Op
	parse parser
}

// A parser gets the arguments after the key. It takes and returns the operation
// by value, since a pointer passed to a function value would be allocated.
type parser func(o op.Op, args [][]byte) (op.Op, error)

// form says where a command's key is, and whether it wraps something.
type form uint8

const (
	formPlain form = iota
	formOnce
	formEval
	formEvalSHA
	formCollection
	formJoint
	formBlocking
	// formBatch only runs key by key.
	formBatch
)

// Parsed is a command that is ready to be sent to its register's owner.
type Parsed struct {
	// Key points into the arguments.
	Key []byte
	// Op is the buffer that was passed in, with the operation appended.
	Op []byte
	// Script is nil unless it is a call of one.
	Script       *script.Digest
	Write, HasID bool
	// Repeatable marks a write that needs no id, since a second run changes nothing.
	Repeatable bool
	// Joinable marks a write with an id that is short, quick and has a short reply.
	Joinable bool
	// Right is the command that a user must be allowed, Access what it needs of Key, and OthersAccess of op.OtherKeys.
	Right                acl.Command
	Access, OthersAccess acl.Access
	// Several says that it names several keys.
	Several bool
	// Roams says that it has a script that may use further keys, and LacksScript that it names one that is not remembered.
	Roams, LacksScript bool
	// HasNewStep marks a transaction with a command that release 7 lacks. There a repeat of it would not get the first reply.
	HasNewStep bool
	// Keyless marks a command that names no key.
	Keyless bool
	// NeedsAdmin marks a restore of a version that a writer may not ask for.
	NeedsAdmin bool
	// Blocks marks a blocking pop, for which a Timeout of zero is none.
	Blocks bool
	// Awaits is what that or a REG.WAIT waits for, for as long as Timeout.
	Awaits  Awaited
	Timeout time.Duration
}

// maxJoinable is a size at which copying an operation still costs less than a request of its own.
const maxJoinable = 128

// byName is a hash table with short lists. Go's map took four times as long.
var byName = indexSpecs()

func indexSpecs() (index [256][]*Spec) {
	for _, s := range specs {
		place := placeOf([]byte(s.Name))
		index[place] = append(index[place], s)
		if s.form != formOnce {
			s.right = acl.Named(s.Name)
		}
	}
	return index
}

// placeOf is the same in any case. The name must not be empty.
func placeOf(name []byte) byte {
	const lowerCase = 'a' - 'A'
	return (name[0]|lowerCase)*7 + (name[len(name)-1]|lowerCase)*31 + byte(len(name))*13
}

// Specs lists the commands. The caller must not change them.
func Specs() []*Spec { return specs }

// Native reports whether the command is one of regrid's own, which a stock client
// never sends by itself.
func (s *Spec) Native() bool { return s.form == formOnce || strings.IndexByte(s.Name, '.') >= 0 }

// MayGrow reports whether the command can add data, and so may be refused for lack of room.
func (s *Spec) MayGrow() bool {
	if s.form == formCollection {
		return collection.CommandOf(&s.base).Traits&collection.Grows != 0
	}
	return s.jointly.grows || slices.Contains([]op.Code{op.Set, op.Patch, op.Add, op.AddFloat, op.SetBit, op.Acquire, op.Restore}, s.base.Code)
}

// Lookup finds a command in any case, or returns nil.
func Lookup(name []byte) *Spec {
	if len(name) == 0 {
		return nil
	}
	for _, s := range byName[placeOf(name)] {
		if Is(name, s.Name) {
			return s
		}
	}
	return nil
}

// Parse checks a command, whose name is args[0], and appends its operation to
// buf. The text of an error is the line to send to the client.
func (s *Spec) Parse(args [][]byte, buf []byte, scripts *Scripts) (p Parsed, err error) {
	var id op.ID
	if s.form == formOnce && s.takes(len(args)) {
		if id, err = op.ParseID(args[1]); err != nil {
			return Parsed{}, err
		}
		if s, err = wrapped(args); err != nil {
			return Parsed{}, err
		}
		args = args[2:]
	}
	switch {
	case !s.takes(len(args)):
		err = op.ErrArity(s.Name)
	case s.form == formEval || s.form == formEvalSHA:
		p, err = s.parseEval(id, args, buf, scripts)
	case s.form == formBatch:
		err = errKeyByKey
	case s.form == formCollection:
		p = s.parseCollection(id, args, buf)
	case s.form == formBlocking:
		p, err = s.parseBlocking(id, args, buf)
	case s.form == formJoint || s.LastKey < 0 && len(args) != 1+s.KeyStep:
		p, err = s.parseJoint(id, args, buf)
	default:
		err = s.parsePlain(&p, id, args, buf)
	}
	switch {
	case err != nil:
		return Parsed{}, err
	case len(p.Key) > op.MaxKey:
		return Parsed{}, errKeyTooLong
	case len(p.Op)-len(buf) > op.MaxSize:
		return Parsed{}, errTooLarge
	}
	return p, nil
}

// RightOf returns what Parse would give as the Right, with none of its work. It reports false for some commands that Parse refuses at once.
func (s *Spec) RightOf(args [][]byte) (right acl.Command, ok bool) {
	if s.form == formOnce && s.takes(len(args)) {
		inner, err := wrapped(args)
		if err != nil {
			return right, false
		}
		s, args = inner, args[2:]
	}
	return s.right, s.takes(len(args))
}

func (s *Spec) takes(words int) bool { return words == s.Arity || s.Arity < 0 && words >= -s.Arity }

// parsePlain fills in a zero p, since copying one that has just been written is slow.
func (s *Spec) parsePlain(p *Parsed, id op.ID, args [][]byte, buf []byte) error {
	o := s.base
	o.ID = id
	if s.parse != nil {
		var err error
		if o, err = s.parse(o, args[2:]); err != nil && op.IsFailure(err) {
			return BadArgument{s.named(err)}
		} else if err != nil {
			return err
		}
	}
	if len(o.Value) > op.MaxValue {
		return op.TooLong
	}
	p.Key, p.Write, p.HasID, p.Repeatable = args[1], s.Write, o.ID != op.ID{}, o.Repeatable()
	p.Right, p.Access = s.right, s.accessOf(&o)
	p.NeedsAdmin = (o.Code == op.Restore || o.Code == op.RaiseFloor) && max(o.Version, uint64(o.Max)) > op.MaxForcedVersion
	if o.Code == op.Wait {
		if err := finishWait(&o, p, args[4:]); err != nil {
			return err
		}
	}
	if o.Tie != op.Untied {
		if err := placeLease(&o, p); err != nil {
			return err
		}
	} else if o.Code.InLine() {
		if err := placeLine(&o, p); err != nil {
			return err
		}
	}
	p.Op = o.Append(buf)
	p.Joinable = p.HasID && !p.Several && len(p.Op)-len(buf) <= maxJoinable && (o.Code == op.Add || o.Code == op.Set && o.Shape != op.OldValue)
	return nil
}

// accessOf says what an operation needs of its key. A write needs the right to read as
// well if its reply shows the value, or tells whether a guess at it was right.
func (s *Spec) accessOf(o *op.Op) acl.Access {
	switch {
	case o.Shape == op.Floor || o.Shape == op.FloorAndIDs:
		return 0 // the key only stands for its slot
	case !s.Write:
		return acl.Read
	case o.Code == op.SetBit || o.Code == op.Resolve || o.If == op.IfEqual || o.If == op.IfNotEqual:
		return acl.ReadWrite
	}
	switch o.Shape {
	case op.Verdict, op.Applied, op.OKOrNil, op.Length:
		return acl.Write
	default:
		return acl.ReadWrite
	}
}

// named puts the command's name into the one error in which Redis has it.
func (s *Spec) named(err error) error {
	if errors.Is(err, errExpireTime) {
		return fmt.Errorf("%w in '%s' command", err, s.Name)
	}
	return err
}

// wrapped returns the command that follows ONCE and its id.
func wrapped(args [][]byte) (*Spec, error) {
	inner := Lookup(args[2])
	if inner == nil || !inner.Write || inner.form == formOnce || inner.base.Code == op.Resolve {
		return nil, fmt.Errorf("ERR ONCE needs a write command, and '%s' is not one", printable(args[2]))
	}
	return inner, nil
}

// printable makes a client's word fit to quote in an error line.
func printable(word []byte) string {
	const maxQuoted = 128
	return strings.Map(func(c rune) rune {
		if c < ' ' {
			return ' '
		}
		return c
	}, string(word[:min(len(word), maxQuoted)]))
}
