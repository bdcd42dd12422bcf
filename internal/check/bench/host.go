//go:build linux

package bench

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"github.com/regrid/regrid/internal/check/bench/drive"
)

const (
	// goodP99 is what a rush should stay within on a host that leaves it alone.
	goodP99 = Millis(10)
	// busyHost is the share of the CPUs whose loss shows in a p99.
	busyHost = 0.01
	// kernelShare is what the kernel's threads may use on the run's behalf.
	kernelShare = 0.04
)

// Host is the shares of the run's CPUs that it could not use.
type Host struct {
	// Steal went to other virtual machines, and Others to other programs on this one.
	Steal  float64 `json:"steal"`
	Others float64 `json:"other_programs"`
	// TooBusy is set if the p99 is over 10 ms and those shares can explain it.
	TooBusy bool `json:"too_busy"`
}

// hostTimes is seconds of some CPUs since they started.
type hostTimes struct{ all, idle, stolen float64 }

// readHost leaves out what it cannot read. Of the kernel's figures, only idle time and
// steal are exact, so all is taken from the clock.
func readHost(cpus []string) (t hostTimes) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return t
	}
	stat, _ := proc.Stat()
	now := float64(drive.Now()) / float64(time.Second)
	for _, name := range cpus {
		number, _ := strconv.ParseInt(name, 10, 64)
		if cpu, ok := stat.CPU[number]; ok {
			t.all, t.idle, t.stolen = t.all+now, t.idle+cpu.Idle+cpu.Iowait, t.stolen+cpu.Steal
		}
	}
	return t
}

// hostBetween takes the CPU seconds that the run's own processes used meanwhile.
func hostBetween(from, to hostTimes, own float64) Host {
	all, stolen := to.all-from.all, to.stolen-from.stolen
	if all <= 0 {
		return Host{}
	}
	others := max(all-(to.idle-from.idle)-stolen-own, 0)
	return Host{Steal: round(100*stolen/all) / 100, Others: round(100*others/all) / 100}
}

func (h *Host) judge(p99 Millis) {
	h.TooBusy = p99 > goodP99 && h.Steal+max(h.Others-kernelShare, 0) >= busyHost
}

func (h Host) writeText(w io.Writer) {
	fmt.Fprintf(w, "host: %.1f%% of these CPUs' time was stolen", 100*h.Steal)
	if h.Others > 0 {
		fmt.Fprintf(w, ", and %.1f%% went to other programs", 100*h.Others)
	}
	if h.TooBusy {
		fmt.Fprintf(w, ". The host was too busy: a loss of %.0f%% is enough to show in the p99", 100*busyHost)
	}
	fmt.Fprintln(w)
}
