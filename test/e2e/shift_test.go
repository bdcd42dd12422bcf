package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
)

func TestAShiftsQuotaDoesNotStartAgainIfTheClocksStepBack(t *testing.T) {
	t.Parallel()
	clockFile := filepath.Join(t.TempDir(), "clock")
	must(t, os.WriteFile(clockFile, []byte("0"), 0o600))
	ctx, grid := t.Context(), found(t, local.Options{Nodes: 1, Binary: buildWithClockFaults(t)})
	c, node := dialClient(t, grid), grid.Nodes[0]
	node.Kill()
	node.Env = append(node.Env, "CHAOS_CLOCK_FILE="+clockFile)
	must(t, node.Start())
	var shift client.Quota
	eventually(t, "a shift is booked before its end", func() bool {
		shift = c.QuotaUntil("shift", 600, time.Now().Add(2*time.Second))
		return got(shift.Take(ctx, 600)) == client.Usage{Applied: true, Used: 600}
	})
	must(t, os.WriteFile(clockFile, []byte("-20"), 0o600))
	eventually(t, "the count expires", func() bool { return got(shift.Used(ctx)) == int64(0) })
	same(t, got(shift.Take(ctx, 600)), client.Usage{Ended: true})
}
