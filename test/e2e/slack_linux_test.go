package e2e

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
)

// The runtime's monitor is a process's second thread. With the C library, one more runs no goroutine, and the monitor may have started a few.
func TestOnlyTheRuntimesMonitorHasAWideTimerSlack(t *testing.T) {
	t.Parallel()
	node := found(t, local.Options{Nodes: 1}).Nodes[0]
	tasks, err := os.Open(fmt.Sprintf("/proc/%d/task", node.Pid()))
	must(t, err)
	defer tasks.Close()
	threads, err := tasks.Readdirnames(0)
	must(t, err)
	var wide []int
	for i, thread := range threads {
		slack, err := os.ReadFile("/proc/" + thread + "/timerslack_ns")
		if errors.Is(err, os.ErrPermission) {
			t.Skip("to read that takes CAP_SYS_NICE")
		} else if string(slack) == "4000000\n" {
			wide = append(wide, i)
		}
	}
	if len(wide) == 0 || wide[0] != 1 || 3*len(wide) > len(threads) {
		t.Errorf("of %d threads, these have it: %v", len(threads), wide)
	}
}
