//go:build !linux

package poll

import (
	"time"

	"github.com/regrid/regrid/internal/wait"
)

// bell is where a helper rests between turns. A ring with no rest under way ends the next.
type bell struct{ rung chan struct{} }

func newBell() *bell { return &bell{make(chan struct{}, 1)} }

func (b *bell) rest(d time.Duration, called func() bool) {
	if !called() {
		select {
		case <-b.rung:
		case <-time.After(d):
		}
	}
}

func (b *bell) ring() { wait.Signal(b.rung) }
