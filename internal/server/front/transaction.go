package front

import (
	"bytes"
	"fmt"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
)

// transaction gathers the commands between MULTI and EXEC. They reach the owner as
// one operation, so they must all name one key.
type transaction struct {
	steps []command.Parsed
	bytes int
	// doomed is set once a command has been refused.
	doomed bool
}

func errNotInMulti(name string) string {
	return fmt.Sprintf("ERR '%s' cannot be part of a transaction, which holds reads and writes of one key", name)
}

// refuse answers a command that is wrong in itself. It dooms an open transaction.
func (s *session) refuse(text string) {
	if s.transaction != nil {
		*s.transaction = transaction{doomed: true}
	}
	s.replyError(text)
}

func (s *session) multi([][]byte) {
	if s.transaction != nil {
		s.replyError("ERR MULTI calls can not be nested")
		return
	}
	s.transaction = new(transaction)
	s.replyOK()
}

func (s *session) queue(step command.Parsed) {
	t, size := s.transaction, len(step.Key)+len(step.Op)
	switch {
	case step.Wait:
		s.refuse(errNotInMulti("reg.wait"))
	case len(t.steps) == op.MaxSteps || t.bytes+size > op.MaxSize:
		s.refuse(fmt.Sprintf("ERR a transaction holds at most %d commands and %d bytes", op.MaxSteps, op.MaxSize))
	default:
		step.Key, step.Op = bytes.Clone(step.Key), bytes.Clone(step.Op)
		t.steps, t.bytes = append(t.steps, step), t.bytes+size
		s.replySimple("QUEUED")
	}
}

func (s *session) discard([][]byte) {
	if s.transaction == nil {
		s.replyError("ERR DISCARD without MULTI")
		return
	}
	s.transaction = nil
	s.replyOK()
}

func (s *session) exec([][]byte) {
	t := s.transaction
	s.transaction = nil
	switch {
	case t == nil:
		s.replyError("ERR EXEC without MULTI")
	case t.doomed:
		s.replyError("EXECABORT Transaction discarded because of previous errors.")
	case len(t.steps) == 0:
		s.reply(resp.AppendArray(s.scratch(), 0))
	default:
		if parsed, err := command.Multi(t.steps, nil); err != nil {
			s.replyError(err.Error())
		} else {
			s.startRequest(s.loop.newCall(), parsed)
		}
	}
}
