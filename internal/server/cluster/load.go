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
	// These are the parts of that which have gone to clients' sockets and to steps.
	Sockets, Steps time.Duration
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
	m.load.Sockets, m.load.Steps = (effort.Sockets-m.effort.Sockets).Seconds()/elapsed, (effort.Steps-m.effort.Steps).Seconds()/elapsed
	m.load.Calls = float64(effort.Calls-m.effort.Calls) / elapsed
	if refused := float64(effort.Refused - m.effort.Refused); refused > refusingShare*ran+1 {
		m.load.Busy, m.load.Refused = 1, refused/elapsed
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
