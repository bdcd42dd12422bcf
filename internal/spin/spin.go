// Package spin has a lock for state that a node's workers share.
package spin

import (
	"sync"
	"time"
	"github.com/regrid/regrid/internal/x"
)

// patience is about what it costs a worker to sleep and be woken.
const patience = 100 * time.Microsecond

// Mutex is a sync.Mutex whose waiters stay awake for longer.
type Mutex struct{ sync.Mutex }

// Lock waits for the lock.
func (m *Mutex) Lock() {
	if !m.TryLock() {
		m.wait()
	}
}

func (m *Mutex) wait() {
	defer x.Since(15, time.Now())
	for began := time.Now(); x.On(8192) && time.Since(began) < patience; {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
