package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/release"
)

// restartOn is one step of a rolling upgrade, or of the way back.
func restartOn(t *testing.T, grid *local.Cluster, node *local.Node, binary string) {
	t.Helper()
	must(t, node.Stop())
	node.Binary = binary
	must(t, grid.Start(t.Context()))
	eventually(t, "the next node may go", func() bool {
		code, _ := get(t, node, "/readyz")
		return code == http.StatusOK
	})
}

// awaitStep waits until the status names a step of the upgrade, healthy or not.
func awaitStep(t *testing.T, grid *local.Cluster, words string) {
	t.Helper()
	eventually(t, "status says "+words, func() bool {
		out, _ := grid.Run(t.Context(), "status")
		return strings.Contains(string(out), words)
	})
}

// expectOutput runs a command against the cluster, and checks whether it failed and what it said.
func expectOutput(t *testing.T, grid *local.Cluster, command string, succeeds bool, want string) {
	t.Helper()
	out, err := grid.Run(t.Context(), strings.Fields(command)...)
	said := string(out)
	if err != nil {
		said = err.Error()
	}
	if (err == nil) != succeeds || !strings.Contains(said, want) {
		t.Errorf("regrid %s should say %q, and succeed: %t. It said:\n%s", command, want, succeeds, said)
	}
}

func TestAFinishIsRefusedIfSomeSlotsAreDownThoughTheMapCanChange(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5, Binary: previous.Binary(t, release.V7)}, "--replicas", "3").With(binary)
	plant(t, grid.Nodes[0])
	must(t, grid.Stop())
	var absent []string
	for _, node := range grid.Nodes {
		file, err := identity.Load(node.Dir)
		must(t, err)
		if slices.Contains(file.Record().Map.Members(paxos.SystemSlot), file.NodeID()) {
			node.Binary = binary
			start(t, node)
		} else {
			absent = append(absent, node.Name)
		}
	}
	eventually(t, "the map has changed", func() bool {
		_, _ = grid.Run(t.Context(), "resume", "--automatic", "on") // The status tells.
		return statusOf(t, grid).AutoResume
	})
	refusal := "the release of " + strings.Join(absent, ", ") + " is not known"
	awaitStep(t, grid, refusal)
	expectOutput(t, grid, "upgrade finish", false, "is not known")
	heal(t, grid) // with those two on release 7
	expectPlanted(t, grid.Nodes[0])
}

// plantTimed stores a key and a lease that last for a century, and returns a check of both.
func plantTimed(t *testing.T, node *local.Node, name string) (check func()) {
	t.Helper()
	century, lease := fmt.Sprint(100*year*1000), name+":lease"
	eventually(t, "a key is set", func() bool { return say(t, plain, node.Addr, "SET "+name+" 1 PX "+century) == "OK" })
	grant, err := plain.Do(t.Context(), node.Addr, "LEASE.ACQUIRE", lease, "me", century)
	must(t, err)
	expect(t, plain, node.Addr, fmt.Sprint("SET ", name, ":token ", grant.Elems[1].Int), "OK")
	return func() {
		t.Helper()
		expect(t, plain, node.Addr, "INCRBY "+name+" 0", "1")
		expectRenewal(t, node.Addr, lease, name+":token")
		expectCentury(t, node.Addr, name)
		expectCentury(t, node.Addr, lease)
	}
}

func TestAnUpgradeGoesOneNodeAtATimeAndCanGoBackUntilItIsFinished(t *testing.T) {
	t.Parallel()
	old := previous.Binary(t, release.V7)
	grid := layOut(t, local.Options{Nodes: 3, Binary: old}).With(binary)
	must(t, grid.Start(t.Context()))
	t.Cleanup(grid.Kill)
	expectOutput(t, grid, "init", false, "runs an older release")
	must(t, grid.With(old).Init(t.Context()))
	plant(t, grid.Nodes[0])
	checkEarlier := plantTimed(t, grid.Nodes[0], "earlier")
	load := startLoad(t, func(lane int) func(string) (int64, bool) { return retryingCaller(t, grid.Addrs(), lane) })
	expectOutput(t, grid, "status --wait 1m", true, "runs an older release than this command")
	expectOutput(t, grid, "upgrade finish", false, "still runs the previous release")

	restartOn(t, grid, grid.Nodes[0], binary)
	awaitStep(t, grid, "The previous release still runs on n2, n3.")
	expectOutput(t, grid, "upgrade finish", false, "still runs on n2, n3.")
	expectOutput(t, grid.With(old), "status --wait 1m", true, "Healthy")
	for _, node := range grid.Nodes[1:] {
		restartOn(t, grid, node, binary)
	}
	load.awaitProgress()
	awaitStep(t, grid, "for good: regrid upgrade finish")
	checkEarlier()
	checkLater := plantTimed(t, grid.Nodes[0], "later")

	// All go back at once, so what they serve was stored by the new release.
	must(t, grid.Stop())
	for _, node := range grid.Nodes {
		node.Binary = old
	}
	heal(t, grid)
	load.awaitProgress()
	expectPlanted(t, grid.Nodes[0])
	checkEarlier()
	checkLater()

	for _, node := range grid.Nodes[:2] {
		restartOn(t, grid, node, binary)
	}
	last := grid.Nodes[2]
	must(t, last.Stop())
	must(t, grid.Nodes[1].Stop())
	awaitStep(t, grid, "the release of n2, n3 is not known")
	expectOutput(t, grid, "upgrade finish", false, "the release of n2, n3 is not known")
	restartOn(t, grid, last, binary)
	for range 2 {
		expectOutput(t, grid, "upgrade finish", true, "protocol and format 8")
	}
	load.awaitProgress()

	must(t, last.Stop())
	if got := formatOf(readData(t, last)); got != uint32(release.Current) {
		t.Errorf("the data file has format %d", got)
	}
	last.Binary = old
	must(t, last.Start())
	if last.Wait() == nil || !strings.Contains(last.LogTail(1), "has format 6, and this release reads") {
		t.Errorf("the previous release should refuse the directory, but said: %s", last.LogTail(1))
	}
	restartOn(t, grid, last, binary)
	load.verify(last.Addr)
	expectPlanted(t, last)
	checkEarlier()
	checkLater()
}
