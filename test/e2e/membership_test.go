package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

// plantedKeys is enough for every node of these clusters to own several.
const plantedKeys = 200

func plantedKey(i int) string { return "planted:" + strconv.Itoa(i) }

// plant writes registers that are then left alone.
func plant(t *testing.T, node *local.Node) {
	t.Helper()
	s := session{addr: node.Addr}
	defer s.close()
	for i := range plantedKeys {
		eventually(t, "a write succeeds", func() bool {
			_, err := s.do("SET", plantedKey(i), strconv.Itoa(i))
			return err == nil
		})
	}
}

// missing returns the planted registers that are absent.
func missing(t *testing.T, node *local.Node) (keys []string) {
	t.Helper()
	s := session{addr: node.Addr}
	defer s.close()
	for i := range plantedKeys {
		eventually(t, "a read succeeds", func() bool {
			reply, err := s.do("GET", plantedKey(i))
			if err == nil && text(reply) != strconv.Itoa(i) {
				keys = append(keys, plantedKey(i))
			}
			return err == nil
		})
	}
	return keys
}

func expectPlanted(t *testing.T, node *local.Node) {
	t.Helper()
	if keys := missing(t, node); len(keys) > 0 {
		t.Errorf("%d registers are gone, such as %s", len(keys), keys[0])
	}
}

// operate runs a command that must succeed, and returns its output.
func operate(t *testing.T, grid *local.Cluster, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	out, err := grid.Run(ctx, args...)
	must(t, err)
	return string(out)
}

// expectRefusal runs a command that must fail with the given words.
func expectRefusal(t *testing.T, grid *local.Cluster, words string, args ...string) {
	t.Helper()
	if _, err := grid.Run(t.Context(), args...); err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("regrid %v: got %v, want a failure with %q", args, err, words)
	}
}

// awaitProblem waits until status, which must fail all along, has the given words.
// A node that has just started or lost a peer needs a moment to know.
func awaitProblem(t *testing.T, grid *local.Cluster, words string, flags ...string) {
	t.Helper()
	eventually(t, "status says "+words, func() bool {
		out, err := grid.Run(t.Context(), append([]string{"status"}, flags...)...)
		if err == nil {
			t.Fatalf("status is content, and should say %q:\n%s", words, out)
		}
		return strings.Contains(err.Error(), words)
	})
}

func statusOf(t *testing.T, grid *local.Cluster) (st status.Status) {
	t.Helper()
	out, err := grid.Run(t.Context(), "status", "--json")
	must(t, json.Unmarshal(out, &st))
	if st.Healthy != (err == nil) {
		t.Fatalf("healthy is %v, but the command ended with %v", st.Healthy, err)
	}
	return st
}

// awaitNodes waits for a healthy cluster of exactly n running nodes.
func awaitNodes(t *testing.T, grid *local.Cluster, n int) (st status.Status) {
	t.Helper()
	defer func() {
		if t.Failed() {
			_ = st.Render(t.Output(), true)
		}
	}()
	eventually(t, fmt.Sprint(n, " nodes are healthy"), func() bool {
		st = statusOf(t, grid)
		return st.Healthy && len(st.Nodes) == n && !slices.ContainsFunc(st.Nodes, func(n status.Node) bool { return n.State != status.Up })
	})
	return st
}

func addNode(t *testing.T, grid *local.Cluster) *local.Node {
	t.Helper()
	node, err := grid.Add()
	must(t, err)
	return node
}

// ownerAddrs returns each slot's owner as one node's CLUSTER SLOTS has it. After CLUSTER ID, that names client ports.
func ownerAddrs(t *testing.T, node *local.Node) []string {
	t.Helper()
	c := talkTo(t, "tcp", node.Addr)
	defer c.conn.Close()
	reply := c.pipeline("CLUSTER ID", "CLUSTER SLOTS")[1]
	must(t, reply.Err())
	owners := make([]string, keyslot.Count)
	for _, run := range reply.Elems {
		for slot := run.Elems[0].Int; slot <= run.Elems[1].Int; slot++ {
			owners[slot] = fmt.Sprintf("%s:%d", run.Elems[2].Elems[0].Bytes, run.Elems[2].Elems[1].Int)
		}
	}
	return owners
}

