//go:build !linux

package poll

import "time"

// bell is where workers rest between turns. Its rings wait for whoever rests next.
type bell struct{ rings chan struct{} }

func newBell() *bell { return &bell{make(chan struct{}, MaxWorkers)} }

func (b *bell) rest(d time.Duration, called func() bool) {
	if !called() {
		select {
		case <-b.rings:
		case <-time.After(d):
		}
	}
}

func (b *bell) ring(workers int) {
	for range workers {
		select {
		case b.rings <- struct{}{}:
		default:
			return
		}
	}
}
