package node

import (
	"os"
	"strconv"
	"time"
)

// Experiment switches.
func knob(name string, otherwise int) int {
	if v, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return v
	}
	return otherwise
}

var assistUpTo = knob("ASSIST", 1)

var longestStride = time.Duration(knob("STRIDE", 0)) * time.Microsecond

const (
	// paceWindow is the time over which the load is measured.
	paceWindow = 5 * time.Millisecond
	// The stride is a microsecond for each thousand units of work a second.
	workPerMicrosecond = 1000
	// shortestStride is about what a sleep overshoots by.
	shortestStride = 60 * time.Microsecond
)

// pacer spaces the steps of a busy core.
type pacer struct {
	since  time.Duration
	work   uint64
	stride time.Duration
}

// note takes the core's total of work done.
func (p *pacer) note(now time.Duration, work uint64) {
	if elapsed := now - p.since; elapsed >= paceWindow {
		perSecond := float64(work-p.work) / elapsed.Seconds()
		p.stride = min(time.Duration(perSecond/workPerMicrosecond)*time.Microsecond, longestStride)
		if p.since, p.work = now, work; p.stride < shortestStride {
			p.stride = 0
		}
	}
}
