package front

import (
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// ping serves ECHO too.
func (s *session) ping(args [][]byte) {
	switch n := len(args); {
	case n <= 1 && s.onlyListens():
		s.pong(args)
	case n == 0:
		s.replySimple("PONG")
	case n == 1:
		s.reply(resp.AppendBulk(s.scratch(), args[0]))
	default:
		s.replyError(builtin.ErrArity("ping"))
	}
}

func (s *session) selectDatabase(args [][]byte) {
	if string(args[0]) == "0" {
		s.replyOK()
	} else {
		s.replyError(command.ErrDatabase.Error())
	}
}

func (s *session) time([][]byte) {
	now := time.Now()
	b := resp.AppendBulkInt(resp.AppendArray(s.scratch(), 2), now.Unix())
	s.reply(resp.AppendBulkInt(b, int64(now.Nanosecond()/1000)))
}
