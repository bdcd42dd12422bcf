package front

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/topology"
)

// twoNodes is the view of node 1, which owns only the key "here".
func twoNodes(eldest engine.NodeID) *topology.Topology {
	t := &topology.Topology{
		Self: 1, Elders: []engine.NodeID{eldest},
		Nodes: []topology.Node{{ID: 1, Addr: "h:1", ClusterAddr: "h:11"}, {ID: 2, Addr: "h:2", ClusterAddr: "h:12"}},
	}
	for slot := range t.Owners {
		t.Owners[slot] = 2
	}
	t.Owners[keyslot.Of([]byte("here"))] = 1
	t.Members = func(slot uint16) []engine.NodeID { return t.Owners[slot : slot+1] }
	return t
}

func (r *rig) dialAs(library string) *testClient {
	c := r.dial()
	if library != "" {
		c.converse("CLIENT SETINFO LIB-NAME " + library + " -> OK")
	}
	return c
}

// clusterPort returns the rig as it is seen through a second listener.
func (r *rig) clusterPort() *rig {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(r.t, err)
	go func() { _ = r.server.Serve(listener, ClusterPort) }()
	other := *r
	other.addr = listener.Addr().String()
	return &other
}

// Nothing shows that the client has asked another node too.
func TestClusterPortListsEveryKey(t *testing.T) {
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		_, keys := newKeyspace(r)
		r.topology.Store(twoNodes(2))
		for _, library := range []string{"", "ioredis", "go-redis", "redis-py"} {
			if got, _ := r.clusterPort().dialAs(library).scanFrom("0", "COUNT 1000"); !slices.Equal(slices.Sorted(slices.Values(got)), keys) {
				t.Errorf("%q got %d of %d keys", library, len(got), len(keys))
			}
		}
	})
}

func TestClusterPortRefusesEveryStockCount(t *testing.T) {
	r := startRig(t, Config{})
	newKeyspace(r)
	r.topology.Store(twoNodes(2))
	port := r.clusterPort()
	for _, library := range []string{"", "go-redis", "Lettuce", "ioredis", "node-redis", "redis-py"} {
		r.dialAs(library).converse("DBSIZE -> 220")
		port.dialAs(library).converse("DBSIZE -> -ERR the sum of this client's counts could be wrong...")
	}
	port.dial().converse(`CLUSTER ID -> "0000000000000000"` + "\nDBSIZE -> 220")
}

// A command that is sent away can be overtaken.
func TestClusterPortServesAnyKey(t *testing.T) {
	r := startRig(t, Config{})
	r.topology.Store(twoNodes(2))
	for _, library := range []string{"", "node-redis", "redis-py", "go-redis(,go1.26)"} {
		r.clusterPort().dialAs(library).converse(`INCR k -> "k"`)
	}
}

func TestIoredisIsShownOnlyTheNodeThatItAsks(t *testing.T) {
	r := startRig(t, Config{})
	r.topology.Store(twoNodes(2))
	for _, port := range []*rig{r, r.clusterPort()} {
		for _, name := range []string{"ioredis-cluster(refresher)", "ioredisClusterRefresher", "ioredis-cluster(refresher):refusé"} {
			c := port.dial()
			c.do("CLIENT SETNAME " + name)
			c.converse(fmt.Sprintf(`CLUSTER SLOTS -> [[0 16383 ["h" 1 %q]]]`, topology.RedisID(1)))
		}
	}
}

// After a refusal, it would repeat a transaction at another node, without its WATCH.
func TestIoredisWithAnOldListIsServed(t *testing.T) {
	r := startRig(t, Config{})
	r.topology.Store(twoNodes(2))
	r.clusterPort().dialAs("ioredis").converse(`INCR here -> "here"`)
}

func TestClientPortListsItselfAsTheOnlyOne(t *testing.T) {
	r := startRig(t, Config{})
	r.topology.Store(twoNodes(2))
	for port, want := range map[*rig]string{r: `(?s) h:1@.* h:12@`, r.clusterPort(): `(?s) h:11@.* h:2@`} {
		if got := port.dial().do("CLUSTER NODES").Bytes; !regexp.MustCompile(want).Match(got) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestStockClientsKnowOneOwnerByItsClientPort(t *testing.T) {
	r := startRig(t, Config{})
	stock, own := r.dial(), r.dial()
	ports := func(c *testClient) (ports [3]int64) {
		for i, run := range c.do("CLUSTER SLOTS").Elems {
			ports[i] = run.Elems[2].Elems[1].Int
		}
		return ports
	}
	for _, c := range []struct {
		clusterAddrs [4]string
		want         [3]int64
	}{
		{[4]string{"h:11", "h:12", "h:13", "h:14"}, [3]int64{2, 13, 14}},
		{[4]string{"", "h:12", "h:13", "h:14"}, [3]int64{2, 13, 14}}, // The first node owns nothing.
		{[4]string{"h:11", "h:12", "h:13", ""}, [3]int64{4, 12, 13}}, // redis-py sends DBSIZE to the first alone.
		{[4]string{}, [3]int64{2, 3, 4}},
	} {
		view := &topology.Topology{Self: 4}
		for i, addr := range []string{"h:1", "h:2", "h:3", "h:4"} {
			view.Nodes = append(view.Nodes, topology.Node{ID: engine.NodeID(i + 1), Addr: addr, ClusterAddr: c.clusterAddrs[i]})
		}
		view.Owners[0], view.Owners[1] = 2, 3
		r.topology.Store(view)
		own.do("CLUSTER ID")
		if got, ours := ports(stock), ports(own); got != c.want || ours != [3]int64{2, 3, 4} {
			t.Errorf("with %q stock clients are sent to %d, and ours to %d", c.clusterAddrs, got, ours)
		}
	}
}

func TestOnlyOneOfTheNodesWithoutAClusterPortCounts(t *testing.T) {
	r := startRig(t, Config{})
	newKeyspace(r)
	const refusal = "-ERR the sum of this client's counts could be wrong, since nodes lack cluster ports: call DBSIZE with a plain client at "
	for clusterAddrs, replies := range map[[3]string][3]string{
		{}:                   {"220", refusal + "h:1,...", refusal + "h:1,..."},
		{"h:11"}:             {"220", "220", refusal + "h:2,..."},
		{"h:11", "h:12", ""}: {"220", "220", "220"},
	} {
		for self, want := range replies {
			view := &topology.Topology{Self: engine.NodeID(self + 1)}
			for i, addr := range clusterAddrs {
				view.Nodes = append(view.Nodes, topology.Node{ID: engine.NodeID(i + 1), Addr: fmt.Sprint("h:", i+1), ClusterAddr: addr})
			}
			r.topology.Store(view)
			r.dial().converse("DBSIZE -> " + want + "\nCLUSTER ID -> ...\nDBSIZE -> 220")
		}
	}
}

func TestTheCountersClientPortHasJustOneSlot(t *testing.T) {
	r := startRig(t, Config{})
	r.topology.Store(twoNodes(2))
	var got []string
	for _, run := range r.dial().do("CLUSTER SLOTS").Elems {
		got = append(got, fmt.Sprintf("%d-%d:%d", run.Elems[0].Int, run.Elems[1].Int, run.Elems[2].Elems[1].Int))
	}
	here := keyslot.Of([]byte("here"))
	if want := fmt.Sprintf("[0-0:2 1-%d:12 %d-%[2]d:11 %d-16383:12]", here-1, here, here+1); fmt.Sprint(got) != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
