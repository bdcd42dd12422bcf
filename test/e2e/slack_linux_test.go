package e2e

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
)

// The runtime's monitor is a process's second thread.
func TestTheRuntimesMonitorHasAWideTimerSlack(t *testing.T) {
	t.Parallel()
	node := found(t, local.Options{Nodes: 1}).Nodes[0]
	tasks, err := os.Open(fmt.Sprintf("/proc/%d/task", node.Pid()))
	must(t, err)
	defer tasks.Close()
	threads, err := tasks.Readdirnames(2)
	must(t, err)
	slack, err := os.ReadFile("/proc/" + threads[1] + "/timerslack_ns")
	if errors.Is(err, os.ErrPermission) {
		t.Skip("to read that takes CAP_SYS_NICE")
	}
	if string(slack) != "4000000\n" {
		t.Errorf("it has %q ns (%v)", slack, err)
	}
}