func TestGrowAndReplaceEveryOriginalNode(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	plant(t, grid.Nodes[0])
	expectRefusal(t, grid, "add a node first", "node", "remove", "n1")
	expectRefusal(t, grid, "no node is named", "node", "remove", "n9")
	for range 3 {
		addNode(t, grid)
	}
	must(t, grid.Start(t.Context()))
	// A cluster is healthy also while a stand-in has yet to hand some slots to their preferred owner.
	eventually(t, "each node owns and holds its share", func() bool {
		uneven := func(n status.Node) bool { return n.Owns < keyslot.Count/7 || n.Slots > keyslot.Count*4/7 }
		nodes := awaitNodes(t, grid, 6).Nodes
		if i := slices.IndexFunc(nodes, uneven); i >= 0 {
			t.Logf("%s owns %d slots and holds %d", nodes[i].Name, nodes[i].Owns, nodes[i].Slots)
			return false
		}
		return true
	})
	for _, node := range grid.Nodes[:3] {
		operate(t, grid, "node", "remove", node.Name)
		node.Kill()
	}
	awaitNodes(t, grid, 3)
	expectPlanted(t, grid.Nodes[5])

	removed := grid.Nodes[0]
	must(t, removed.Start())
	must(t, removed.WaitListening(t.Context()))
	expectPlanted(t, removed)
	awaitNodes(t, grid, 3)
}

func TestInitGoesOnAfterBeingCutShort(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 3})
	must(t, grid.Start(t.Context()))
	awaitProblem(t, grid, "regrid init")
	expectRefusal(t, grid, "at least 5 nodes", "init", "--replicas", "5")

	first := claim(t, grid)
	if out, err := regrid(t, nil, "init", "--addr", grid.Nodes[0].Addr); err == nil || !strings.Contains(out, "an earlier init") {
		t.Errorf("an init of one claimed node: %v: %s", err, out)
	}
	_, err := cluster.FoundCall.Call(t.Context(), plain, grid.Nodes[1].Addr, patience, first.Cluster)
	must(t, err)
	grid.Kill()

	must(t, grid.Start(t.Context()))
	operate(t, grid, "init")
	plant(t, grid.Nodes[0])
	operate(t, grid, "init")
	expectRefusal(t, grid, "founded earlier", "init", "--replicas", "1")
	expectPlanted(t, grid.Nodes[2])
	if st := awaitNodes(t, grid, 3); st.RetryWindow != "1m0s" {
		t.Errorf("the retry window is %s", st.RetryWindow)
	}
}

func TestInitWarnsOfOneCopyAndOfNodesLeftOut(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 3})
	grid.Nodes[2].Join = nil
	must(t, grid.Start(t.Context()))
	first, stranger := grid.Nodes[0].Addr, grid.Nodes[2].Addr
	for _, step := range [][]string{
		{"each slot has one copy", "init", "--addr", first},
		{stranger + " is not in the cluster", "init", "--addr", first + "," + stranger},
	} {
		if out, err := regrid(t, nil, step[1:]...); err != nil || !strings.Contains(out, step[0]) {
			t.Errorf("%v: %v: %s", step[1:], err, out)
		}
	}
	eventually(t, "status notes the one copy", func() bool {
		out, _ := regrid(t, nil, "status", "--addr", first) // it fails while the second node joins
		return strings.Contains(out, "Note: Each slot has one copy")
	})
}

