package e2e

import (
	"os"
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
