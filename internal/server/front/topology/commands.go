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

// Commands returns CLUSTER, and what cluster clients send beside it.
func (g *Guide) Commands() builtin.Table {
	clusterID := g.fromAnyView(func(t *Topology) string { return fmt.Sprintf("%016x", t.Cluster) })
	cluster := builtin.Table{
		"slots":  g.fromView(false, func(v *view, _ bool) []byte { return v.slots() }),
		"nodes":  g.fromView(true, func(v *view, resp3 bool) []byte { return v.nodeLines(resp3) }),
		"shards": g.fromView(false, func(v *view, resp3 bool) []byte { return v.shards(resp3) }),
		"myid":   g.fromAnyView(func(t *Topology) string { return RedisID(t.Self) }),
		"id": {Arity: 2, Run: func(c builtin.Client, args [][]byte) {
			c.SetOwn()
			clusterID.Run(c, args)
		}},
		"routes":  {Arity: -2, Run: g.clusterRoutes},
		"info":    {Arity: 2, Run: g.clusterInfo},
		"keyslot": {Arity: 3, Run: func(c builtin.Client, args [][]byte) { builtin.Int(c, int64(keyslot.Of(args[0]))) }},
	}
	// Any node serves any key, so the other three have nothing to change.
	nothing := builtin.NothingToDo(1)
	return builtin.Table{"cluster": {Arity: -2, Subcommands: cluster}, "asking": nothing, "readonly": nothing, "readwrite": nothing}
}

// replyFromViews answers by a job, since a view takes milliseconds to make and render.
func (g *Guide) replyFromViews(c builtin.Client, render func(*viewSet) []byte) {
	c.ReplyShared(func(context.Context) ([]byte, error) {
		views := g.views.of(g.current())
		if views == nil {
			return nil, builtin.Refusal(errNotFounded)
		}
		return render(views), nil
	})
}

// fromView is a command that lists the nodes. If it marksSelf, redis-cli keeps the address that it has dialled
// for this node, so a client port must then be the only one in the list.
func (g *Guide) fromView(marksSelf bool, render func(v *view, resp3 bool) []byte) builtin.Command {
	return builtin.Command{Arity: 2, Run: func(c builtin.Client, _ [][]byte) {
		origin, resp3, routesEach := c.Origin(), c.RESP3(), c.RoutesEachCommand()
		g.replyFromViews(c, func(views *viewSet) []byte {
			switch {
			case origin == builtin.Own:
				return render(views.own(), resp3)
			case routesEach:
				return render(views.alone(), resp3)
			case origin == builtin.Stock && marksSelf:
				return render(views.fromHere(), resp3)
			case g.cutOff.Load() && !marksSelf:
				return render(views.withoutSelf(), resp3)
			}
			return render(views.stock(), resp3)
		})
	}}
}

// fromAnyView is a command that asks for what never changes, so that the last view will do.
func (g *Guide) fromAnyView(text func(*Topology) string) builtin.Command {
	return builtin.Command{Arity: 2, Run: func(c builtin.Client, _ [][]byte) {
		if views := g.views.latest.Load(); views != nil {
			builtin.Bulk(c, text(views.Topology))
		} else {
			g.replyFromViews(c, func(views *viewSet) []byte { return resp.AppendBulk(nil, text(views.Topology)) })
		}
	}}
}

func (g *Guide) clusterRoutes(c builtin.Client, args [][]byte) {
	if len(args) == 2 && bytes.EqualFold(args[1], []byte("news")) {
		g.replyWithNews(c, args[0])
		return
	}
	if len(args) > 1 {
		builtin.Error(c, builtin.ErrSyntax)
		return
	}
	known, resp3 := string(bytes.Join(args, nil)), c.RESP3()
	g.replyFromViews(c, func(views *viewSet) []byte {
		reply, tag := views.own().routes()
		if known == tag {
			return resp.AppendNull(nil, resp3)
		}
		return reply
	})
}

func (g *Guide) clusterInfo(c builtin.Client, _ [][]byte) {
	resp3 := c.RESP3()
	c.ReplyShared(func(context.Context) ([]byte, error) {
		h, nodes, epoch := health{}, 1, uint64(0)
		if views := g.views.of(g.current()); views != nil {
			h, nodes, epoch = g.checkup.of(views.Topology), len(views.Nodes), views.Epoch
		}
		text := fmt.Sprintf("cluster_state:%s\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%d\r\ncluster_slots_pfail:%d\r\ncluster_slots_fail:%d\r\n"+
			"cluster_known_nodes:%d\r\ncluster_size:%[6]d\r\ncluster_current_epoch:%d\r\ncluster_my_epoch:%[7]d\r\n",
			h.state(), h.ok+h.doubtful+h.failed, h.ok, h.doubtful, h.failed, nodes, epoch)
		return resp.AppendVerbatim(nil, text, resp3), nil
	})
}
