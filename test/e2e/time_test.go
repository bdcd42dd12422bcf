package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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

// buildWithClockFaults returns a binary whose wall clock is off by the seconds in $CHAOS_CLOCK_FILE.
func buildWithClockFaults(t *testing.T) string {
	t.Helper()
	if testing.Short() {
		t.Skip("builds the standard library again")
	}
	faulty := filepath.Join(t.TempDir(), "regrid")
	if out, err := exec.Command("sh", "../../scripts/build-with-clock-faults.sh", faulty).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return faulty
}

// foundWithAClock starts one node, and gives a function that sets by how many seconds its wall clock is off.
func foundWithAClock(t *testing.T) (_ *local.Cluster, step func(seconds string)) {
	dir := t.TempDir()
	writeFile(t, dir, "clock", "0")
	grid := found(t, local.Options{Nodes: 1, Binary: buildWithClockFaults(t)})
	must(t, grid.Stop())
	grid.Nodes[0].Env = append(grid.Nodes[0].Env, "CHAOS_CLOCK_FILE="+filepath.Join(dir, "clock"))
	start(t, grid.Nodes...)
	return grid, func(seconds string) { writeFile(t, dir, "clock", seconds) }
}

func TestAShiftThatWasEndedEarlyStaysOverWhenTheClocksStepBack(t *testing.T) {
	t.Parallel()
	grid, step := foundWithAClock(t)
	_, err := grid.Run(t.Context(), "configure", "--retry-window", "1s")
	must(t, err)
	book, move, keys := quotaScripts(t)
	addr, end := grid.Nodes[0].Addr, int64(0)
	records := gaugeOf(t, grid.Nodes[0], "records")
	eventually(t, "a shift is ended early", func() bool {
		end = time.Now().Add(time.Second).UnixMilli()
		return evalOn(t, addr, move, keys, end-3000, end) == "1"
	})
	time.Sleep(time.Until(time.UnixMilli(end + 1500)))
	// The slot refuses the end for other keys once it has collected the fourth.
	eventually(t, "only the moves are left", func() bool { return gaugeOf(t, grid.Nodes[0], "records") <= records+1 })
	step("-3600")
	refuses := func(reason string) {
		eventually(t, "a booking hears that "+reason, func() bool {
			say(t, plain, addr, "DEL "+keys[0])
			return strings.Contains(evalOn(t, addr, book, keys, end, 1, "UBOUND 10"), reason)
		})
	}
	refuses("the key counts a shift with another end")
	insist(t, addr, "DEL "+keys[2], "") // as a day later
	refuses("a count with this end may have expired")
}

func TestAShiftThatHasEndedIsNotExtended(t *testing.T) {
	t.Parallel()
	grid, step := foundWithAClock(t)
	book, move, keys := quotaScripts(t)
	addr, end := grid.Nodes[0].Addr, int64(0)
	eventually(t, "a shift is used up", func() bool {
		end = time.Now().Unix()*1000 + 2100
		evalOn(t, addr, book, keys, end, 10, "UBOUND 10")
		return say(t, plain, addr, "GET "+keys[0]) == "10"
	})
	insist(t, addr, "EXISTS "+keys[0], "0")
	same(t, evalOn(t, addr, move, keys, end+3600e3, end), "0")
	step("-3600")
	eventually(t, "an extension is refused", func() bool {
		reply := evalOn(t, addr, move, keys, end+3600e3, end)
		same(t, reply == "1", false)
		return t.Failed() || strings.Contains(reply, "a count with this end may have expired")
	})
}

// evalOn gives a reply as say does. Each argument may be several words.
func evalOn(t *testing.T, addr, script string, keys []string, args ...any) string {
	reply, err := plain.Do(t.Context(), addr, slices.Concat([]string{"EVAL", script, fmt.Sprint(len(keys))}, keys, strings.Fields(fmt.Sprintln(args...)))...)
	if err != nil {
		return err.Error()
	}
	return text(reply)
}

func TestImportGoesByTheClustersClock(t *testing.T) {
	t.Parallel()
	faulty, clockFile := buildWithClockFaults(t), filepath.Join(t.TempDir(), "clock")
	grid := found(t, local.Options{Nodes: 1})
	addr := grid.Nodes[0].Addr
	restore := func(skew string, latestID time.Time, flags ...string) (string, error) {
		must(t, os.WriteFile(clockFile, []byte(skew), 0o600))
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		command := exec.CommandContext(ctx, faulty, append([]string{"import", "--addr", addr}, flags...)...)
		command.Env = append(os.Environ(), "CHAOS_CLOCK_FILE="+clockFile)
		command.Stdin = strings.NewReader(fmt.Sprintf(`{"format":"regrid-export","format_version":1}
			{"key":%q,"version":1,"value":"5"}
			{"registers":1,"latest_id_unix_ms":%d}`, skew, latestID.UnixMilli()))
		out, err := command.CombinedOutput()
		return string(out), err
	}
	if out, err := restore("3600", time.Now()); err == nil || !strings.Contains(out, "behind this machine's") {
		t.Errorf("with a clock that is ahead of the cluster's: %v\n%s", err, out)
	}
	expect(t, plain, addr, "EXISTS 3600", "0")
	for skew, flags := range map[string][]string{"-3600": nil, "3600": {"--after", "0"}} {
		before := time.Now()
		if out, err := restore(skew, before, flags...); err != nil {
			t.Fatalf("with a clock off by %s s: %v\n%s", skew, err, out)
		}
		expect(t, plain, addr, fmt.Sprintf("ONCE a:%d INCR %s", before.UnixMicro(), skew), "IDEXPIRED")
		expect(t, plain, addr, fmt.Sprintf("ONCE a:%d INCR %s", time.Now().UnixMicro(), skew), "6")
	}
	if out, err := restore("0", time.Now().AddDate(1, 0, 0)); err == nil || !strings.Contains(out, "over a day ahead") {
		t.Errorf("with ids a year ahead: %v\n%s", err, out)
	}
	expect(t, plain, addr, "EXISTS 0", "0")
}

func TestNothingIsImportedWhileTheClocksDisagree(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	writeFile(t, dir, "clock", "-3600")
	writeFile(t, dir, "backup", `{"format":"regrid-export","format_version":1}
		{"key":"k","version":1,"value":"5"}
		{"registers":1}`)
	grid := found(t, local.Options{Nodes: 3, Binary: buildWithClockFaults(t)})
	must(t, grid.Stop())
	grid.Nodes[0].Env = append(grid.Nodes[0].Env, "CHAOS_CLOCK_FILE="+filepath.Join(dir, "clock"))
	must(t, errors.Join(grid.Nodes[0].Start(), grid.Nodes[1].Start()))
	addr := grid.Nodes[1].Addr
	insist(t, addr, "DBSIZE", "0")
	runImport(t, nil, []string{"--addr", addr, "--after", "0", filepath.Join(dir, "backup")}, false, "no majority of the nodes' clocks agrees")
	insist(t, addr, "DBSIZE", "0")
}

func TestLocksOutlastRebootsAndAWrongClock(t *testing.T) {
	t.Parallel()
	faulty, clockFile := buildWithClockFaults(t), filepath.Join(t.TempDir(), "clock")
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
