package heuristics

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var survey = flag.String("survey", "", "list the tests of these packages under internal/ that fail without each heuristic")

// searches are the tests that a survey leaves out. They take long, and look for wrong answers.
const searches = "^(TestSeeds|TestASeedDecidesEverything|TestEveryCommitOfACopyLoadsAsWhatWasHeld|TestNoCommandPassesTheCeiling|Fuzz.*)$"

var failure = regexp.MustCompile(`(?m)^--- FAIL: (\w+)|^panic: .*`)

func TestEachHeuristicIsMissed(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the server again")
	}
	overlay, programs := writeOverlay(t), map[string]string{}
	surveyed := strings.Fields(*survey)
	for _, h := range heuristics {
		packages := surveyed
		if len(surveyed) == 0 {
			packages = []string{h.in}
		}
		for _, pkg := range packages {
			if programs[pkg] == "" {
				programs[pkg] = buildTests(t, overlay, pkg)
			}
		}
	}
	for _, h := range heuristics {
		t.Run(h.name, func(t *testing.T) {
			t.Parallel()
			for _, pkg := range surveyed {
				output := h.runWithout(programs[pkg], pkg, "-test.skip="+searches)
				t.Logf("%s: %q", h.name, failure.FindAllString(output, -1))
			}
			if len(surveyed) > 0 {
				return
			}
			output := h.runWithout(programs[h.in], h.in, "-test.run=^"+h.test+"$")
			if !strings.Contains(output, "--- FAIL: "+h.test+" ") {
				t.Fatalf("%s does not fail without it:\n%s", h.test, output)
			}
			t.Log(output)
		})
	}
}

func buildTests(t *testing.T, overlay, pkg string) (program string) {
	program = filepath.Join(t.TempDir(), "tests")
	build := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-s", "-overlay", overlay, "-o", program, filepath.Join(root, pkg))
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return program
}

// runWithout runs some of a package's tests with the heuristic off, and returns their output.
func (h *heuristic) runWithout(program, pkg, selection string) string {
	tests := exec.Command(program, selection, "-test.timeout=5m")
	tests.Dir, tests.Env = filepath.Join(root, pkg), append(os.Environ(), offVariable+"="+h.name)
	output, _ := tests.CombinedOutput() // They are meant to fail.
	return string(output)
}
