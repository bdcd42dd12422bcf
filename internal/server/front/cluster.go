package front

import (
	"bytes"
	"context"
	"fmt"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/topology"
)

const errNotFounded = "CLUSTERDOWN this node is not part of a cluster yet: run regrid init, or check its --join"

var clusterID = fromAnyView(func(t *topology.Topology) string { return fmt.Sprintf("%016x", t.Cluster) })

var clusterCommands = map[string]builtin{
	"slots":  fromView(func(v *topology.View, _ bool) []byte { return v.Slots() }),
	"nodes":  fromView(func(v *topology.View, resp3 bool) []byte { return v.Nodes(resp3) }),
	"shards": fromView(func(v *topology.View, resp3 bool) []byte { return v.Shards(resp3) }),
	"myid":   fromAnyView(func(t *topology.Topology) string { return topology.RedisID(t.Self) }),
	"id": {arity: 2, run: func(s *session, args [][]byte) {
		s.ownClient, s.onClusterPort = true, false
		clusterID.run(s, args)
	}},
	"routes": {arity: -2, run: (*session).clusterRoutes},
	"info":   {arity: 2, run: (*session).clusterInfo},
	"keyslot": {arity: 3, run: func(s *session, args [][]byte) {
		s.replyInt(int64(keyslot.Of(args[0])))
	}},
}

// replyFromViews answers by a job, since a view takes milliseconds to make and render.
func (s *session) replyFromViews(render func(*topology.Views) []byte) {
	server := s.server
	s.replyShared(func(context.Context) ([]byte, error) {
		views := server.views.Of(server.backend.Topology())
		if views == nil {
			return nil, refusal(errNotFounded)
		}
		return render(views), nil
	})
}

func fromView(render func(v *topology.View, resp3 bool) []byte) builtin {
	return builtin{arity: 2, run: func(s *session, _ [][]byte) {
		own, resp3 := s.ownClient, s.resp3
		s.replyFromViews(func(views *topology.Views) []byte {
			if own {
				return render(views.Own(), resp3)
			}
			return render(views.Stock(), resp3)
		})
	}}
}

// fromAnyView is a command that asks for what never changes, so that the last view will do.
func fromAnyView(text func(*topology.Topology) string) builtin {
	return builtin{arity: 2, run: func(s *session, _ [][]byte) {
		if views := s.server.views.Latest(); views != nil {
			s.replyBulk(text(views.Topology))
		} else {
			s.replyFromViews(func(views *topology.Views) []byte { return resp.AppendBulk(nil, text(views.Topology)) })
		}
	}}
}

func (s *session) clusterRoutes(args [][]byte) {
	if len(args) > 1 {
		s.replyError(errSyntax)
		return
	}
	known, resp3 := string(bytes.Join(args, nil)), s.resp3
	s.replyFromViews(func(views *topology.Views) []byte {
		reply, tag := views.Own().Routes()
		if known == tag {
			return resp.AppendNull(nil, resp3)
		}
		return reply
	})
}

func (s *session) clusterInfo([][]byte) {
	server, resp3 := s.server, s.resp3
	s.replyShared(func(context.Context) ([]byte, error) {
		var view *topology.View
		if views := server.views.Of(server.backend.Topology()); views != nil {
			view = views.Stock()
		}
		return resp.AppendVerbatim(nil, view.Info(), resp3), nil
	})
}
