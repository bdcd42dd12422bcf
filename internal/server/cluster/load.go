package cluster

import (
	"context"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/placement"
)

// refusingShare is the part of its operations that a node may refuse before it counts as fully busy.
const refusingShare = 0.01

// Effort is what a node's process has done since it started.
type Effort struct {
	// Busy is the time for which its average worker has had work, whether or not it had a CPU.
	Busy time.Duration
	// Work is the part of that which has gone to clients' sockets and to steps.
	Work time.Duration
	// Calls counts the reads and writes of its own clients, and Refused the commands that it has refused for load.
	Calls, Refused uint64
}

// loadMeter turns a node's counters into its load between the last two readings.
type loadMeter struct {
	mu         sync.Mutex
	at         time.Time
	effort     Effort
	operations uint64
	load       placement.Load
}

func (m *loadMeter) read(now time.Time, effort Effort, operations uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	elapsed, ran := now.Sub(m.at).Seconds(), float64(operations-m.operations)
	m.load = placement.Load{Busy: min((effort.Busy-m.effort.Busy).Seconds()/elapsed, 1), PerSecond: ran / elapsed}
	m.load.Work = (effort.Work - m.effort.Work).Seconds() / elapsed
	m.load.Calls = float64(effort.Calls-m.effort.Calls) / elapsed
	if refused := float64(effort.Refused - m.effort.Refused); refused > refusingShare*ran+1 {
		m.load.Busy, m.load.Work, m.load.Refused = 1, 1, refused/elapsed
	}
	m.at, m.effort, m.operations = now, effort, operations
}

func (m *loadMeter) latest() placement.Load {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.load
}

func (m *loadMeter) answer(context.Context, None) (placement.Load, error) { return m.latest(), nil }

// untilBeat returns the time to the next multiple of period on the wall clock, plus offset.
// Nodes that keep to it measure the same stretches of time.
func untilBeat(period, offset time.Duration) time.Duration {
	return period - time.Duration(time.Now().Add(-offset).UnixNano()).Abs()%period
}
