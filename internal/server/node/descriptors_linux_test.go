package node

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

const childVariable = "REGRID_TEST_CHILD"

// inChild runs the test's body in a process of its own, whose runtime and limits it may change.
func inChild(t *testing.T, body func()) {
	if os.Getenv(childVariable) != "" {
		body()
		return
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if strings.Contains(string(output), "--- SKIP") {
		t.Skipf("%s", output)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func setLimit(t *testing.T, resource int, limit uint64) {
	must(t, syscall.Setrlimit(resource, &syscall.Rlimit{Cur: limit, Max: limit}))
}

func TestClientsLeaveDescriptorsForPeers(t *testing.T) {
	inChild(t, func() {
		setLimit(t, syscall.RLIMIT_NOFILE, 256)
		for wanted, want := range map[int]int{0: 192, 100: 100, 1000: 192} {
			if got := fitClients(wanted, slog.New(slog.DiscardHandler)); got != want {
				t.Errorf("%d clients became %d, not %d", wanted, got, want)
			}
		}
	})
}
