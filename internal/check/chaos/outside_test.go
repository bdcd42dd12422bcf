//go:build linux

package chaos

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/chaos/load"
)

func TestFaultNotesAreHeldAgainstTheCluster(t *testing.T) {
	owner := &run{Config: testConfig(t)}
	owner.Nodes, owner.Replicas, owner.load = 3, 3, load.New(owner.Load)
	g := &grid{run: owner}
	defer g.close()
	if err := g.found(t.Context()); err != nil {
		t.Fatal(err)
	}
	addr, until := g.members[0].Addr, time.Now().Add(time.Hour).Unix()
	for notes, want := range map[string]string{
		// The node is not cut off at all, so it answers. The breach ends the run.
		fmt.Sprintf(`{"fault":"isolate","until":%d,"cutOff":[%q]}`, until, addr): "was cut off from the majority",
		fmt.Sprintf(`{"fault":"isolate","until":%d,"cutOff":["x:1"]}`, until):    "not in --addr",
		`{"fault":"isolate","cut":[]}`:                                           "unknown field",
		`{"end":true}`:                                                           "no fault was injected",
	} {
		config := owner.Config
		config.Dir, config.Load.Target.Addrs, config.Load.Cold = t.TempDir(), []string{addr}, 10
		config.FaultNotes = filepath.Join(config.Dir, "notes")
		if err := os.WriteFile(config.FaultNotes, []byte(notes+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		report, err := Run(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(report.Err(), report.Breaches, report.Failure); report.Err() == nil || !strings.Contains(got, want) {
			t.Errorf("%s: got %.500s, want %q", notes, got, want)
		}
	}
}

func TestOnlyAVerdictOnEverythingPasses(t *testing.T) {
	kills := map[string]int{"kill": 1}
	for _, test := range []struct {
		report Report
		passes bool
	}{
		{Report{Totals: load.Totals{Checked: 9}, Injected: kills}, true},
		{Report{Totals: load.Totals{Checked: 9}, Faultless: true}, true},
		{Report{Totals: load.Totals{Checked: 9}}, false},
		{Report{Totals: load.Totals{Checked: 9, Undecided: 1}, Injected: kills}, false},
		{Report{Injected: kills}, false},
	} {
		if err := test.report.Err(); (err == nil) != test.passes {
			t.Errorf("%+v: got %v", test.report, err)
		}
	}
}
