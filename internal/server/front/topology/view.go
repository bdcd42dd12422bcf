package topology

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/engine"
)

// view presents a Topology as a Redis Cluster in which every node is a
// primary without replicas. Where ownership is scattered a reply can take over a
// megabyte, so each is rendered once, when first asked for, and shared by all clients.
type view struct {
	topology *Topology
	nodes    []*nodeView
	byID     map[engine.NodeID]*nodeView
	runs     []slotRun
	// counter is nil unless it has the first run, and could be named by a cluster port too.
	counter *nodeView

	// These give the replies to the subcommands of CLUSTER.
	slots             func() []byte
	routes            func() (reply []byte, tag string)
	nodeLines, shards func(resp3 bool) []byte

	// These are for the Advice.
	table    func() *routing.Table
	index    func() *routing.Index
	unseated func() []int
}

type nodeView struct {
	Node
	// place is its index among the nodes.
	place    int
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

// renderOnce renders a reply at most once for each version of RESP.
func renderOnce(render func(resp3 bool) []byte) func(resp3 bool) []byte {
	in2, in3 := sync.OnceValue(func() []byte { return render(false) }), sync.OnceValue(func() []byte { return render(true) })
	return func(resp3 bool) []byte {
		if resp3 {
			return in3()
		}
		return in2()
	}
}

// newView names all nodes but the counter by their cluster ports, unless that is zero.
func newView(t *Topology, counter engine.NodeID) *view {
	v := &view{topology: t}
	v.slots, v.nodeLines, v.shards = sync.OnceValue(v.renderSlots), renderOnce(v.renderNodes), renderOnce(v.renderShards)
	v.table, v.routes = sync.OnceValue(v.makeTable), sync.OnceValues(v.renderRoutes)
	v.index = sync.OnceValue(func() *routing.Index { return routing.NewIndex(v.table()) })
	v.unseated = sync.OnceValue(v.findUnseated)
	v.byID = make(map[engine.NodeID]*nodeView, len(t.Nodes))
	for place, node := range t.Nodes {
		v.byID[node.ID] = &nodeView{Node: node, place: place, id: RedisID(node.ID)}
		v.nodes = append(v.nodes, v.byID[node.ID])
	}
	fallback := cmp.Or(v.byID[t.Self], v.nodes[0])
	for slot, id := range &t.Owners {
		owner := cmp.Or(v.byID[id], fallback)
		if last := len(v.runs) - 1; last >= 0 && v.runs[last].owner == owner {
			v.runs[last].last++
		} else {
			v.runs = append(v.runs, slotRun{int64(slot), int64(slot), owner})
		}
	}
	for _, run := range v.runs {
		run.owner.runs = append(run.owner.runs, run)
	}
	if i := slices.IndexFunc(v.runs, func(run slotRun) bool { return run.owner.ID == counter }); i > 0 {
		v.runs = slices.Concat(v.runs[i:], v.runs[:i]) // Some clients ask only the first for DBSIZE.
	}
	for _, n := range v.nodes {
		if counter != 0 && n.ID != counter {
			n.placeAt(cmp.Or(n.ClusterAddr, n.Addr))
		} else {
			n.placeAt(n.Addr)
		}
	}
	if first := v.runs[0].owner; first.ID == counter && first.ClusterAddr != "" && len(v.runs) > 1 {
		v.counter = first
	}
	return v
}

func (n *nodeView) placeAt(addr string) {
	// A bad address leaves the host empty and the port 0, which is how Redis
	// reports an unknown one.
	host, port, _ := net.SplitHostPort(addr)
	n.host = host
	n.port, _ = strconv.ParseInt(port, 10, 32)
	n.encoded = resp.AppendBulk(resp.AppendInt(resp.AppendBulk(resp.AppendArray(nil, 3), n.host), n.port), n.id)
}

// RedisID pads a node's id to the 40 digits that Redis tools expect.
func RedisID(id engine.NodeID) string { return fmt.Sprintf("%016x%024d", uint64(id), 0) }

// portedRuns leaves the counter's client port just its first slot. Only a cluster port can send a client away from a node that is cut off.
func (v *view) portedRuns() []slotRun {
	if v.counter == nil {
		return v.runs
	}
	twin, first := *v.counter, v.runs[0]
	twin.placeAt(twin.ClusterAddr)
	runs := []slotRun{{first.first, first.first, v.counter}}
	for i, run := range v.runs {
		if i == 0 {
			run.first++
		}
		if run.owner == v.counter {
			run.owner = &twin
		}
		if run.first <= run.last {
			runs = append(runs, run)
		}
	}
	return runs
}

func (v *view) renderSlots() []byte {
	const rangeSize = len("*3\r\n:16383\r\n:16383\r\n")
	runs := v.portedRuns()
	b := resp.AppendArray(make([]byte, 0, (len(runs)+1)*(rangeSize+len(v.nodes[0].encoded))), len(runs))
	for _, run := range runs {
		b = resp.AppendInt(resp.AppendInt(resp.AppendArray(b, 3), run.first), run.last)
		b = append(b, run.owner.encoded...)
	}
	return b
}

func (v *view) renderNodes(resp3 bool) []byte {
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

func (v *view) renderShards(resp3 bool) []byte {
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
	b = resp.AppendField(resp.AppendMap(b, 7, resp3), "id", n.id)
	b = resp.AppendIntField(b, "port", n.port)
	b = resp.AppendField(b, "ip", n.host)
	b = resp.AppendField(b, "endpoint", n.host)
	b = resp.AppendField(b, "role", "master")
	b = resp.AppendIntField(b, "replication-offset", 0)
	return resp.AppendField(b, "health", health)
}
