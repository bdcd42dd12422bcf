package front

import (
	"net"
	"regexp"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/topology"
)

// clusterPort returns the rig as it is seen through a second listener.
func (r *rig) clusterPort() *rig {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(r.t, err)
	go func() { _ = r.server.Serve(listener, ClusterPort) }()
	other := *r
	other.addr = listener.Addr().String()
	return &other
}

func TestClusterPortLeavesListingToTheClientPort(t *testing.T) {
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		newKeyspace(r)
		r.topology.Store(twoNodes(2))
		r.dial().converse("DBSIZE -> 220")
		r.clusterPort().dial().converse(`
			DBSIZE                          -> 0
			SCAN 0 COUNT 1000               -> ["0" []]
			SCAN 0 MATCH {*}19 COUNT 1000   -> ["0" []]
			SCAN 0 COUNT 0                  -> -ERR syntax error
			CLUSTER ID                      -> "0000000000000000"
			DBSIZE                          -> 220`)
		c := r.clusterPort().dial()
		for _, forOneNode := range []string{"0 MATCH {tag}*", "4294967296", "0 ENDSLOT 16384"} {
			if page := c.do("SCAN " + forOneNode + " COUNT 1"); string(page.Elems[0].Bytes) == "0" {
				t.Errorf("SCAN %s gave %s", forOneNode, page)
			}
		}
	})
}

func TestClusterPortRefusesWhatCanBePartOfNoSum(t *testing.T) {
	r := startRig(t, Config{})
	newKeyspace(r)
	r.topology.Store(twoNodes(1))
	for library, refused := range map[string]bool{"": true, "ioredis": true, "node-redis": false} {
		c := r.clusterPort().dialAs(library)
		for _, command := range []string{"SCAN 0", "DBSIZE"} {
			if got := c.do(command).String(); strings.Contains(got, "out of date") != refused {
				t.Errorf("%s from %q gave %s", command, library, got)
			}
		}
	}
	here, counter := r.clusterPort().dialAs("redis-py"), r.dialAs("redis-py")
	for range 2 {
		if got := here.do("DBSIZE").String(); !strings.Contains(got, "target_nodes") {
			t.Errorf("a DBSIZE by itself gave %s", got)
		}
		counter.converse("DBSIZE -> 220")
		here.converse("DBSIZE -> 0")
	}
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
