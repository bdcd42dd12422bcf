package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/cluster"
)

// An empty node joins only through its --join, so that must name whichever node survives.
func TestDeployedNodesThatLostTheirVolumesFindTheSurvivor(t *testing.T) {
	t.Parallel()
	for _, file := range []string{"kubernetes.yml", "regrid.env"} {
		settings, err := os.ReadFile("../../deploy/" + file)
		must(t, err)
		seeds := strings.Count(string(regexp.MustCompile(`REGRID_JOIN.*`).Find(settings)), ":8400")
		grid := found(t, local.Options{Nodes: 5})
		emptied := grid.Nodes[:4]
		for _, node := range emptied {
			wipe(t, node)
			node.Join = nil
			for _, seed := range grid.Nodes[:seeds] {
				node.Join = append(node.Join, seed.PeerAddr)
			}
		}
		for _, node := range emptied {
			start(t, node)
		}
		for _, node := range emptied {
			eventually(t, node.Name+" is in the cluster, by the --join of "+file, func() bool {
				hello, err := cluster.HelloCall.Call(t.Context(), plain, node.Addr, patience, cluster.None{})
				return err == nil && hello.Founded
			})
		}
		grid.Kill()
	}
}

// kubectl plays five pods of an old template, of which $UNREADY are not ready. It ends the rollout at its first eviction or second look.
// test/containers/rollout.sh has a real control plane.
const kubectl = `#!/bin/sh
case $2 in
statefulset) mkdir "$0.asked" && echo test,5,2,2,new ;;
pods) for i in 0 1 2 3 4; do case $UNREADY in *$i*) ready=False ;; *) ready=True ;; esac; echo "regrid-$i,uid$i,old,$ready,"; done ;;
*) echo "evicted $3"; exit 1 ;;
esac`

func TestARolloutTakesAPodOnlyWhileAllOthersAreReady(t *testing.T) {
	t.Parallel()
	// Any other strategy deletes pods by itself, whatever the state of those with lower numbers.
	if !strings.Contains(readFile(t, "../../deploy", "kubernetes.yml"), "\n  updateStrategy: {type: OnDelete}\n") {
		t.Error("Kubernetes replaces the pods by itself")
	}
	for unready, want := range map[string]string{
		"":   "evicted /api/v1/namespaces/test/pods/regrid-4/eviction\n",
		"1":  "evicted /api/v1/namespaces/test/pods/regrid-1/eviction\n",
		"01": "waiting until ready: regrid-0 regrid-1\n",
		"04": "waiting until ready: regrid-0 regrid-4\n",
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, "kubectl"), []byte(kubectl), 0o700))
		rollout := exec.CommandContext(t.Context(), "../../deploy/rollout.sh")
		rollout.Env = append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH"), "UNREADY="+unready)
		if out, _ := rollout.CombinedOutput(); !strings.HasPrefix(string(out), want) {
			t.Errorf("with pods %q not ready: %s", unready, out)
		}
	}
}
