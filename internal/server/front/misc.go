package front

import (
	"bytes"
	"context"
	"time"

	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/resp"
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
		s.replyError(errArity("ping"))
	}
}

func (s *session) selectDatabase(args [][]byte) {
	if string(args[0]) == "0" {
		s.replyOK()
	} else {
		s.replyError("ERR DB index is out of range: there is only database 0")
	}
}

func (s *session) time([][]byte) {
	now := time.Now()
	b := resp.AppendBulkInt(resp.AppendArray(s.scratch(), 2), now.Unix())
	s.reply(resp.AppendBulkInt(b, int64(now.Nanosecond()/1000)))
}

// admin serves REGRID verb [body].
func (s *session) admin(args [][]byte) {
	server, verb := s.server, lower(args[0])
	switch {
	case len(args) > 2:
		s.replyError(errArity("regrid"))
	case verb != "status" && s.role < creds.Admin:
		s.replyError(s.denial("regrid "+string(printable(args[0])), creds.Admin))
	default:
		body := bytes.Join(args[1:], nil)
		s.replyLater(server.limited(func(ctx context.Context) ([]byte, error) {
			reply, err := server.backend.Admin(ctx, verb, body)
			if err != nil {
				return nil, refusal("ERR " + err.Error())
			}
			return resp.AppendBulk(nil, reply), nil
		}))
	}
}
