package node

import (
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/store"
)

const (
	// maxLoaders is about as many as one goroutine can deal records to.
	maxLoaders = 8
	// A loader gets records in hands of handBytes, and has loaderHands in all.
	handBytes   = 256 << 10
	loaderHands = 8
)

// loader feeds one share of the slots. Its hands go round through full and free.
type loader struct {
	share      engine.Share
	full, free chan []byte
}

// loadCore reads the kept commits into the core, on all processors.
func loadCore(disk *store.Disk, core *shard.Set) error {
	count := min(runtime.NumCPU(), runtime.GOMAXPROCS(0), maxLoaders)
	if count == 1 {
		return disk.Load(core.Load)
	}
	var running errgroup.Group
	loaders, hands := make([]loader, count), make([][]byte, count)
	for i := range loaders {
		loaders[i] = newLoader(core.NewShare())
		running.Go(loaders[i].run)
	}
	diskErr := disk.Load(func(payload []byte) error {
		err := core.Deal(payload, hands)
		for i, l := range loaders {
			if len(hands[i]) >= handBytes {
				l.full <- hands[i]
				hands[i] = <-l.free
			}
		}
		return err
	})
	for i, l := range loaders {
		l.full <- hands[i]
		close(l.full)
	}
	if err := running.Wait(); err != nil && diskErr == nil {
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	for _, l := range loaders {
		core.Gather(l.share)
	}
	return diskErr
}

func newLoader(share engine.Share) loader {
	l := loader{share, make(chan []byte, loaderHands), make(chan []byte, loaderHands)}
	for range loaderHands - 1 { // the dealer starts with the last
		l.free <- nil
	}
	return l
}

// run goes on taking hands after an error, so that the dealer never waits in vain.
func (l loader) run() (err error) {
	for hand := range l.full {
		if err == nil {
			err = l.share.Load(hand)
		}
		l.free <- hand[:0]
	}
	return err
}
