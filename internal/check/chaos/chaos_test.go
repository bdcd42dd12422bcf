//go:build linux

package chaos

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/chaos/load"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
)

func testConfig(t *testing.T) Config {
	t.Helper()
	if testing.Short() {
		t.Skip("starts node processes")
	}
	dir := t.TempDir()
	binary := filepath.Join(dir, "regrid")
	if out, err := exec.Command("go", "build", "-o", binary, "../../../cmd/regrid").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return Config{
		Load: load.Config{Seed: 1, Callers: 64, Rate: 4000, Cold: 1000, RetryWindow: time.Minute},
		Dir:  dir, Binary: binary, Nodes: 5, Replicas: 5, Mode: Mixed, Progress: t.Output(),
	}
}

// withoutDrills leaves out the kinds that have tests of their own, and would change which storm a seed draws.
func withoutDrills(config Config) (names []string) {
	for _, k := range catalogue {
		if config.allows(k) == nil && !k.has(needsOneRelease) {
			names = append(names, k.name)
		}
	}
	return names
}

func TestAShortRunKeepsEveryPromise(t *testing.T) {
	config := testConfig(t)
	config.FaultCount, config.Faults = stormSize/2, withoutDrills(config)
	if report := mustPass(t, config); min(report.Datagrams, report.ClientDatagrams, report.ClientCalls) == 0 {
		t.Error("the callers or the Go clients have used no datagrams")
	}
}

func TestAStormUnderFourOfFiveKeepsEveryPromise(t *testing.T) {
	config := testConfig(t)
	config.FaultCount, config.FourOfFive, config.Faults = stormSize/2, true, withoutDrills(config)
	mustPass(t, config)
}

func TestTwoHiddenSnapshotsLoseNothing(t *testing.T) {
	config := testConfig(t)
	config.Mode, config.Faults, config.Load.Rate = Alone, []string{"reboot-on-two-hidden-snapshots"}, 400
	mustPass(t, config)
}

func TestARunWithCredentialsKeepsEveryPromise(t *testing.T) {
	config := testConfig(t)
	config.TLS, config.Mode, config.Faults = true, Alone, []string{"kill"}
	if report := mustPass(t, config); report.Episodes["kill"].Takeovers == 0 {
		t.Error("the nodes' metrics were not read")
	}
}

func TestSpoiledDatagramsKeepEveryPromise(t *testing.T) {
	config := testConfig(t)
	config.TLS, config.FaultCount = true, stormSize/2
	config.Faults = []string{
		"lost-datagrams", "shuffled-datagrams", "late-datagrams", "copied-datagrams", "copied-refusals", "copies-across-restart",
		"block-udp", "block-all-udp", "block-large-udp", "new-ticket-keys", "kill", "pause", "shatter",
	}
	if report := mustPass(t, config); min(report.Datagrams, report.ClientDatagrams, report.ClientCalls) == 0 {
		t.Error("the callers or the Go clients have used no datagrams")
	}
}

func TestFaultsOfTheAgentKeepEveryPromise(t *testing.T) {
	config := testConfig(t)
	config.TLS, config.FaultCount, config.Nodes, config.Replicas = true, stormSize/2, 3, 3
	config.Faults = []string{"kill-agent", "pause-agent", "stop-agent", "kill", "pause", "isolate", "reset-links", "late-datagrams"}
	if report := mustPass(t, config); report.AgentWrites == 0 {
		t.Error("no write got its id from the agent")
	}
}

func TestAFormerMemberThatComesBackDoesNoHarm(t *testing.T) {
	config := testConfig(t)
	config.Mode, config.Faults, config.Load.Rate = Alone, []string{"come-back"}, 400
	mustPass(t, config)
}

func TestAnOwnerThatWakesUnawareGivesNoOldValue(t *testing.T) {
	config := testConfig(t)
	config.Mode, config.Faults, config.Load.Rate, config.FaultCount = Alone, []string{"unaware-owner"}, 400, 3
	if report := mustPass(t, config); report.Ambushed == 0 {
		t.Error("no read was checked")
	}
}

