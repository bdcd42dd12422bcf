package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/backup"
	"github.com/regrid/regrid/internal/check/local"
)

// The importing machine has the right time here, and the cluster a wrong one.
func TestAClusterWithAWrongClockRepeatsNoToken(t *testing.T) {
	t.Parallel()
	grid := foundBriefly(t, local.Options{Nodes: 1})
	c := dialClient(t, grid)
	importAt := func(skew time.Duration) (backup.Imported, error) {
		options := backup.ImportOptions{Partial: true, Progress: noProgress, Clock: func() time.Time { return time.Now().Add(skew) }}
		options.Prefix = "{t}"
		return backup.Import(t.Context(), c, strings.NewReader(`{"key":"{t}k","version":1,"value":"v"}`), options)
	}
	if _, err := importAt(time.Hour); err == nil || !strings.Contains(err.Error(), "tokens could fall") {
		t.Errorf("a cluster that is an hour behind gives %v", err)
	}

	const lag = 3 * time.Second
	earlierFloor := time.Now().Add(lag).Sub(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)).Milliseconds() * 4096
	_, err := importAt(lag)
	must(t, err)
	reply, err := plain.Do(t.Context(), grid.Nodes[0].Addr, "LEASE.ACQUIRE", "{t}lease", "me", "60000")
	if must(t, err); reply.Elems[1].Int <= earlierFloor {
		t.Errorf("the token is %d, though an earlier import may have begun at %d", reply.Elems[1].Int, earlierFloor)
	}

	if imported, err := importAt(-time.Hour); err != nil || imported.After < earlierFloor {
		t.Errorf("a cluster that is an hour ahead tells the next import to start after %d (%v)", imported.After, err)
	}
}
