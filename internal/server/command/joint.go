package command

import (
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/joint"
)

// This file parses the commands that are atomic for several keys of one slot. The owner reads their other arguments.

// jointly says how a command runs on several keys.
type jointly struct {
	command joint.Command
	// first is what it needs of its first key, and others of the rest.
	first, others acl.Access
	grows         bool
}

var jointSpecs = []*Spec{
	onTwoKeys("rename", 3, jointly{joint.Rename, acl.ReadWrite, acl.Write, false}),
	onTwoKeys("renamenx", 3, jointly{joint.RenameNX, acl.ReadWrite, acl.Write, false}),
	onTwoKeys("copy", -3, jointly{joint.Copy, acl.Read, acl.Write, true}),
	onTwoKeys("smove", 4, jointly{joint.SMove, acl.ReadWrite, acl.Write, false}),
	onTwoKeys("lmove", 5, jointly{joint.LMove, acl.ReadWrite, acl.Write, true}),
	onTwoKeys("rpoplpush", 3, jointly{joint.RPopLPush, acl.ReadWrite, acl.Write, true}),

	onTwoKeys("blmove", 6, jointly{joint.LMove, acl.ReadWrite, acl.Write, true}).blocking(),
	onTwoKeys("brpoplpush", 4, jointly{joint.RPopLPush, acl.ReadWrite, acl.Write, true}).blocking(),
	popping("blpop", joint.BLPop), popping("brpop", joint.BRPop), popping("bzpopmin", joint.BZPopMin), popping("bzpopmax", joint.BZPopMax),

	combining("sunion", joint.SUnion), storing("sunionstore", joint.SUnionStore), storingCounted("zunionstore", joint.ZUnionStore),
	combining("sinter", joint.SInter), storing("sinterstore", joint.SInterStore), storingCounted("zinterstore", joint.ZInterStore),
	combining("sdiff", joint.SDiff), storing("sdiffstore", joint.SDiffStore), storingCounted("zdiffstore", joint.ZDiffStore),
}

func onTwoKeys(name string, arity int, j jointly) *Spec {
	return &Spec{Name: name, Arity: arity, Write: true, FirstKey: 1, LastKey: 2, KeyStep: 1, form: formJoint, jointly: j}
}

func combining(name string, c joint.Command) *Spec {
	return &Spec{Name: name, Arity: -2, FirstKey: 1, LastKey: -1, KeyStep: 1, form: formJoint, jointly: jointly{c, acl.Read, acl.Read, false}}
}

func storing(name string, c joint.Command) *Spec {
	s := onTwoKeys(name, -3, jointly{c, acl.Write, acl.Read, true})
	s.LastKey = -1
	return s
}

func storingCounted(name string, c joint.Command) *Spec {
	s := storing(name, c)
	s.Arity, s.LastKey, s.Counted = -4, 1, true
	return s
}

// atomically marks a command that takes a key at every so many words. With one key it is an operation like any other.
func (s *Spec) atomically(c joint.Command, step int) *Spec {
	access := s.accessOf(&s.base)
	s.LastKey, s.KeyStep, s.jointly = -1, step, jointly{command: c, first: access, others: access}
	return s
}

func (s *Spec) parseJoint(id op.ID, args [][]byte, buf []byte) (Parsed, error) {
	keys, rest, err := s.divide(args)
	if err != nil {
		return Parsed{}, BadArgument{err}
	}
	o := op.Op{Code: op.Joint, ID: id, Number: int64(s.jointly.command)}
	p := Parsed{Key: keys[0], Write: s.Write, HasID: id != op.ID{}, Right: s.right, Access: s.jointly.first}
	if p.HasID { // for its receipt
		p.Access |= acl.Write
	}
	if err := list(keys, s.jointly.others, &o, &p); err != nil {
		return Parsed{}, err
	}
	if slices.ContainsFunc(rest, func(arg []byte) bool { return len(arg) > op.MaxValue }) {
		return Parsed{}, op.TooLong
	}
	p.Op = op.AppendItems(o.Append(buf), rest)
	return p, nil
}

// divide parts a command's keys from its other arguments.
func (s *Spec) divide(args [][]byte) (keys, rest [][]byte, _ error) {
	switch {
	case s.Counted:
		return s.divideCounted(args)
	case s.LastKey > 0:
		return args[1 : 1+s.LastKey], args[1+s.LastKey:], nil
	case s.KeyStep == 1: // A timeout has been taken off.
		return args[1:], nil, nil
	case len(args)%2 == 0:
		return nil, nil, op.ErrArity(s.Name)
	}
	return everyOther(args[1:]), everyOther(args[2:]), nil
}

func (s *Spec) divideCounted(args [][]byte) (keys, rest [][]byte, _ error) {
	switch count, err := op.IntArg(args[2]); {
	case err != nil:
		return nil, nil, err
	case count < 1:
		return nil, nil, fmt.Errorf("ERR at least 1 input key is needed for '%s' command", s.Name)
	case count > int64(len(args)-3):
		return nil, nil, errSyntax
	default:
		return slices.Concat(args[1:2], args[3:3+count]), slices.Concat(args[2:3], args[3+count:]), nil
	}
}

func everyOther(words [][]byte) [][]byte {
	picked := make([][]byte, 0, (len(words)+1)/2)
	for pair := range slices.Chunk(words, 2) {
		picked = append(picked, pair[0])
	}
	return picked
}
