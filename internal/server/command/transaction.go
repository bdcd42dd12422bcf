package command

import (
	"bytes"
	"errors"
	"strings"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/joint"
	"github.com/regrid/regrid/internal/wire"
)

// Guard lets a transaction run only if its key has not changed since REG.STAMP
// gave the stamp.
type Guard struct {
	Key   []byte
	Stamp uint64
}

// Transaction is what an EXEC asks for.
type Transaction struct {
	Steps  []Parsed
	Guards []Guard
	ID     op.ID
}

// IsOnceExec reports whether a command is ONCE id EXEC [key stamp ...].
func IsOnceExec(args [][]byte) bool {
	return len(args) >= 3 && Is(args[2], "exec") && Is(args[0], "once")
}

// AddOnce takes the id and the guards of such a command.
func (t *Transaction) AddOnce(args [][]byte) (err error) {
	if len(args)%2 == 0 {
		return errSyntax
	}
	t.ID, err = op.ParseID(args[1])
	for args = args[3:]; err == nil && len(args) > 0; args = args[2:] {
		guard := Guard{Key: args[0]}
		guard.Stamp, err = parseVersion(args[1])
		t.Guards = append(t.Guards, guard)
	}
	return err
}

// Empty reports whether there is nothing to ask of a register.
func (t *Transaction) Empty() bool { return len(t.Steps)+len(t.Guards) == 0 }

var execRight = acl.Named("exec")

// isNew has the commands that release 7 takes in no transaction.
var isNew = func() (set [1 << 8]bool) {
	for name := range strings.FieldsSeq("lease.check publish spublish blpop brpop blmove brpoplpush bzpopmin bzpopmax") {
		set[acl.Named(name)] = true
	}
	return set
}()

// Join makes one operation of a transaction that is not empty. Its Access is what the
// id needs. The caller must check that of each step, and that each guard's key may be read.
func (t *Transaction) Join() (Parsed, error) {
	if t.Empty() || len(t.Steps) > op.MaxSteps+op.FrontSteps {
		return Parsed{}, errMultiLength
	}
	o, all := op.Op{Code: op.Multi, ID: t.ID}, places{first: t.key()}
	joined := Parsed{Key: all.first, HasID: t.ID != op.ID{}, Right: execRight}
	if joined.HasID {
		joined.Write, joined.Access = true, acl.Write
	}
	for i := range t.Steps {
		step := &t.Steps[i]
		if step.HasID {
			return Parsed{}, errIDInMulti
		}
		if op.CodeOf(step.Op) == op.Recall && joined.HasID { // Another try may reach a node that has the script.
			o.Code = op.Recall
		} else if op.CodeOf(step.Op) == op.Recall {
			failing := Saying(op.AppendText(nil, op.Error, ErrNoScript.Error()))
			step = &failing
		}
		joined.Write, joined.Roams = joined.Write || step.Write, joined.Roams || step.Roams
		joined.HasNewStep = joined.HasNewStep || isNew[step.Right]
		joined.Several = joined.Several || step.Several || !bytes.Equal(step.Key, all.first)
		o.Items = wire.AppendBytes(o.Items, step.within(&all))
	}
	for _, guard := range t.Guards {
		if place := all.of(guard.Key); place > 0 {
			o.Guards, joined.Several = op.AppendGuard(o.Guards, place, guard.Stamp), true
		} else if o.If == op.Always || guard.Stamp < o.Version {
			o.If, o.Version = op.IfUnchanged, guard.Stamp
		}
	}
	o.Keys = all.others
	joined.Op = o.Append(nil)
	switch {
	case all.err != nil:
		return Parsed{}, all.err
	case len(joined.Key) > op.MaxKey:
		return Parsed{}, errKeyTooLong
	case len(joined.Op) > op.MaxSize:
		return Parsed{}, errTooLarge
	}
	return joined, nil
}

// within returns the operation as a step of one with all these keys.
func (p *Parsed) within(all *places) []byte {
	if p.Keyless || !p.Several && all.of(p.Key) == 0 {
		return p.Op
	}
	var o op.Op
	o.Decode(p.Op)
	Relocate(&o, p.Key, all.of)
	return o.Append(make([]byte, 0, len(p.Op)+8))
}

// key returns the first that is named. Without any, the empty key stands in.
func (t *Transaction) key() []byte {
	for i := range t.Steps {
		if !t.Steps[i].Keyless {
			return t.Steps[i].Key
		}
	}
	if len(t.Guards) > 0 {
		return t.Guards[0].Key
	}
	return nil
}

// Saying returns a step that only gives a compact reply.
func Saying(reply []byte) Parsed {
	o := op.Op{Code: op.Joint, Number: int64(joint.Say), Items: wire.AppendBytes(nil, reply)}
	return Parsed{Op: o.Append(nil), Several: true, Keyless: true}
}

// FailingStep takes an error of Parse within a transaction. A BadArgument becomes a step that gives it.
// That keeps its first key, since clients may take that for the one to which the transaction's id belongs.
func (s *Spec) FailingStep(args [][]byte, err error) (Parsed, error) {
	isScript := s.base.Code == op.Eval
	if _, late := errors.AsType[BadArgument](err); !late || !s.right.IsCallable() && !isScript || s.base.Code == op.Wait {
		return Parsed{}, err
	}
	p := Saying(op.AppendText(nil, op.Error, err.Error()))
	if p.Right = s.right; !isScript {
		p.Key, p.Keyless = args[1], false
	} else if errors.Is(err, errTooFewArgs) && len(args) > 3 {
		p.Key, p.Keyless = args[3], false
	}
	return p, nil
}
