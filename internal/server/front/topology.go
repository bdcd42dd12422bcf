package front

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strconv"
	"sync"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
)

const errNotFounded = "CLUSTERDOWN this node is not part of a cluster yet: run regrid init, or check its --join"

var clusterID = fromAnyView(func(v *clusterView) string { return fmt.Sprintf("%016x", v.topology.Cluster) })

var clusterCommands = map[string]builtin{
	"slots":  fromView(func(v *clusterView, _ bool) []byte { return v.slots() }),
	"nodes":  fromView(func(v *clusterView, resp3 bool) []byte { return v.nodeLines.in(resp3) }),
	"shards": fromView(func(v *clusterView, resp3 bool) []byte { return v.shards.in(resp3) }),
	"myid":   fromAnyView(func(v *clusterView) string { return redisID(v.topology.Self) }),
	"id": {arity: 2, run: func(s *session, args [][]byte) {
		s.ownClient = true
		clusterID.run(s, args)
	}},
	"routes": {arity: -2, run: (*session).clusterRoutes},
	"info":   {arity: 2, run: (*session).clusterInfo},
	"keyslot": {arity: 3, run: func(s *session, args [][]byte) {
		s.replyInt(int64(keyslot.Of(args[0])))
	}},
}

// fromView is a command that a job answers, since a view takes milliseconds to make and render.
func fromView(render func(v *clusterView, resp3 bool) []byte) builtin {
	return builtin{arity: 2, run: func(s *session, _ [][]byte) {
		server, resp3 := s.server, s.resp3
		s.replyShared(func(context.Context) ([]byte, error) {
			view := server.currentView()
			if view == nil {
				return nil, refusal(errNotFounded)
			}
			return render(view, resp3), nil
		})
	}}
}

// fromAnyView is a command that asks for what never changes, so that the last view will do.
func fromAnyView(text func(*clusterView) string) builtin {
	first := fromView(func(v *clusterView, _ bool) []byte { return resp.AppendBulk(nil, text(v)) })
	return builtin{arity: 2, run: func(s *session, args [][]byte) {
		if view := s.server.view.Load(); view != nil {
			s.replyBulk(text(view))
		} else {
			first.run(s, args)
		}
	}}
}

// clusterView presents a Topology as a Redis Cluster in which every node is a
// primary without replicas. Where ownership is scattered a reply can take over a
// megabyte, so each is rendered once, when first asked for, and shared by all clients.
type clusterView struct {
	topology *Topology
	nodes    []*nodeView
	runs     []slotRun

	slots             func() []byte
	routes            func() (reply []byte, tag string)
	nodeLines, shards perProtocol
}

type nodeView struct {
	Node
	id, host string
	port     int64
	runs     []slotRun
	// encoded is the node as CLUSTER SLOTS gives it.
	encoded []byte
}

// slotRun is a range of slots with one owner.
type slotRun struct {
	first, last int64
	owner       *nodeView
}

// perProtocol is a reply that is rendered at most once for each version of RESP.
type perProtocol struct{ resp2, resp3 func() []byte }

func renderOnce(render func(resp3 bool) []byte) perProtocol {
	return perProtocol{
		resp2: sync.OnceValue(func() []byte { return render(false) }),
		resp3: sync.OnceValue(func() []byte { return render(true) }),
	}
}

func (p perProtocol) in(resp3 bool) []byte {
	if resp3 {
		return p.resp3()
	}
	return p.resp2()
}

// currentView returns nil until the cluster is founded.
func (s *Server) currentView() *clusterView {
	topology := s.backend.Topology()
	if topology == nil || len(topology.Nodes) == 0 {
		return nil
	}
	s.viewMu.Lock() // so that a crowd makes one view
	defer s.viewMu.Unlock()
	view := s.view.Load()
	if view == nil || view.topology != topology {
		view = newClusterView(topology)
		s.view.Store(view)
	}
	return view
}

func newClusterView(t *Topology) *clusterView {
	v := &clusterView{topology: t}
	v.slots, v.nodeLines, v.shards = sync.OnceValue(v.renderSlots), renderOnce(v.renderNodes), renderOnce(v.renderShards)
	v.routes = sync.OnceValues(v.renderRoutes)
	byID := make(map[engine.NodeID]*nodeView, len(t.Nodes))
	for _, node := range t.Nodes {
		byID[node.ID] = newNodeView(node)
		v.nodes = append(v.nodes, byID[node.ID])
	}
	fallback := cmp.Or(byID[t.Self], v.nodes[0])
	for slot, id := range &t.Owners {
		owner := cmp.Or(byID[id], fallback)
		if last := len(v.runs) - 1; last >= 0 && v.runs[last].owner == owner {
			v.runs[last].last++
		} else {
			v.runs = append(v.runs, slotRun{int64(slot), int64(slot), owner})
		}
	}
	for _, run := range v.runs {
		run.owner.runs = append(run.owner.runs, run)
	}
	return v
}

