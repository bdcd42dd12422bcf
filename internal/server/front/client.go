package front

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

// profile is what is known of a client, and seldom needed.
type profile struct {
	name, library, libraryVersion string
	connected                     time.Duration
	loginFailures                 int
}

var clientCommands = map[string]builtin{
	"id":       {arity: 2, run: func(s *session, _ [][]byte) { s.replyInt(int64(s.id)) }},
	"getname":  {arity: 2, run: (*session).getName},
	"setname":  {arity: 3, run: func(s *session, args [][]byte) { s.setLabel(&s.profile.name, args[0]) }},
	"setinfo":  {arity: 4, run: (*session).setInfo},
	"info":     {arity: 2, run: func(s *session, _ [][]byte) { s.replyText(s.describe()) }},
	"tracking": {arity: -3, run: (*session).tracking},
	"caching":  {arity: -3, run: func(s *session, _ [][]byte) { s.replyError(errNoCaching) }},
	"list":     {arity: 2, run: (*session).listClients},
	"kill":     {arity: 4, run: (*session).killClient},
}

const errNoCaching = "ERR client-side caching is not supported, because a cached read could be stale: turn it off in the client"

// parseName keeps a label from forging a field or a line of CLIENT LIST.
func parseName(name []byte) (string, error) {
	if len(name) > maxNameBytes || bytes.ContainsFunc(name, func(c rune) bool { return c < '!' || c > '~' }) {
		return "", refusal(fmt.Sprintf("ERR Client names cannot contain spaces, newlines or special characters, or exceed %d bytes.", maxNameBytes))
	}
	return string(name), nil
}

func (s *session) setLabel(label *string, arg []byte) {
	name, err := parseName(arg)
	if err != nil {
		s.replyError(err.Error())
		return
	}
	*label = name
	s.replyOK()
}

func (s *session) getName([][]byte) {
	if s.profile.name == "" {
		s.reply(resp.AppendNull(s.scratch(), s.resp3))
	} else {
		s.replyBulk(s.profile.name)
	}
}

func (s *session) setInfo(args [][]byte) {
	switch lower(args[0]) {
	case "lib-name":
		s.setLabel(&s.profile.library, args[1])
	case "lib-ver":
		s.setLabel(&s.profile.libraryVersion, args[1])
	default:
		s.replyError(fmt.Sprintf("ERR Unrecognized option '%s'", printable(args[0])))
	}
}

func (s *session) tracking(args [][]byte) {
	if lower(args[0]) == "off" {
		s.replyOK()
	} else {
		s.replyError(errNoCaching)
	}
}

func (s *session) replyText(text string) { s.reply(resp.AppendVerbatim(s.scratch(), text, s.resp3)) }

func (s *session) describe() string {
	p := &s.profile
	return fmt.Sprintf("id=%d addr=%s name=%s age=%d db=0 qbuf=%d oll=%d omem=%d tot-mem=%d user=%s resp=%d lib-name=%s lib-ver=%s\n",
		s.id, s.addr, p.name, (s.server.clock(time.Now())-p.connected)/time.Second, len(s.input), s.calls.length, s.unsent, s.held.Load(),
		s.userName(), s.protocol(), p.library, p.libraryVersion)
}

func (s *session) listClients([][]byte) {
	server, resp3 := s.server, s.resp3
	s.replyLater(server.limited(func(context.Context) ([]byte, error) {
		var list strings.Builder
		server.eachSession(func(other *session) { list.WriteString(other.describe()) })
		return resp.AppendVerbatim(nil, list.String(), resp3), nil
	}))
}

func (s *session) killClient(args [][]byte) {
	server, filter, wanted := s.server, lower(args[0]), string(args[1])
	if filter != "id" && filter != "addr" {
		s.replyError("ERR syntax error: use CLIENT KILL ID id, or CLIENT KILL ADDR host:port")
		return
	}
	s.replyLater(server.limited(s.logged(fmt.Sprintf("CLIENT KILL %s %s", filter, printable(args[1])), func(context.Context) ([]byte, error) {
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
