package command

import (
	"bytes"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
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

// Join makes one operation of a transaction that is not empty. Its Access is what the
// id and the guards need, besides that of each step.
func (t *Transaction) Join() (Parsed, error) {
	if t.Empty() || len(t.Steps) > op.MaxSteps {
		return Parsed{}, errMultiLength
	}
	o := op.Op{Code: op.Multi, ID: t.ID}
	joined := Parsed{Key: t.key(), HasID: t.ID != op.ID{}, Right: execRight}
	if joined.HasID {
		joined.Write, joined.Access = true, acl.Write
	}
	for _, guard := range t.Guards {
		if !bytes.Equal(guard.Key, joined.Key) {
			return Parsed{}, SeveralKeys(t.keys())
		}
		joined.Access |= acl.Read
		if o.If == op.Always || guard.Stamp < o.Version {
			o.If, o.Version = op.IfUnchanged, guard.Stamp
		}
	}
	for _, step := range t.Steps {
		switch {
		case !bytes.Equal(step.Key, joined.Key):
			return Parsed{}, SeveralKeys(t.keys())
		case step.HasID:
			return Parsed{}, errIDInMulti
		}
		joined.Write = joined.Write || step.Write
		o.Items = wire.AppendBytes(o.Items, step.Op)
	}
	joined.Op = o.Append(nil)
	switch {
	case len(joined.Key) > op.MaxKey:
		return Parsed{}, errKeyTooLong
	case len(joined.Op) > op.MaxSize:
		return Parsed{}, errTooLarge
	}
	return joined, nil
}

func (t *Transaction) keys() (keys [][]byte) {
	for _, step := range t.Steps {
		keys = append(keys, step.Key)
	}
	for _, guard := range t.Guards {
		keys = append(keys, guard.Key)
	}
	return keys
}

func (t *Transaction) key() []byte {
	if len(t.Steps) > 0 {
		return t.Steps[0].Key
	}
	return t.Guards[0].Key
}
