//go:build linux

package e2e

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/chaos/proxy"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

func TestAFarSiteOwnsNothingUnlessItIsPreferred(t *testing.T) {
	grid := layOut(t, local.Options{Nodes: 3})
	var network proxy.Network
	for i, node := range grid.Nodes {
		listener, err := network.Listen("127.0.0.1:0", node, node.PeerAddr)
		must(t, err)
		t.Cleanup(func() { must(t, listener.Close()) })
		node.PeerAdvertise = listener.Addr().String()
		node.Flags = slices.Concat(node.Flags, []string{"--zone", []string{"east", "centre", "west"}[i]})
	}
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context()))
	west := grid.Nodes[2]
	network.Impose(func(from, to proxy.Host) proxy.Effect {
		if from == west || to == west {
			return proxy.Effect{Delay: 30 * time.Millisecond}
		}
		return proxy.Effect{}
	})
	westOwns := func(slots int) (line status.Node) {
		eventually(t, "the cluster is healthy with its new owners", func() bool {
			var st status.Status
			out, err := grid.Run(t.Context(), "status", "--json")
			if err != nil {
				return false
			}
			must(t, json.Unmarshal(out, &st))
			line = st.Nodes[2]
			return st.Healthy && line.Owns == slots
		})
		return line
	}

	if line := westOwns(0); !line.Far || line.DistanceMillis < 60 {
		t.Errorf("the far node's line is %+v", line)
	}
	routes, err := plain.Do(t.Context(), west.Addr, "CLUSTER", "NODES")
	must(t, err)
	for line := range strings.Lines(text(routes)) {
		if strings.Contains(line, "myself") != strings.HasSuffix(strings.TrimSpace(line), "connected") {
			t.Errorf("clients are told: %s", line)
		}
	}

	if _, err := grid.Run(t.Context(), "prefer", "north"); err == nil || !strings.Contains(err.Error(), `no node is in zone "north"`) {
		t.Errorf("an unknown zone: %v", err)
	}
	_, err = grid.Run(t.Context(), "prefer", "west")
	must(t, err)
	westOwns(16384)
	_, err = grid.Run(t.Context(), "prefer", "--none")
	must(t, err)
	eventually(t, "no zone is preferred", func() bool {
		out, _ := grid.Run(t.Context(), "status")
		return strings.Contains(string(out), "Far from a majority")
	})
}