func newNodeView(node Node) *nodeView {
	n := &nodeView{Node: node, id: redisID(node.ID)}
	// A bad address leaves the host empty and the port 0, which is how Redis
	// reports an unknown one.
	host, port, _ := net.SplitHostPort(node.Addr)
	n.host = host
	n.port, _ = strconv.ParseInt(port, 10, 32)
	n.encoded = resp.AppendBulk(resp.AppendInt(resp.AppendBulk(resp.AppendArray(nil, 3), n.host), n.port), n.id)
	return n
}

// redisID pads a node's id to the 40 digits that Redis tools expect.
func redisID(id engine.NodeID) string { return fmt.Sprintf("%016x%024d", uint64(id), 0) }

func (v *clusterView) renderSlots() []byte {
	const rangeSize = len("*3\r\n:16383\r\n:16383\r\n")
	b := resp.AppendArray(make([]byte, 0, (len(v.runs)+1)*(rangeSize+len(v.nodes[0].encoded))), len(v.runs))
	for _, run := range v.runs {
		b = resp.AppendInt(resp.AppendInt(resp.AppendArray(b, 3), run.first), run.last)
		b = append(b, run.owner.encoded...)
	}
	return b
}

func (v *clusterView) renderNodes(resp3 bool) []byte {
	var text []byte
	for _, n := range v.nodes {
		flags, link := "master", "connected"
		if n.ID == v.topology.Self {
			flags = "myself,master"
		} else if n.Down {
			flags, link = "master,fail", "disconnected"
		}
		text = fmt.Appendf(text, "%s %s:%d@0 %s - 0 0 %d %s", n.id, n.host, n.port, flags, v.topology.Epoch, link)
		for _, run := range n.runs {
			text = strconv.AppendInt(append(text, ' '), run.first, 10)
			if run.last > run.first {
				text = strconv.AppendInt(append(text, '-'), run.last, 10)
			}
		}
		text = append(text, '\n')
	}
	return resp.AppendVerbatim(nil, string(text), resp3)
}

func (v *clusterView) renderShards(resp3 bool) []byte {
	b := resp.AppendArray(nil, len(v.nodes))
	for _, n := range v.nodes {
		b = resp.AppendArray(resp.AppendBulk(resp.AppendMap(b, 2, resp3), "slots"), 2*len(n.runs))
		for _, run := range n.runs {
			b = resp.AppendInt(resp.AppendInt(b, run.first), run.last)
		}
		b = n.appendShardNode(resp.AppendArray(resp.AppendBulk(b, "nodes"), 1), resp3)
	}
	return b
}

func (n *nodeView) appendShardNode(b []byte, resp3 bool) []byte {
	health := "online"
	if n.Down {
		health = "failed"
	}
	b = appendField(resp.AppendMap(b, 7, resp3), "id", n.id)
	b = appendIntField(b, "port", n.port)
	b = appendField(b, "ip", n.host)
	b = appendField(b, "endpoint", n.host)
	b = appendField(b, "role", "master")
	b = appendIntField(b, "replication-offset", 0)
	return appendField(b, "health", health)
}

// clusterInfo says only whether the cluster is founded, because clients stop using
// every slot when the state is not ok. Health is for regrid status to tell.
func (s *session) clusterInfo([][]byte) {
	server, resp3 := s.server, s.resp3
	s.replyShared(func(context.Context) ([]byte, error) {
		state, slots, nodes, epoch := "fail", 0, 1, uint64(0)
		if view := server.currentView(); view != nil {
			state, slots, nodes, epoch = "ok", keyslot.Count, len(view.nodes), view.topology.Epoch
		}
		return resp.AppendVerbatim(nil, string(appendLines(nil, []field{
			{"cluster_state", state}, {"cluster_slots_assigned", slots},
			{"cluster_known_nodes", nodes}, {"cluster_size", nodes}, {"cluster_current_epoch", epoch},
		})), resp3), nil
	})
}
