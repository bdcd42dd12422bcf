//go:build linux

package bench

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/wait"
)

const megabyte = 1e6

// server is a process to watch. Its pid changes with a restart, and is 0 between.
type server struct {
	name, dir string
	pid       func() int
}

// gauge turns a process's total CPU time into the use since the last reading.
type gauge struct {
	pid int
	cpu float64
}

// read returns zeros for a process that is gone.
func (g *gauge) read(pid int) (cpuSeconds, rssBytes float64) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, 0
	}
	if pid != g.pid {
		g.cpu = 0
	}
	used := stat.CPUTime() - g.cpu
	g.pid, g.cpu = pid, stat.CPUTime()
	return used, float64(stat.ResidentMemory())
}

// monitor samples the servers and the workers once a second.
type monitor struct {
	servers      []server
	workers      []*drive.Process
	serverGauges []gauge
	workerGauges []gauge
	cpus         []string

	mu        sync.Mutex
	usage     []Usage
	workerCPU []float64
	loopback  []uint64
	host      []hostTimes
}

func newMonitor(servers []server, workers []*drive.Process, cpus []string) *monitor {
	m := &monitor{servers: servers, workers: workers, cpus: cpus, serverGauges: make([]gauge, len(servers)), workerGauges: make([]gauge, len(workers))}
	for _, s := range servers {
		m.usage = append(m.usage, Usage{Name: s.name})
	}
	return m
}

// run samples at the start of the phase, and at the end of each of its seconds.
func (m *monitor) run(ctx context.Context, phase drive.Phase) error {
	for at := time.Duration(0); at <= phase.Length; at += time.Second {
		if !wait.For(ctx, phase.Start+at-drive.Now()) {
			return context.Cause(ctx)
		}
		m.sample()
	}
	return nil
}

func (m *monitor) sample() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, s := range m.servers {
		cpu, rss := m.serverGauges[i].read(s.pid())
		u := &m.usage[i]
		u.Cores, u.RSS, u.Disk = append(u.Cores, round(cpu)), append(u.RSS, round(rss/megabyte)), append(u.Disk, round(diskUse(s.dir)/megabyte))
	}
	total := 0.0
	for i, worker := range m.workers {
		cpu, _ := m.workerGauges[i].read(worker.PID())
		total += cpu
	}
	m.workerCPU, m.loopback = append(m.workerCPU, total), append(m.loopback, loopbackBytes())
	m.host = append(m.host, readHost(m.cpus))
}

// lastCores returns the servers' CPU use in the last second.
func (m *monitor) lastCores() []float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	cores := make([]float64, len(m.usage))
	for i, u := range m.usage {
		if len(u.Cores) > 0 {
			cores[i] = u.Cores[len(u.Cores)-1]
		}
	}
	return cores
}

// summarise adds the samples to a step that has its counts, once run has returned.
func (m *monitor) summarise(step *Step) {
	ops, serverCPU := max(step.Rate*float64(step.Seconds), 1), 0.0
	from, to := step.Warmup, step.Warmup+step.Seconds
	for _, u := range m.usage {
		// The first sample only set the gauges.
		u.Cores, u.RSS, u.Disk = u.Cores[1:], u.RSS[1:], u.Disk[1:]
		serverCPU += sum(u.Cores[from:to])
		step.PeakRSS = max(step.PeakRSS, slices.Max(u.RSS))
		step.Servers = append(step.Servers, u)
	}
	step.ServerCPU = round(serverCPU * 1e6 / ops)
	generatorCPU := sum(m.workerCPU[1+from : 1+to])
	step.GeneratorCores, step.GeneratorCPU = round(generatorCPU/float64(step.Seconds)), round(generatorCPU*1e6/ops)
	step.LoopbackBytes = round(float64(m.loopback[to]-m.loopback[from]) / ops)
	step.Host = hostBetween(m.host[from], m.host[to], serverCPU+generatorCPU)
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

// diskUse returns the bytes allocated under dir, skipping what cannot be read.
func diskUse(dir string) (bytes float64) {
	const blockSize = 512
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += float64(info.Sys().(*syscall.Stat_t).Blocks) * blockSize
		}
		return nil
	})
	return bytes
}

// loopbackBytes is the kernel's count of all loopback traffic, or 0.
func loopbackBytes() uint64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	devices, _ := self.NetDev()
	return devices["lo"].TxBytes
}
