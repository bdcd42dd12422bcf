package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
)

const (
	lockCount = 30
	lockTerm  = 10 * time.Minute
)

// locks are leases and plain expiries on all owners, which were taken between two times.
type locks struct {
	t             *testing.T
	before, after time.Time
}

func takeLocks(t *testing.T, addr string) locks {
	t.Helper()
	l := locks{t: t, before: time.Now()}
	for i := range lockCount {
		say(t, plain, addr, fmt.Sprintf("LEASE.ACQUIRE lease%d holder %d", i, lockTerm.Milliseconds()))
		expect(t, plain, addr, fmt.Sprintf("SET expiry%d holder NX PX %d", i, lockTerm.Milliseconds()), "OK")
	}
	l.after = time.Now()
	return l
}

// expectLeft checks that no lock of a kind will end early, or later than its term and the lateness.
func (l locks) expectLeft(addr, kind string, lateness time.Duration) {
	l.t.Helper()
	term := lockTerm
	if kind == "lease" {
		term += lockTerm / 100
	}
	for i := range lockCount {
		asked := time.Now()
		millis, err := strconv.Atoi(say(l.t, plain, addr, fmt.Sprint("PTTL ", kind, i)))
		must(l.t, err)
		left := time.Duration(millis) * time.Millisecond
		if least, most := term-time.Since(l.before), term-asked.Sub(l.after)+lateness; left < least || left > most {
			l.t.Fatalf("%s%d has %v left, not between %v and %v", kind, i, left, least, most)
		}
	}
}

func (l locks) expectOnTime(addr string) {
	l.t.Helper()
	l.expectLeft(addr, "lease", time.Second)
	l.expectLeft(addr, "expiry", time.Second)
}

// startAndAwaitReady waits no longer than a rolling restart must.
func startAndAwaitReady(t *testing.T, grid *local.Cluster) {
	t.Helper()
	must(t, grid.Start(t.Context()))
	for _, node := range grid.Nodes {
		eventually(t, node.Name+" is ready", func() bool {
			status, _ := get(t, node, "/readyz")
			return status == http.StatusOK
		})
	}
}

func TestLocksCountOnThroughRestarts(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	l := takeLocks(t, grid.Nodes[0].Addr)
	time.Sleep(2 * time.Second) // so that a fresh start would show
	for _, node := range grid.Nodes {
		must(t, node.Stop())
		startAndAwaitReady(t, grid)
	}
	l.expectOnTime(grid.Nodes[1].Addr)

	grid.Kill()
	time.Sleep(2 * time.Second)
	startAndAwaitReady(t, grid)
	l.expectOnTime(grid.Nodes[2].Addr)
}

func TestLocksOutlastRebootsAndAWrongClock(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the standard library again")
	}
	t.Parallel()
	faulty, clockFile := filepath.Join(t.TempDir(), "regrid"), filepath.Join(t.TempDir(), "clock")
	if out, err := exec.Command("sh", "../../scripts/build-with-clock-faults.sh", faulty).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	grid := layOut(t, local.Options{Nodes: 3, Binary: faulty})
	wrong, boots := grid.Nodes[0], 0
	setClock := func(seconds int) { must(t, os.WriteFile(clockFile, []byte(strconv.Itoa(seconds)), 0o600)) }
	reboot := func(nodes ...*local.Node) {
		boots++
		for _, node := range nodes {
			node.Kill()
			node.Env = append(node.Env, fmt.Sprint("CHAOS_BOOT_ID=", boots))
		}
		startAndAwaitReady(t, grid)
	}
	wrong.Env = []string{"CHAOS_CLOCK_FILE=" + clockFile}
	setClock(-3600)
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context()))
	l := takeLocks(t, wrong.Addr)

	setClock(3600)
	eventually(t, "status shows the skew", func() bool {
		out, _ := grid.Run(t.Context(), "status") // It fails while slots are changing owners.
		return strings.Contains(string(out), "clock off by +3600.0 s")
	})
	if _, page := get(t, wrong, "/metrics"); !strings.Contains(page, "regrid_clock_skew_seconds 3599.") {
		t.Errorf("no skew among the metrics:\n%s", page)
	}
	time.Sleep(2 * time.Second) // so that a fresh start would show
	for _, node := range grid.Nodes {
		reboot(node)
	}
	l.expectOnTime(wrong.Addr)

	reboot(grid.Nodes...)
	l.expectLeft(wrong.Addr, "expiry", time.Second)
	l.expectLeft(wrong.Addr, "lease", time.Since(l.before))
}
