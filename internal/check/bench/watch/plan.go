//go:build linux

// Package watch is the processes of the workload of that name: one writer, which changes
// each register at a steady pace, and listeners, which hold the subscribers' connections.
// Every process works out when each change is due, so a value need only give its number.
package watch

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/remote"
)

// grace is how long after the end of a phase a change may still arrive.
const grace = time.Second

// Plan is what all processes of a run agree on.
type Plan struct {
	Remote remote.Flags
	Prefix string
	Seed   uint64
	// Each of the Registers changes once in a Period, and each connection watches Each of them.
	Registers, Each int
	Period          time.Duration
	// Follows says that they are watched by their prefix, and are absent until then.
	Follows bool
}

// Job is one process's part: connections First up to End, or if there are none, the writing.
type Job struct {
	Plan
	First, End int
}

// Phase is a stretch of changes, on the clock of drive.Now. Those from Measured on count.
type Phase struct {
	Start, Measured, End time.Duration
	// Unwatched is set for the phase before anyone listens, in which every change has number 0.
	Unwatched bool
}

// Report follows a process's start, and each phase.
type Report struct {
	// Waits are from when each change was due until it was answered, or heard of.
	Waits drive.Tally
	// Skipped counts the changes that a listener learned of by a later one.
	Skipped int64
	Wrong   int64
	Example string
}

func (r *Report) wrong(format string, args ...any) {
	r.Wrong++
	r.Example = fmt.Sprintf(format, args...)
}

// role is a writer or a listener.
type role interface {
	prepare(*Report) error
	run(Phase, *Report)
}

// Main is the whole life of a process. It reads a Job and then phases until standard input ends.
func Main() error {
	orders, reports := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	var job Job
	if err := orders.Decode(&job); err != nil {
		return fmt.Errorf("this process must be started by regrid bench: %w", err)
	}
	target, err := job.Remote.Target()
	if err != nil {
		return err
	}
	var r role = &listener{Job: job, target: target, schedule: newSchedule(job.Plan)}
	if job.First == job.End {
		r = &writer{follows: job.Follows, target: target, schedule: newSchedule(job.Plan)}
	}
	var report Report
	if err := r.prepare(&report); err != nil {
		return err
	}
	for {
		var phase Phase
		if err := reports.Encode(report); err != nil {
			return err
		}
		if orders.Decode(&phase) != nil {
			return nil // the run is over
		}
		report = Report{}
		r.run(phase, &report)
	}
}

// schedule gives each register a random place in the period, so that changes come unevenly.
type schedule struct {
	period  time.Duration
	prefix  string
	keys    []string
	offsets []time.Duration
}

func newSchedule(p Plan) *schedule {
	s, random := &schedule{period: p.Period, prefix: p.Prefix + ":watch:"}, rand.New(rand.NewPCG(p.Seed, 0))
	if p.Follows { // No other run may have left keys there.
		s.prefix = fmt.Sprint(p.Prefix, ":prefix:", p.Seed, ":", p.Registers, ":")
	}
	for register := range p.Registers {
		s.keys = append(s.keys, fmt.Sprint(s.prefix, register))
		s.offsets = append(s.offsets, time.Duration(random.Int64N(int64(p.Period))))
	}
	return s
}

// due returns the time of a register's change. They count from 1.
func (s *schedule) due(phase Phase, register, number int) time.Duration {
	return phase.Start + s.offsets[register] + time.Duration(number-1)*s.period
}

func valueOf(register, number int) []byte { return fmt.Appendf(nil, "%d %d", register, number) }

// parseMessage reads a version, and then a value from valueOf.
func parseMessage(message []byte) (version, register, number int, ok bool) {
	var fields [3]int
	for i := range fields {
		var field []byte
		var err error
		field, message, _ = bytes.Cut(message, []byte(" "))
		if fields[i], err = strconv.Atoi(string(field)); err != nil {
			return 0, 0, 0, false
		}
	}
	return fields[0], fields[1], fields[2], true
}
