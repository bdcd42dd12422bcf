package topology

import (
	"bytes"
	"context"
	"fmt"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

const errNotFounded = "CLUSTERDOWN this node is not part of a cluster yet: run regrid init, or check its --join"

// source has the views of a node's Topology.
type source struct {
	current func() *Topology
	views   cache
}

// Commands returns CLUSTER, and what cluster clients send beside it. They call current only from a job.
func Commands(current func() *Topology) builtin.Table {
	s := &source{current: current}
	clusterID := s.fromAnyView(func(t *Topology) string { return fmt.Sprintf("%016x", t.Cluster) })
	cluster := builtin.Table{
		"slots":  s.fromView(func(v *view, _ bool) []byte { return v.slots() }),
		"nodes":  s.fromView(func(v *view, resp3 bool) []byte { return v.nodeLines(resp3) }),
		"shards": s.fromView(func(v *view, resp3 bool) []byte { return v.shards(resp3) }),
		"myid":   s.fromAnyView(func(t *Topology) string { return RedisID(t.Self) }),
		"id": {Arity: 2, Run: func(c builtin.Client, args [][]byte) {
			c.SetOwn()
			clusterID.Run(c, args)
		}},
		"routes":  {Arity: -2, Run: s.clusterRoutes},
		"info":    {Arity: 2, Run: s.clusterInfo},
		"keyslot": {Arity: 3, Run: func(c builtin.Client, args [][]byte) { builtin.Int(c, int64(keyslot.Of(args[0]))) }},
	}
	// Any node serves any key, so the other three have nothing to change.
	nothing := builtin.NothingToDo(1)
	return builtin.Table{"cluster": {Arity: -2, Subcommands: cluster}, "asking": nothing, "readonly": nothing, "readwrite": nothing}
}

// replyFromViews answers by a job, since a view takes milliseconds to make and render.
func (s *source) replyFromViews(c builtin.Client, render func(*viewPair) []byte) {
	c.ReplyShared(func(context.Context) ([]byte, error) {
		views := s.views.of(s.current())
		if views == nil {
			return nil, builtin.Refusal(errNotFounded)
		}
		return render(views), nil
	})
}

func (s *source) fromView(render func(v *view, resp3 bool) []byte) builtin.Command {
	return builtin.Command{Arity: 2, Run: func(c builtin.Client, _ [][]byte) {
		own, resp3 := c.Origin() == builtin.Own, c.RESP3()
		s.replyFromViews(c, func(views *viewPair) []byte {
			if own {
				return render(views.own(), resp3)
			}
			return render(views.stock(), resp3)
		})
	}}
}

// fromAnyView is a command that asks for what never changes, so that the last view will do.
func (s *source) fromAnyView(text func(*Topology) string) builtin.Command {
	return builtin.Command{Arity: 2, Run: func(c builtin.Client, _ [][]byte) {
		if views := s.views.latest.Load(); views != nil {
			builtin.Bulk(c, text(views.Topology))
		} else {
			s.replyFromViews(c, func(views *viewPair) []byte { return resp.AppendBulk(nil, text(views.Topology)) })
		}
	}}
}

func (s *source) clusterRoutes(c builtin.Client, args [][]byte) {
	if len(args) > 1 {
		builtin.Error(c, builtin.ErrSyntax)
		return
	}
	known, resp3 := string(bytes.Join(args, nil)), c.RESP3()
	s.replyFromViews(c, func(views *viewPair) []byte {
		reply, tag := views.own().routes()
		if known == tag {
			return resp.AppendNull(nil, resp3)
		}
		return reply
	})
}

func (s *source) clusterInfo(c builtin.Client, _ [][]byte) {
	resp3 := c.RESP3()
	c.ReplyShared(func(context.Context) ([]byte, error) {
		var v *view
		if views := s.views.of(s.current()); views != nil {
			v = views.stock()
		}
		return resp.AppendVerbatim(nil, v.info(), resp3), nil
	})
}
