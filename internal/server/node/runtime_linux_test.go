package node

import (
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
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

func ownStatus(t *testing.T) procfs.ProcStatus {
	self, err := procfs.Self()
	must(t, err)
	status, err := self.NewStatus()
	must(t, err)
	return status
}

func setLimit(t *testing.T, resource int, limit uint64) {
	must(t, syscall.Setrlimit(resource, &syscall.Rlimit{Cur: limit, Max: limit}))
}

// Go clears the whole of a new block if any part of it has been used before.
func TestTuningTouchesLittleMemoryAfterGarbage(t *testing.T) {
	inChild(t, func() {
		runtime.KeepAlive(make([]byte, 64<<20))
		runtime.GC()
		TuneRuntime()
		if peak := ownStatus(t).VmHWM; peak > 512<<20 {
			t.Errorf("%d MB were resident", peak>>20)
		}
	})
}

func TestTuningFitsTightLimits(t *testing.T) {
	inChild(t, func() {
		setLimit(t, syscall.RLIMIT_AS, ownStatus(t).VmSize+1<<30)
		debug.SetMemoryLimit(32 << 20)
		TuneRuntime() // a refused allocation would end the process
		if limit := debug.SetMemoryLimit(-1); limit != 32<<20 {
			t.Errorf("the memory limit became %d", limit)
		}
	})
}

func TestHeapGrowsIntoAdvisedRange(t *testing.T) {
	inChild(t, func() {
		if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil || heapRoom() < 512<<20 {
			t.Skip("no huge pages here")
		}
		TuneRuntime()
		data := untouched(256 << 20)
		if flags := mappingFlags(t, address(data)+uintptr(len(data))-1); !strings.Contains(flags, " hg") {
			t.Errorf("the heap's end has the flags%s", flags)
		}
		runtime.KeepAlive(data)
	})
}

func mappingFlags(t *testing.T, addr uintptr) string {
	maps, err := os.ReadFile("/proc/self/smaps")
	must(t, err)
	inside := false
	for line := range strings.Lines(string(maps)) {
		first, _, _ := strings.Cut(line, " ")
		if from, to, ok := strings.Cut(first, "-"); ok {
			start, _ := strconv.ParseUint(from, 16, 64)
			end, _ := strconv.ParseUint(to, 16, 64)
			inside = start <= uint64(addr) && uint64(addr) < end
		} else if flags, ok := strings.CutPrefix(line, "VmFlags:"); ok && inside {
			return flags
		}
	}
	return ""
}

func TestShortSlicesKeepPriority(t *testing.T) {
	inChild(t, func() {
		runtime.LockOSThread()
		must(t, unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19))
		before, err := unix.SchedGetAttr(0, 0)
		if err != nil || before.Policy != unix.SCHED_NORMAL || before.Runtime == 0 {
			t.Skip("this kernel or policy has no time slice to set")
		}
		shortenTimeSlices()
		after, err := unix.SchedGetAttr(0, 0)
		must(t, err)
		if after.Runtime != uint64(timeSlice) || after.Nice != 19 {
			t.Errorf("a slice of %d ns at nice %d", after.Runtime, after.Nice)
		}
	})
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
