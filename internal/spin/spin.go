// Package spin has a lock for what a node's workers share, and hold only briefly.
package spin

import "sync"

// tries take about 100 µs, which is what it costs a worker to sleep: it has a thread and a CPU to itself, so both
// must be woken. journal/thaw.md has the measurements.
const tries = 150_000

// Mutex is a sync.Mutex whose waiters stay awake for longer.
type Mutex struct{ sync.Mutex }

// Lock waits for the lock.
func (m *Mutex) Lock() {
	for range tries {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
