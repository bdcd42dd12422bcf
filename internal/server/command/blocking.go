package command

import (
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/longdouble"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/joint"
)

// This file parses the commands that wait for an element. The waiting is the node's, so no operation has a timeout.

// lpopRight stands for a blocking pop in a script, where that does not block.
var lpopRight = acl.Named("lpop")

func popping(name string, c joint.Command) *Spec {
	s := onTwoKeys(name, -3, jointly{c, acl.ReadWrite, acl.ReadWrite, false}).blocking()
	s.LastKey = -2
	return s
}

// blocking marks a command whose last word is a timeout.
func (s *Spec) blocking() *Spec {
	s.form = formBlocking
	return s
}

func (s *Spec) parseBlocking(id op.ID, args [][]byte, buf []byte) (Parsed, error) {
	last := len(args) - 1
	timeout, err := longdouble.ParseTimeout(args[last])
	if err != nil {
		return Parsed{}, BadArgument{err}
	}
	p, err := s.parseJoint(id, args[:last], buf)
	p.Blocks, p.Timeout, p.Awaits = true, timeout, AnyKey
	switch {
	case p.HasID && timeout == time.Millisecond: // So a client that waits by itself can send it by any way.
		p.Awaits = Nothing
	case s.LastKey > 0:
		p.Awaits = FirstKey
	}
	return p, err
}

// Awaited says what a command waits for at its node.
type Awaited uint8

// A command that waits for a key waits in turn with others, until that key is present.
const (
	Nothing Awaited = iota
	// Change is that of the key's version.
	Change
	FirstKey
	AnyKey
)

// finishWait takes the words of a REG.WAIT that follow its timeout.
func finishWait(o *op.Op, p *Parsed, rest [][]byte) error {
	p.Awaits, p.Timeout, o.Millis = Change, time.Duration(o.Millis)*time.Millisecond, 0
	if len(rest) == 0 {
		return nil
	}
	if !Is(rest[0], "turn") || o.Version != 0 {
		return BadArgument{errSyntax}
	}
	p.Awaits = AnyKey
	return list(append([][]byte{p.Key}, rest[1:]...), acl.Read, o, p)
}