// The fault does not tear every time, so this goes on to the first run in which it has. Each must pass.
func TestATornTransactionIsTakenBack(t *testing.T) {
	config := testConfig(t)
	config.Mode, config.Faults, config.Load.Rate, config.Nodes, config.Replicas = Alone, []string{"torn-transaction"}, 400, 3, 3
	for ; config.Load.Seed <= 12; config.Load.Seed++ {
		if mustPass(t, config).Episodes["torn-transaction"].TakenBack > 0 {
			return
		}
	}
	t.Error("no transaction was torn")
}

func TestABareMajorityServesOnTheOperatorsWord(t *testing.T) {
	config := testConfig(t)
	config.Mode, config.Faults, config.Load.Rate, config.Nodes, config.Replicas = Alone, []string{"reboot-bare-majority"}, 400, 3, 3
	mustPass(t, config)
}

func TestReadsAndDeletesGoOnAtALimitOnMemory(t *testing.T) {
	t.Parallel()
	config := testConfig(t)
	config.Mode, config.Load.Rate, config.Nodes, config.Replicas = Alone, 400, 3, 3
	config.Faults, config.FaultCount = []string{"full-memory", "full-prefix"}, 2
	if report := mustPass(t, config); report.WhileFull == 0 {
		t.Error("nothing was checked at a limit")
	}
}

func TestAChangeOfTheReplicasKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	config := testConfig(t)
	config.Mode, config.Faults, config.Load.Rate = Alone, []string{"configure"}, 400
	if report := mustPass(t, config); report.Guarded == 0 || report.Followed == 0 || report.Heard == 0 {
		t.Error("bound keys or subscribers were not checked")
	} else if report.Taken == 0 || report.Audited == 0 {
		t.Error("blocking pops or budgets were not checked")
	}
}

func TestAChangeThatIsOnlyConfirmedIsCaught(t *testing.T) {
	t.Parallel()
	config := testConfig(t)
	idle := fmt.Sprintf("#!/bin/sh\n[ $1 = configure ] || exec %q \"$@\"\n", config.Binary)
	config.Binary += "-idle"
	if err := os.WriteFile(config.Binary, []byte(idle), 0o700); err != nil {
		t.Fatal(err)
	}
	config.Mode, config.Faults, config.Load.Rate = Alone, []string{"configure"}, 400
	if report, err := Run(t.Context(), config); err != nil || !strings.Contains(report.Failure, "healthy with 5 replicas") {
		t.Errorf("got %+v, %v", report, err)
	}
}

func TestABackupUnderLoadRestoresWhatClientsSaw(t *testing.T) {
	t.Parallel()
	config := testConfig(t)
	config.Mode, config.Faults, config.Load.Rate, config.Nodes, config.Replicas = Alone, []string{"restore"}, 400, 3, 3
	config.TLS = true // An import waits for a quarter of the retry window, which gives the limited user time.
	if report := mustPass(t, config); report.Compared == 0 || report.Policed == 0 {
		t.Error("restored keys or rights were not checked")
	}
}

func TestMixedReleasesKeepEveryPromise(t *testing.T) { upgradeUnderFaults(t, release.Oldest) }

func TestReleasesOfOneProtocolKeepEveryPromise(t *testing.T) { upgradeUnderFaults(t, release.V8) }

func upgradeUnderFaults(t *testing.T, from release.Version) {
	config := testConfig(t)
	config.PreviousBinary, config.FaultCount = previous.Binary(t, from), stormSize/2
	config.Faults = []string{"kill", "kill-minority", "reboot", "reboot-all", "pause", "isolate", "partial", "old-disk", "replace"}
	if report := mustPass(t, config); report.Episodes[finishUpgrade.name] == nil {
		t.Error("the upgrade was not finished")
	}
}

func mustPass(t *testing.T, config Config) *Report {
	t.Helper()
	report, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	report.Render(t.Output())
	if err := report.Err(); err != nil {
		t.Fatal(err)
	}
	if report.ReadBack < int64(config.Load.Cold/2) {
		t.Fatalf("only %d registers were read back", report.ReadBack)
	}
	if config.PreviousBinary == "" && min(report.Transfers, report.Collected, report.Ushered) == 0 {
		t.Fatal("transfers, collections or waiting lines were not checked")
	}
	return report
}

