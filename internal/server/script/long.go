package script

import (
	"time"

	"github.com/regrid/regrid/internal/op"
)

// The limits of an operation whose scripts run in slices.
const (
	LongSteps = 20 * MaxSteps
	// LongMemory counts tables and functions too.
	LongMemory   = 4 * MaxMemory
	LongCommands = 10 * op.MaxSteps
	// sliceSteps take about a millisecond.
	sliceSteps = 1 << 16
)

// Long runs the scripts of one operation that has outgrown an Engine's budget, a slice at a time. A script that
// is paused keeps its place on a goroutine's stack, but only that or the caller runs at any time.
// So the same inputs still give the same run.
type Long struct {
	engine *Engine
	// resume carries false to end the script, and paused carries false once that has ended.
	resume, paused chan bool
	running        bool
	// granted counts all the steps that the thread has been given.
	granted int
	reply   []byte
}

// NewLong returns one with a full budget. It must be stopped.
func NewLong() *Long {
	l := &Long{engine: NewEngine(), resume: make(chan bool), paused: make(chan bool), granted: sliceSteps}
	l.engine.refuel(limits{LongSteps, LongMemory, LongCommands})
	l.engine.thread.Steps, l.engine.thread.Refill = sliceSteps, l.pause
	return l
}

// Start readies a script for Continue, once the last has ended. The job's bytes must last until this one has.
func (l *Long) Start(job Job, host Host) {
	l.running = true
	go func() {
		if <-l.resume {
			l.reply = l.engine.Run(job, host, new(Recent), nil)
		}
		l.paused <- false
	}()
}

// pause ends a slice. It refuses to go on at the end of the budget, and before a single piece of work that no slice could hold.
func (l *Long) pause() bool {
	t := &l.engine.thread
	if !l.running || -t.Steps > MaxSteps || l.spent() > LongSteps {
		return false
	}
	l.granted, t.Steps = l.spent()+sliceSteps, sliceSteps
	l.paused <- true
	return <-l.resume
}

func (l *Long) spent() int { return l.granted - l.engine.thread.Steps }

func (l *Long) work() time.Duration {
	return workOf(min(l.spent(), LongSteps+MaxSteps), 0)
}

// Continue runs the script for one slice. The reply is nil unless that was its last.
func (l *Long) Continue() (reply []byte, work time.Duration) {
	before := l.work()
	l.resume <- true
	if l.running = <-l.paused; !l.running {
		reply = l.reply
	}
	return reply, l.work() - before
}

// Refused is as for an Engine.
func (l *Long) Refused() bool { return l.engine.refused }

// Stop ends any script that is paused.
func (l *Long) Stop() {
	if l.running {
		l.running = false
		l.resume <- false
		<-l.paused
	}
}
