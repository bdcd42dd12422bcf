package poll

import (
	"context"
	"sync/atomic"
	"time"
)

// A worker that blocks in a system call holds up nothing while there are others. A pool of one
// has a stand-in for that time, so that a file system that hangs does not silence the node.

// standInAfter is how often the stand-in looks, while such calls are being made. A call that
// has lasted half as long counts as blocked.
const standInAfter = 10 * time.Millisecond

// riskyCall is the one call at a time in which a worker may block.
type riskyCall struct {
	// since is when it began, on the Poller's clock, or zero.
	since atomic.Int64
	begun chan struct{}
}

// MayBlock runs f, which is quick unless the kernel has to wait. It is for one worker at a time, outside steps and Handlers.
func (p *Poller) MayBlock(f func()) {
	p.risky.since.Store(int64(max(time.Since(p.started), 1)))
	select {
	case p.risky.begun <- struct{}{}:
	default:
	}
	f()
	p.risky.since.Store(0)
}

func (p *Poller) blocked() bool {
	since := time.Duration(p.risky.since.Load())
	return since != 0 && time.Since(p.started)-since >= standInAfter/2
}

// standIn has w take turns whenever the only worker is blocked, until ctx ends.
func (p *pool) standIn(ctx context.Context, w *Worker) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.risky.begun:
		}
		time.Sleep(standInAfter)
		if !p.blocked() {
			continue
		}
		for p.blocked() && ctx.Err() == nil {
			w.look()
			w.serve(foreground, timeSlice)
			more := p.step(w, w.now.Sub(p.started))
			w.serve(outputs, timeSlice)
			w.serveBackground()
			if !more && !w.Behind() {
				time.Sleep(longestGap)
			}
		}
		p.stopDriving(w)
		p.Wake()
	}
}
