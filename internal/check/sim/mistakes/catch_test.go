package mistakes

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var (
	searchLimit = flag.Int("search", 30_000, "how many seeds to try on a mistake that its recorded seed no longer catches")
	update      = flag.Bool("update", false, "record the seeds that catch the mistakes now")
)

// seedFile records the seed that caught the mistake when it was last looked for.
func (m *mistake) seedFile() string {
	return filepath.Join("testdata", strings.ReplaceAll(m.name, " ", "-")+".seed")
}

func allMistakes() []mistake {
	return slices.Concat(mistakes, mistakesWithKeys, mistakesWithPrefixes, mistakesWithBackups, mistakesInRecovery,
		mistakesWithThePast, mistakesInShops, mistakesWithRoom, mistakesInSteps, mistakesWithAbsences)
}

// This builds nothing, so it is the quick check after code has moved.
func TestEachMistakeFitsTheSource(t *testing.T) {
	for _, m := range allMistakes() {
		t.Run(m.name, func(t *testing.T) { m.overlay(t) })
	}
}

func TestMistakesAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the core once for each mistake")
	}
	sound := (&mistake{}).build(t)
	for _, m := range allMistakes() {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			if m.story != "" {
				m.catchInStory(t)
			} else {
				m.catchInSeed(t, sound)
			}
		})
	}
}

func (m *mistake) catchInStory(t *testing.T) {
	// The story fails if it finds the mistake.
	output, _ := exec.Command("go", "test", "-vet=off", "-overlay", m.overlay(t), "-run", m.story, cmp.Or(m.in, "..")).CombinedOutput()
	if !bytes.Contains(output, []byte(cmp.Or(m.symptom, "unsafe: "))) {
		t.Fatalf("not caught:\n%s", output)
	}
	t.Logf("%s", output)
}

func (m *mistake) catchInSeed(t *testing.T, sound string) {
	program := m.build(t)
	recorded, _ := os.ReadFile(m.seedFile()) // Without one, the search starts at once.
	seed, _ := strconv.ParseUint(strings.TrimSpace(string(recorded)), 10, 64)
	seed, report := m.hunt(program, seed, 1)
	if report == "" {
		seed, report = m.hunt(program, 0, *searchLimit)
		if report == "" {
			t.Fatalf("not caught in %d seeds", *searchLimit)
		}
		t.Log("the recorded seed is stale; -update records this one")
	}
	if *update {
		must(t, os.WriteFile(m.seedFile(), fmt.Appendln(nil, seed), 0o600))
	}
	t.Log(report)
	_, report = m.hunt(sound, seed, 1)
	if report != "" {
		t.Fatalf("without the mistake too: %s", report)
	}
}

func (m *mistake) overlay(t *testing.T) (path string) {
	dir, replace := t.TempDir(), map[string]string{}
	for i, e := range m.edits {
		original, err := filepath.Abs(filepath.Join("..", "..", "..", "server", e.file))
		must(t, err)
		source, err := os.ReadFile(cmp.Or(replace[original], original))
		must(t, err)
		if n := bytes.Count(source, []byte(e.old)); n != 1 {
			t.Fatalf("%s has %q %d times; the edit must be made to fit it again", e.file, e.old, n)
		}
		replace[original] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		must(t, os.WriteFile(replace[original], bytes.Replace(source, []byte(e.old), []byte(e.new), 1), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	path = filepath.Join(dir, "overlay.json")
	must(t, os.WriteFile(path, overlay, 0o600))
	return path
}

func (m *mistake) build(t *testing.T) (program string) {
	program = filepath.Join(t.TempDir(), "simulate")
	build := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-s", "-overlay", m.overlay(t), "-o", program, "../simulate")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return program
}

var caught = regexp.MustCompile(`(?m)^seed (\d+), .*unsafe.*`)

// hunt returns a seed that gives a wrong answer, and the first line about it.
func (m *mistake) hunt(program string, from uint64, count int) (seed uint64, report string) {
	args := []string{"--unsafe", "--failures=1", fmt.Sprint("--from=", from), fmt.Sprint("--count=", count)}
	args = append(args, strings.Fields(m.aim)...)
	output, _ := exec.Command(program, args...).CombinedOutput() // It fails when it finds one.
	report = string(caught.Find(output))
	_, _ = fmt.Sscanf(report, "seed %d,", &seed)
	return seed, report
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
