package paxos

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// Consensus can be checked by reading it alone only while it has no clock, I/O or goroutines,
// and does not know what a state means. So its imports are listed, and any other is an error.
func TestConsensusImportsNoClockLinkOrCommand(t *testing.T) {
	const module = "github.com/regrid/regrid/internal/"
	allowed := []string{
		"bytes", "cmp", "encoding/binary", "errors", "fmt", "iter", "maps", "math", "math/bits", "math/rand/v2", "slices", "unsafe",
		module + "fifo", module + "keyslot", module + "pool", module + "prefetch", module + "wire", module + "server/table", module + "server/table/moment",
		module + "server/table/spans",
	}
	direct := listPackages(t, "-f", `{{join .Imports "\n"}}`)
	for _, path := range direct {
		if !slices.Contains(allowed, path) && !strings.HasPrefix(path, module+"server/paxos/") {
			t.Errorf("%s is imported", path)
		}
	}
	for _, path := range listPackages(t, "-deps") {
		inServer, ours := strings.CutPrefix(path, module+"server/")
		if ours && !strings.HasPrefix(inServer, "paxos") && !strings.HasPrefix(inServer, "table") || path == module+"op" {
			t.Errorf("%s is imported by way of another package", path)
		}
	}
}

func listPackages(t *testing.T, options ...string) []string {
	output, err := exec.Command("go", slices.Concat([]string{"list"}, options, []string{"./..."})...).Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("go list gave %q: %v", output, err)
	}
	return strings.Fields(string(output))
}
