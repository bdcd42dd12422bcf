//go:build linux

// Noise runs a command while it takes CPUs away in short bursts, as a busy host does to
// a virtual machine. Real-time priority needs root, or CAP_SYS_NICE.
//
//	go run ./scripts/noise --cpus 0-19 -- regrid bench
package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"
)

// A burst must end before Go's scheduler would preempt it, and leave most of a CPU to others.
const longestBurst, largestShare = 9 * time.Millisecond, 0.5

type options struct {
	CPUs    string        `name:"cpus" required:"" help:"The CPUs to disturb, as taskset spells them." placeholder:"0-3,8"`
	Burst   time.Duration `default:"4ms" help:"Length of a burst."`
	Share   float64       `default:"0.1" help:"Share of each CPU to take."`
	Command []string      `arg:"" help:"The command, after --. The noise ends with it."`
}

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.run())
}

func (o *options) run() error {
	if o.Burst <= 0 || o.Burst > longestBurst || !(o.Share > 0 && o.Share <= largestShare) {
		return fmt.Errorf("--burst must be up to %v, and --share up to %v", longestBurst, largestShare)
	}
	cpus, err := parseCPUs(o.CPUs)
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(len(cpus) + 1)
	placed := make(chan error)
	for _, cpu := range cpus {
		go o.disturb(cpu, placed)
		if err := <-placed; err != nil {
			return fmt.Errorf("taking CPU %d at real-time priority: %w", cpu, err)
		}
	}
	command := exec.Command(o.Command[0], o.Command[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	return command.Run()
}

// disturb gives one CPU bursts of its own, at the times of a Poisson process.
func (o *options) disturb(cpu int, placed chan<- error) {
	runtime.LockOSThread()
	var only unix.CPUSet
	only.Set(cpu)
	realTime := unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}
	err := errors.Join(unix.SchedSetaffinity(0, &only), unix.SchedSetAttr(0, &realTime, 0))
	placed <- err
	meanGap := float64(o.Burst) * (1/o.Share - 1)
	for err == nil || errors.Is(err, unix.EINTR) {
		gap := unix.NsecToTimespec(int64(meanGap * rand.ExpFloat64()))
		err = unix.Nanosleep(&gap, nil)
		for start := time.Now(); err == nil && time.Since(start) < o.Burst; {
			continue
		}
	}
}

func parseCPUs(list string) (cpus []int, err error) {
	const maxCPUs = 1024 // as many as a unix.CPUSet holds
	for part := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(to)
		if firstErr != nil || lastErr != nil || first > last || last >= maxCPUs {
			return nil, fmt.Errorf("--cpus: %q is neither a CPU nor a range such as 0-19", part)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}
