//go:build linux

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/chaos/proxy"
	"github.com/regrid/regrid/internal/check/local"
)

// The value takes four seconds to arrive, which is far longer than a peer may be silent.
func TestANodeCatchesUpOnALargeValueOverANarrowLink(t *testing.T) {
	grid := layOut(t, local.Options{Nodes: 3})
	var network proxy.Network
	for _, node := range grid.Nodes {
		listener, err := network.Listen("127.0.0.1:0", node, node.PeerAddr)
		must(t, err)
		t.Cleanup(func() { must(t, listener.Close()) })
		node.PeerAdvertise = listener.Addr().String()
	}
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context()))
	heal(t, grid)
	late := grid.Nodes[2]
	held := func() (bytes float64) {
		_, page := get(t, late, "/metrics")
		_, rest, _ := strings.Cut(page, "\nregrid_live_bytes ")
		_, _ = fmt.Sscan(rest, &bytes) // A node that is starting holds nothing yet.
		return bytes
	}
	var before float64
	eventually(t, "it reports its size", func() bool { before = held(); return before > 0 })
	must(t, late.Stop())
	eventually(t, "the value is written", func() bool {
		return say(t, plain, grid.Nodes[0].Addr, "SET large "+strings.Repeat("v", 1<<20)) == "OK"
	})
	network.Impose(func(_, to proxy.Host) proxy.Effect {
		if to == late {
			return proxy.Effect{ByteTime: 4 * time.Microsecond}
		}
		return proxy.Effect{}
	})
	must(t, late.Start())
	must(t, late.WaitListening(t.Context()))
	eventually(t, "it has the value", func() bool { return held() >= before+1<<19 })
}
