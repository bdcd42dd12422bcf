package e2e

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/release"
)

// primaries returns the addresses to which a stock cluster client would send SCAN and DBSIZE.
func primaries(t *testing.T, node *local.Node) (addrs []string) {
	reply := talkTo(t, "tcp", node.Addr).pipeline("CLIENT SETINFO LIB-NAME go-redis", "CLUSTER SLOTS")[1]
	must(t, reply.Err())
	for _, run := range reply.Elems {
		addrs = append(addrs, fmt.Sprintf("%s:%d", run.Elems[2].Elems[0].Bytes, run.Elems[2].Elems[1].Int))
	}
	return slices.Compact(slices.Sorted(slices.Values(addrs)))
}

// countAt adds up what DBSIZE and SCAN give at each address, as a library that keeps its list of nodes. A cluster port gives no count.
func countAt(t *testing.T, addrs []string) (counted, listed int) {
	for _, addr := range addrs {
		c := talkTo(t, "tcp", addr)
		eventually(t, "a count, or the advice to use a plain client", func() bool {
			reply := c.pipeline("DBSIZE")[0]
			counted += int(reply.Int)
			return reply.Err() == nil || strings.Contains(reply.Err().Error(), "with a plain client")
		})
		for cursor := ""; cursor != "0"; {
			page := c.pipeline("SCAN " + cmp.Or(cursor, "0") + " COUNT 100")[0]
			must(t, page.Err())
			cursor, listed = text(page.Elems[0]), listed+len(page.Elems[1].Elems)
		}
	}
	return counted, listed
}

// expectEachKeyOnce expects that of the sum of the counts, and of each address's scan.
func expectEachKeyOnce(t *testing.T, addrs ...string) {
	t.Helper()
	if counted, listed := countAt(t, addrs); counted != plantedKeys || listed != len(addrs)*plantedKeys {
		t.Errorf("%s count %d keys and list %d, of %d", addrs, counted, listed, plantedKeys)
	}
}

// Stock clients seldom ask for the slots again, so one that asked while a node was down never learns of it.
func TestClusterClientsGetEachKeyOnceHoweverOldTheirView(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	plant(t, grid.Nodes[0])
	views := [][]string{primaries(t, grid.Nodes[0])}
	for i, node := range grid.Nodes {
		other := grid.Nodes[(i+1)%3]
		node.Kill()
		eventually(t, "the dead node is flagged", func() bool { return strings.Contains(say(t, plain, other.Addr, "CLUSTER NODES"), ",fail ") })
		views = append(views, primaries(t, other))
		heal(t, grid)
		eventually(t, "it is not flagged", func() bool { return !strings.Contains(say(t, plain, other.Addr, "CLUSTER NODES"), "fail") })
		expectEachKeyOnce(t, node.Addr)
	}
	for _, view := range views {
		expectEachKeyOnce(t, view...)
	}
}

// To a node, two frozen peers are like a cut.
func TestANodeThatIsCutOffSendsClusterClientsAway(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	node := grid.Nodes[0]
	port, err := net.ResolveTCPAddr("tcp", node.Addr)
	must(t, err)
	port.Port += local.ClusterPortOffset
	answers := func(socket net.Conn) bool {
		must(t, socket.SetDeadline(time.Now().Add(patience)))
		_, _ = socket.Write([]byte("INCR k\r\n")) // the read fails too
		_, err := resp.NewReader(socket).Read()
		return err == nil
	}
	dial := func(addr string) net.Conn {
		socket, err := net.Dial("tcp", addr)
		must(t, err)
		t.Cleanup(func() { socket.Close() })
		return socket
	}
	cluster, plain := dial(port.String()), dial(node.Addr)
	grid.Nodes[1].Pause()
	grid.Nodes[2].Pause()
	eventually(t, "the cluster port hangs up", func() bool { return !answers(cluster) })
	if answers(dial(port.String())) || !answers(plain) {
		t.Error("a new cluster client is answered, or a plain one is not")
	}
	if listed := primaries(t, node); slices.Contains(listed, node.Addr) || slices.Contains(listed, port.String()) {
		t.Errorf("it lists itself among %s", listed)
	}
	grid.Nodes[1].Resume()
	grid.Nodes[2].Resume()
	eventually(t, "the port serves again", func() bool { return answers(dial(port.String())) })
	eventually(t, "it lists itself again", func() bool { return slices.Contains(primaries(t, node), port.String()) })
}

func TestAnUpgradedClusterNamesItsClusterPortsOnlyWhenTold(t *testing.T) {
	t.Parallel()
	const step = "regrid configure --cluster-ports on"
	grid := found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V5)}).With(binary)
	plant(t, grid.Nodes[0])
	must(t, grid.Stop())
	startOn(t, binary, grid.Nodes...)
	heal(t, grid)
	awaitStep(t, grid, step)
	if named := primaries(t, grid.Nodes[1]); slices.ContainsFunc(named, func(addr string) bool { return !slices.Contains(grid.Addrs(), addr) }) {
		t.Errorf("clients are sent to %s", named)
	}
	expectOutput(t, grid, "configure --cluster-ports on", true, "are on")
	eventually(t, "a cluster client counts each key once", func() bool {
		counted, _ := countAt(t, primaries(t, grid.Nodes[1]))
		return counted == plantedKeys
	})
	if out, _ := grid.Run(t.Context(), "status"); strings.Contains(string(out), step) {
		t.Errorf("status still asks:\n%s", out)
	}
}

func TestNodesStartThoughTheirDefaultClusterPortsAreTaken(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 3})
	for _, node := range grid.Nodes[1:] {
		addr, err := net.ResolveTCPAddr("tcp", node.Addr)
		must(t, err)
		addr.Port += local.ClusterPortOffset
		other, err := net.ListenTCP("tcp", addr)
		must(t, err)
		t.Cleanup(func() { other.Close() })
	}
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context()))
	awaitStep(t, grid, "for lack of a cluster port on n2, n3")
}
