package front

import (
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

var pong = op.AppendText(nil, op.Status, "PONG")

// ping serves ECHO too.
func (s *session) ping(args [][]byte) {
	switch n := len(args); {
	case n <= 1 && s.onlyListens():
		s.pong(args)
	case n == 0:
		s.say(pong)
	case n == 1:
		s.say(op.AppendText(nil, op.Bulk, args[0]))
	default:
		s.say(op.AppendText(nil, op.Error, builtin.ErrArity("ping")))
	}
}

func (s *session) selectDatabase(args [][]byte) {
	if string(args[0]) == "0" {
		s.say(op.AppendOK(nil))
	} else {
		s.replyError(command.ErrDatabase.Error()) // The steps behind it are meant for that database.
	}
}

// timeStep is TIME in a transaction, which gives the owner's.
var timeStep = command.Parsed{
	Op:      (&op.Op{Code: op.Eval, Flags: op.ReadOnly | op.NoKey, Value: []byte("return redis.call('TIME')")}).Append(nil),
	Several: true, Keyless: true,
}

func (s *session) time([][]byte) {
	if s.transaction.IsOpen() {
		s.queue(timeStep)
		return
	}
	now := time.Now()
	b := resp.AppendBulkInt(resp.AppendArray(s.scratch(), 2), now.Unix())
	s.reply(resp.AppendBulkInt(b, int64(now.Nanosecond()/1000)))
}
