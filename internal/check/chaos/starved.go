//go:build linux

package chaos

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// This file tells when the run was short of CPU. A late reply then says nothing of the server.

const (
	// starvedShare is the part of the promised second that a node leaves for the way in and out.
	starvedShare = 0.2
	sampleEvery  = 250 * time.Millisecond
)

// cpuTimes is how long the threads of each process have run and waited for a CPU, and what the host has taken of each CPU.
type cpuTimes struct {
	at      time.Duration
	threads map[int]threadTimes
	stolen  map[int64]float64
}

type threadTimes struct {
	pid         int
	ran, waited time.Duration
}

// readCPUTimes leaves out the processes that have gone.
func readCPUTimes(at time.Duration, pids []int) cpuTimes {
	t := cpuTimes{at, map[int]threadTimes{}, map[int64]float64{}}
	for _, pid := range pids {
		threads, _ := procfs.AllThreads(pid)
		for _, thread := range threads {
			if stat, err := thread.Schedstat(); err == nil {
				t.threads[thread.PID] = threadTimes{pid, time.Duration(stat.RunningNanoseconds), time.Duration(stat.WaitingNanoseconds)}
			}
		}
	}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat()
		for number, cpu := range stat.CPU {
			t.stolen[number] = cpu.Steal
		}
	}
	return t
}

// starvedSince reports whether that share of the time was lost by some process or CPU, or by the sampling itself.
// It is true too if the kernel does not say.
func (t cpuTimes) starvedSince(before cpuTimes) bool {
	elapsed := t.at - before.at
	starved := len(t.threads) == 0 || float64(elapsed-sampleEvery) >= starvedShare*float64(sampleEvery)
	ran, waited := map[int]time.Duration{}, map[int]time.Duration{}
	for id, thread := range t.threads {
		ran[thread.pid] += thread.ran - before.threads[id].ran
		waited[thread.pid] += thread.waited - before.threads[id].waited
	}
	for pid := range waited {
		starved = starved || float64(waited[pid]) >= starvedShare*float64(max(elapsed, ran[pid]))
	}
	for cpu, stolen := range t.stolen {
		starved = starved || stolen-before.stolen[cpu] >= starvedShare*elapsed.Seconds()
	}
	return starved
}

// watchCPUs tells the load of each stretch in which neither it nor a node was starved, until ctx ends.
func (r *run) watchCPUs(ctx context.Context) {
	read := func() cpuTimes {
		pids := []int{os.Getpid()}
		for _, m := range r.grid.current() {
			pids = append(pids, m.Pid())
		}
		return readCPUTimes(r.load.Now(), pids)
	}
	for before := read(); ctx.Err() == nil; {
		time.Sleep(sampleEvery - (r.load.Now() - before.at))
		now := read()
		if !now.starvedSince(before) {
			r.load.NoteUnstarved(before.at, now.at)
		}
		before = now
	}
}
