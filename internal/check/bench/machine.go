//go:build linux

package bench

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// spareFiles are left for what a process opens besides client connections.
const spareFiles = 256

// machine is what this computer offers a run.
type machine struct {
	// cores is what the whole run may use, and workerCores the generator's part.
	cores, workerCores int
	// files is the number of connections that one process can hold.
	files int
	// cpus are those that the run uses.
	cpus []string
	// With pinning, these are lists as taskset takes them.
	nodeCPUs   []string
	workerCPUs []string
}

func surveyMachine(o *Options) (machine, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return machine{}, err
	}
	// GOMAXPROCS knows of a container's CPU limit.
	m := machine{cores: runtime.GOMAXPROCS(0), files: max(int(min(limit.Cur, maxConns))-spareFiles, 1)}
	m.workerCores = m.cores
	if o.local() {
		m.workerCores = max(m.cores/3, 1)
	}
	cpus, err := allowedCPUs()
	if err != nil {
		return m, err
	}
	// Under a CPU quota the cores are others' too, so it is better to be free to move.
	if o.local() && o.CoresPerNode == 0 && !o.NoPin && m.cores == len(cpus) {
		o.CoresPerNode = defaultPinning(o.Nodes, len(cpus))
	}
	if o.CoresPerNode > 0 && len(cpus)-o.Nodes*o.CoresPerNode > 2 {
		cpus = withoutInterrupted(cpus)
	}
	m.cpus = cpus
	if o.CoresPerNode == 0 {
		return m, nil
	}
	if o.CoresPerNode >= len(cpus) || o.Nodes*o.CoresPerNode >= len(cpus) {
		return m, fmt.Errorf("%d nodes with %d cores each leave none of %d for the generator", o.Nodes, o.CoresPerNode, len(cpus))
	}
	for range o.Nodes {
		m.nodeCPUs = append(m.nodeCPUs, strings.Join(cpus[:o.CoresPerNode], ","))
		cpus = cpus[o.CoresPerNode:]
	}
	m.workerCPUs, m.workerCores = cpus, len(cpus)
	return m, nil
}

// pinned returns the command line of worker i. Each gets its threads' cores to itself if there
// are enough: the kernel would let two share one for milliseconds while others idle.
func (m *machine) pinned(argv []string, i, workers, threads int) []string {
	cpus := m.workerCPUs
	if len(cpus) == 0 {
		return argv
	}
	if workers*threads <= len(cpus) {
		cpus = cpus[i*threads : (i+1)*threads]
	}
	return append([]string{"taskset", "-c", strings.Join(cpus, ",")}, argv...)
}

func allowedCPUs() (cpus []string, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	for i := 0; len(cpus) < set.Count(); i++ {
		if set.IsSet(i) {
			cpus = append(cpus, strconv.Itoa(i))
		}
	}
	return cpus, nil
}
