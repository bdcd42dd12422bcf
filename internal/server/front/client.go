package front

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/front/login"
)

func (s *session) clientInfo([][]byte) {
	s.reply(resp.AppendVerbatim(s.scratch(), s.describe(), s.resp3))
}

func (s *session) describe() string {
	p := &s.profile
	return fmt.Sprintf("id=%d addr=%s name=%s age=%d db=0 qbuf=%d oll=%d omem=%d tot-mem=%d user=%s resp=%d lib-name=%s lib-ver=%s\n",
		s.id, s.addr, p.Name, (s.server.clock(time.Now())-s.connected)/time.Second, len(s.input), s.calls.length, s.unsent, s.held.Load(),
		s.userName(), login.Protocol(s.resp3), p.Library, p.LibraryVersion)
}

func (s *session) listClients([][]byte) {
	server, resp3 := s.server, s.resp3
	s.replyLater(server.jobs.Limit(s.user, func(context.Context) ([]byte, error) {
		var list strings.Builder
		server.eachSession(func(other *session) { list.WriteString(other.describe()) })
		return resp.AppendVerbatim(nil, list.String(), resp3), nil
	}))
}

func (s *session) killClient(args [][]byte) {
	server, filter, wanted := s.server, builtin.Lower(args[0]), string(args[1])
	if filter != "id" && filter != "addr" {
		s.replyError("ERR syntax error: use CLIENT KILL ID id, or CLIENT KILL ADDR host:port")
		return
	}
	s.replyLater(server.jobs.Limit(s.user, builtin.Logged(server.config.Log, client{s}, fmt.Sprintf("CLIENT KILL %s %s", filter, builtin.Printable(args[1])), func(context.Context) ([]byte, error) {
		var killed int64
		server.eachSession(func(other *session) {
			if filter == "id" && fmt.Sprint(other.id) == wanted || filter == "addr" && other.addr.String() == wanted {
				other.close()
				killed++
			}
		})
		return resp.AppendInt(nil, killed), nil
	})))
}