func TestRacingInitsFoundOneCluster(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 3})
	must(t, grid.Start(t.Context()))
	var inits sync.WaitGroup
	for _, window := range []string{"1m", "1m", "2m", "3m"} {
		inits.Go(func() { _ = grid.Init(t.Context(), "--retry-window", window) })
	}
	inits.Wait()
	awaitNodes(t, grid, 3)
}

func TestClusterSlotsFollowsAFailoverOnNodesThatDoNotHoldTheSlot(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 7})
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), "--replicas", "3"))
	dead := grid.Nodes[0]
	dead.Kill()
	eventually(t, "all nodes name the same, live, owners", func() bool {
		owners := ownerAddrs(t, grid.Nodes[1])
		return !slices.Contains(owners, dead.Addr) &&
			!slices.ContainsFunc(grid.Nodes[2:], func(n *local.Node) bool { return !slices.Equal(ownerAddrs(t, n), owners) })
	})
	awaitProblem(t, grid, "regrid node remove n1")
}

func TestADeadNodeIsRepairedAndTakenBack(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 4, Flags: []string{"--repair-after", "2s"}})
	plant(t, grid.Nodes[0])
	grid.Nodes[1].Kill()
	eventually(t, "the dead node is out", func() bool {
		st := statusOf(t, grid)
		return st.Healthy && st.Nodes[1].State == "out" && st.Nodes[1].Slots == 0
	})
	expectPlanted(t, grid.Nodes[0])
	must(t, grid.Start(t.Context()))
	awaitNodes(t, grid, 4)
}

// Taking one of them out sends slots toward the other.
func TestRepairGoesOnPastMovesTowardDeadNodes(t *testing.T) {
	grid := layOut(t, local.Options{Nodes: 10, Flags: []string{"--repair-after", "2s"}})
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), "--replicas", "5"))
	plant(t, grid.Nodes[0])
	awaitNodes(t, grid, 10)
	grid.Nodes[2].Kill()
	grid.Nodes[7].Kill()
	eventually(t, "both dead nodes are out", func() bool {
		st := statusOf(t, grid)
		return st.Healthy && st.Nodes[2].State == "out" && st.Nodes[7].State == "out"
	})
	expectPlanted(t, grid.Nodes[0])
}

func TestHotSlotsAreSpreadOverOwners(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	var keys []string
	for i := 0; len(keys) < 3; i++ {
		if key := fmt.Sprint("hot", i); keyslot.Of([]byte(key)) < keyslot.Count/4 {
			keys = append(keys, key) // all with the first owner
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for i := range 6 {
		load.Go(func() {
			s := session{addr: grid.Nodes[i%3].Addr}
			defer s.close()
			for n := 0; ctx.Err() == nil; n++ {
				_, _ = s.do("GET", keys[n%3]) // only the load matters
			}
		})
	}
	eventually(t, "each node owns one hot slot", func() bool {
		owners, distinct := ownerAddrs(t, grid.Nodes[0]), map[string]bool{}
		for _, key := range keys {
			distinct[owners[keyslot.Of([]byte(key))]] = true
		}
		return len(distinct) == 3
	})
}

// With one replica, the node that the map wants for a slot is never the one that
// has it, so only the owner can tell it where to send requests meanwhile.
func TestASlotIsFoundWhileItWaitsToMove(t *testing.T) {
	grid := found(t, local.Options{Nodes: 1})
	plant(t, grid.Nodes[0])
	newcomer := addNode(t, grid)
	start(t, newcomer)
	eventually(t, "the newcomer has slots to take", func() bool {
		return !strings.HasPrefix(say(t, plain, newcomer.Addr, "CLUSTER SLOTS"), "ERR CLUSTERDOWN") &&
			slices.Contains(ownerAddrs(t, newcomer), newcomer.Addr)
	})
	var reads sync.WaitGroup
	for i := range plantedKeys {
		reads.Go(func() { expect(t, plain, newcomer.Addr, "GET "+plantedKey(i), strconv.Itoa(i)) })
	}
	reads.Wait()
}
