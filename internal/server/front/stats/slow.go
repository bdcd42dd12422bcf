package stats

import (
	"slices"
	"sync"
	"time"
)

const (
	// SlowAfter is the wait from which a command counts as slow, and SlowKept how many of those are remembered.
	// Both are Redis's defaults.
	SlowAfter = 10 * time.Millisecond
	SlowKept  = 128
)

// Slow is a command that was slow.
type Slow struct {
	ID   int64
	At   time.Time
	Took time.Duration
	// Words are its name and its first key. Values are left out.
	Words              []string
	Client, ClientName string
}

// SlowLog has the latest slow commands. The zero value is ready, and it is safe for concurrent use.
type SlowLog struct {
	mu     sync.Mutex
	nextID int64
	oldest []Slow
}

// Add numbers a command, and remembers it.
func (l *SlowLog) Add(s Slow) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.ID = l.nextID
	l.nextID++
	l.oldest = append(l.oldest[max(len(l.oldest)-SlowKept+1, 0):], s)
}

// Latest returns them all, the newest first.
func (l *SlowLog) Latest() []Slow {
	l.mu.Lock()
	defer l.mu.Unlock()
	latest := slices.Clone(l.oldest)
	slices.Reverse(latest)
	return latest
}

// Reset forgets them.
func (l *SlowLog) Reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.oldest = nil
}