// A busy machine can only make a command slower, so the fastest of many tells
// how many round trips it needs.
func TestAWriteAndAReadTakeOneRoundTrip(t *testing.T) {
	r := &run{Config: testConfig(t)}
	r.load = load.New(r.Load)
	g := &grid{run: r}
	defer g.close()
	if err := g.found(t.Context()); err != nil {
		t.Fatal(err)
	}
	defer g.network.Impose(delayAll)()
	for _, command := range [][]string{{"REG.ADD", "k", "1"}, {"REG.GET", "k"}} {
		best := time.Hour
		for try := 0; try < 200 && (try < 5*len(g.members) || best >= 2*addedRoundTrip); try++ {
			best = min(best, timeCommand(t, r, g.members[try%len(g.members)], command))
		}
		t.Logf("%s at its owner: %v", command[0], best)
		if best < addedRoundTrip || best >= 2*addedRoundTrip {
			t.Errorf("%s took %v, with a round trip of %v", command[0], best, addedRoundTrip)
		}
	}
}

// timeCommand takes an hour for a command that fails.
func timeCommand(t *testing.T, r *run, m *member, command []string) time.Duration {
	conn, err := r.Load.Target.Dial(t.Context(), m.Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	start := time.Now()
	if _, err := conn.Write(resp.AppendCommand(nil, command...)); err != nil {
		t.Fatal(err)
	}
	if reply, err := resp.NewReader(conn).Read(); err != nil || reply.Err() != nil {
		return time.Hour
	}
	return time.Since(start)
}

func TestDamageThatNoFaultDidIsNoticed(t *testing.T) {
	r := &run{Config: testConfig(t)}
	r.Nodes, r.Replicas, r.load = 3, 3, load.New(r.Load)
	g := &grid{run: r}
	defer g.close()
	if err := g.found(t.Context()); err != nil {
		t.Fatal(err)
	}
	m := g.members[0]
	for _, byFault := range []bool{true, false} {
		m.Kill()
		if err := os.Truncate(filepath.Join(m.Dir, store.DataFile), 100); err != nil {
			t.Fatal(err)
		}
		m.tampered = byFault
		if err := m.start(t.Context()); (err == nil) != byFault || (err != nil && !strings.Contains(err.Error(), "no fault had touched")) {
			t.Fatalf("damaged by a fault: %t; got %v", byFault, err)
		}
	}
}

func TestStormsStayWithinThePromise(t *testing.T) {
	r := &run{Config: Config{Replicas: 5}, grid: &grid{}}
	for range 5 {
		r.grid.members = append(r.grid.members, &member{})
	}
	n := &nemesis{run: r, kinds: catalogue, rng: rand.New(rand.NewPCG(1, 1))}
	for range 1000 {
		damaged, hiding := map[*member]bool{}, map[*member]bool{}
		var seen trait
		for _, f := range n.storm(t.Context()) {
			seen |= f.traits
			if f.has(destroys) {
				damaged[f.victims[0]] = true
			}
			if f.has(hides) {
				hiding[f.victims[0]] = true
			}
		}
		stranded := seen&(unseats|distrusts) == unseats|distrusts
		if len(damaged) > 2 || len(hiding) > 1 || len(hiding) > 0 && (stranded || seen&vouches != 0) || seen&long != 0 {
			t.Fatalf("a storm damaged %d nodes, with traits %b", len(damaged), seen)
		}
	}
}

func TestBadSettingsAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*Config){
		"no fault is called":  func(c *Config) { c.Faults = []string{"flood"} },
		"needs --own-disks":   func(c *Config) { c.Faults = []string{"disk-full"} },
		"cannot reach a coun": func(c *Config) { c.Faults, c.FaultCount = []string{NoFaults}, 1 },
		"3 or 5 replicas":     func(c *Config) { c.Nodes = 4 },
		"callers must be":     func(c *Config) { c.Load.Callers = 0 },
		"needs either":        func(c *Config) { c.Load.Target.Addrs = []string{"unused"} },
		"give --creds":        func(c *Config) { c.Load.Target.Addrs, c.FaultNotes, c.TLS = []string{"unused"}, "unused", true },
		"needs --addr":        func(c *Config) { c.FaultNotes = "unused" },
		"starts itself":       func(c *Config) { c.Load.Target.Addrs, c.Faults = []string{"unused"}, slices.Clone(FaultNames()) },
	} {
		config := Config{Load: load.Config{Callers: 1, RetryWindow: time.Minute}, Dir: t.TempDir(), Nodes: 5, Replicas: 5}
		spoil(&config)
		if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
