package poll

import (
	"io"
	"sync/atomic"
	"testing"
	"time"
)

// fanning is a Machine that has mail for all its links at each step, and steps every millisecond.
type fanning struct {
	poller *Poller
	links  []*Socket
	// block, unless nil, holds the next worker to finish a step, as a disk may.
	block atomic.Pointer[chan struct{}]
	steps atomic.Int64
}

func (f *fanning) Step(*Worker) time.Time {
	f.poller.Schedule(f.links...)
	f.steps.Add(1)
	return time.Now().Add(time.Millisecond)
}

func (f *fanning) Finish(*Worker) {
	if block := f.block.Swap(nil); block != nil {
		f.poller.MayBlock(func() { <-*block })
	}
}

func newFanning(t *testing.T, p *Poller, links int) *fanning {
	f := &fanning{poller: p}
	for range links {
		socket, _ := connect(t, nil, nil)
		must(t, p.AddUrgent(socket, &echo{socket: socket}))
		f.links = append(f.links, socket)
	}
	p.Wake()
	return f
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("it never happens that %s", what)
		}
	}
}

func (f *fanning) awaitSteps(t *testing.T) {
	enough := f.steps.Load() + 10*stepsPerNap
	await(t, "the machine steps", func() bool { return f.steps.Load() >= enough })
}

func TestAPoolIsSparingOnlyWhileItWakesLate(t *testing.T) {
	eachPool(t, func(t *testing.T, p *Poller, workers int) {
		var prompt atomic.Bool
		var rest atomic.Int64
		p.oversleeps = func(d time.Duration) bool {
			rest.Store(int64(d))
			time.Sleep(d)
			return !prompt.Load()
		}
		sparing := func() bool { return time.Duration(rest.Load()) > leastSparingGap }
		f := newFanning(t, p, 2*manyLinks)
		_, client := serve(t, p, nil, nil)
		runPool(t, p, workers, f)
		await(t, "it rests for long", sparing)
		_, err := client.Write([]byte("ping"))
		must(t, err)
		_, err = io.ReadFull(client, make([]byte, 4))
		must(t, err)

		block := make(chan struct{})
		f.block.Store(&block)
		func() {
			defer close(block)
			f.awaitSteps(t)
		}()
		rest.Store(0)
		await(t, "it rests for long again", sparing)
		prompt.Store(true)
		await(t, "it only naps", func() bool { return time.Duration(rest.Load()) == wakeCost })
		f.awaitSteps(t)
	})
}

func TestAPoolWithFewLinksNeverNaps(t *testing.T) {
	eachPool(t, func(t *testing.T, p *Poller, workers int) {
		p.oversleeps = func(time.Duration) bool {
			t.Error("it naps")
			return false
		}
		f := newFanning(t, p, 4)
		runPool(t, p, workers, f)
		f.awaitSteps(t)
	})
}
