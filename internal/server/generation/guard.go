// Package generation notices that this virtual machine has been put back to a snapshot with its memory.
//
// Such a node has forgotten its promises, and nothing in it or on its disk shows that. Only the hypervisor
// can tell, by a number that it changes: the generation. So before bytes go to a peer, a [Guard] reads that
// number again. If it is the same, those bytes were made before any snapshot that the node now runs from, and
// the peer gets at worst a late or repeated frame. See journal/reverts.md.
package generation

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// ErrChanged means that the machine may have been reverted.
var ErrChanged = errors.New("the virtual machine's generation has changed")

// Source says what a Guard watches.
type Source struct {
	// Name is None if it watches nothing.
	Name string `json:"name"`
	// Misses is the reverts that go unnoticed, to follow the word "misses".
	Misses string `json:"misses"`
}

// Guard compares the generation with the one that it found first. It is safe for concurrent use. The nil
// Guard watches nothing.
type Guard struct {
	source Source
	first  uint64
	// begun is the number of the last reading that has begun, and passed that of the last to find no change.
	begun, passed atomic.Uint64
	changed       chan struct{}

	mu   sync.Mutex
	read reader
	err  error
}

// reader returns the generation. It is not safe for concurrent use.
type reader func() (uint64, error)

func newGuard(source Source, read reader) (*Guard, error) {
	first, err := read()
	if err != nil {
		return nil, err
	}
	return &Guard{source: source, first: first, read: read, changed: make(chan struct{})}, nil
}

// Stamp is a moment, as the readings that had begun by then.
type Stamp uint64

// Now returns the stamp for bytes that have just been made.
func (g *Guard) Now() Stamp {
	if g == nil {
		return 0
	}
	return Stamp(g.begun.Load())
}

// Check returns nil if bytes that were made by the given moment may leave. Any reading that began later
// shows that, so the frames of a step share one. After an error the node must send nothing more.
func (g *Guard) Check(made Stamp) error {
	if g == nil || g.passed.Load() > uint64(made) {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.err != nil || g.passed.Load() > uint64(made) {
		return g.err
	}
	reading := g.begun.Add(1)
	switch generation, err := g.read(); {
	case err != nil:
		g.err = fmt.Errorf("the virtual machine's generation cannot be read: %w", err)
	case generation != g.first:
		g.err = ErrChanged
	default:
		g.passed.Store(reading)
		return nil
	}
	close(g.changed)
	return g.err
}

// Changed is closed once a Check has failed.
func (g *Guard) Changed() <-chan struct{} {
	if g == nil {
		return nil
	}
	return g.changed
}

// ID is the same for processes that find the same generation in the same source. It is zero for no source.
func (g *Guard) ID() uint64 {
	if g == nil || g.source.Name == None {
		return 0
	}
	return xxh3.HashStringSeed(g.source.Name, g.first) | 1
}

// Source says what g watches.
func (g *Guard) Source() Source {
	if g == nil {
		return Source{None, missesAll}
	}
	return g.source
}
