package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/store"
)

// The map gives some of the old disk's slots to a newcomer that has died, so the empty disk never gets them.
func TestAnEmptyDiskIsNotReadyWhileASlotCountsOnTheOldOne(t *testing.T) {
	grid := layOut(t, local.Options{Nodes: 7})
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), "--replicas", "3"))
	awaitNodes(t, grid, 7)
	newcomer, victim := addNode(t, grid), grid.Nodes[3]
	start(t, newcomer)
	eventually(t, "the newcomer is in the map", func() bool { return strings.Contains(newcomer.LogTail(50), "entered the cluster map") })
	newcomer.Kill()
	wipe(t, victim)
	start(t, victim)
	eventually(t, "it is ready, or waits for the old disk's slots", func() bool {
		code, body := get(t, victim, "/readyz")
		if code == http.StatusOK {
			var st status.Status
			out, _ := grid.Run(t.Context(), "status", "--json") // it fails while the newcomer is down
			must(t, json.Unmarshal(out, &st))
			if i := slices.IndexFunc(st.Nodes, func(n status.Node) bool { return n.State == "replaced" && n.Slots > 0 }); i >= 0 {
				t.Fatalf("it is ready, and the old disk is a member of %d slots", st.Nodes[i].Slots)
			}
		}
		return code == http.StatusOK || strings.Contains(body, "the disk that it replaced")
	})
	start(t, newcomer)
	awaitOK(t, victim, "/readyz")
}

func TestANodeOfTwoIsNotReadyAndTheOnlyReplicaIs(t *testing.T) {
	t.Parallel()
	awaitOK(t, found(t, local.Options{Nodes: 1}).Nodes[0], "/readyz")
	grid := found(t, local.Options{Nodes: 3})
	operate(t, grid, "node", "remove", "n3", "--force")
	awaitNodes(t, grid, 2)
	eventually(t, "it says why it is not ready", func() bool {
		code, body := get(t, grid.Nodes[0], "/readyz")
		if code == http.StatusOK {
			t.Fatal("it is ready")
		}
		return strings.Contains(body, "bare majority")
	})
}

// claim is the first step of an init that is then cut short.
func claim(t *testing.T, grid *local.Cluster) *clustermap.Map {
	t.Helper()
	var nodes []clustermap.Node
	for _, addr := range grid.Addrs() {
		hello, err := cluster.HelloCall.Call(t.Context(), plain, addr, patience, cluster.None{})
		must(t, err)
		nodes = append(nodes, hello.Node)
	}
	first, err := clustermap.Found(nodes, 3, time.Minute)
	must(t, err)
	for _, addr := range grid.Addrs() {
		_, err = cluster.ClaimCall.Call(t.Context(), plain, addr, patience, first)
		must(t, err)
	}
	return first
}

// A node founds its slots only on a data file that has never held any.
func TestALateInitDoesNotStartLostSlotsEmpty(t *testing.T) {
	t.Parallel()
	// Each takes the third node's data away. It is given the directory as it was when the node was claimed.
	for name, lose := range map[string]func(t *testing.T, node *local.Node, claimed string){
		"the data file is lost": func(t *testing.T, node *local.Node, _ string) {
			must(t, os.Remove(filepath.Join(node.Dir, store.DataFile)))
		},
		"an early copy is put back": func(_ *testing.T, node *local.Node, claimed string) { node.Dir = claimed },
		"release 4 has left the claim": func(t *testing.T, node *local.Node, claimed string) {
			must(t, os.Remove(filepath.Join(node.Dir, store.DataFile)))
			early, err := identity.Load(claimed)
			must(t, err)
			file, err := identity.Load(node.Dir)
			must(t, err)
			must(t, file.Update(func(r *identity.Record) error { r.Founding = early.Record().Founding; return nil }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			grid := layOut(t, local.Options{Nodes: 3})
			must(t, grid.Start(t.Context()))
			first, claimed := claim(t, grid), filepath.Join(t.TempDir(), "copy")
			grid.Nodes[2].Kill()
			must(t, os.CopyFS(claimed, os.DirFS(grid.Nodes[2].Dir)))
			for _, addr := range grid.Addrs()[:2] {
				_, err := cluster.FoundCall.Call(t.Context(), plain, addr, patience, first.Cluster)
				must(t, err)
			}
			heal(t, grid)
			grid.Nodes[0].Kill()
			eventually(t, "two nodes save a key", func() bool { return say(t, plain, grid.Nodes[1].Addr, "SET k saved") == "OK" })

			grid.Kill()
			must(t, os.Remove(filepath.Join(grid.Nodes[1].Dir, store.DataFile)))
			lose(t, grid.Nodes[2], claimed)
			must(t, grid.Start(t.Context()))
			expectRefusal(t, grid, "", "init", "--timeout", "8s")
			awaitProblem(t, grid, "regrid recover")
			expect(t, plain, grid.Nodes[0].Addr, "GET k", "ERR CLUSTERDOWN")
		})
	}
}
