//go:build linux

package chaos

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/status"
)

// configure changes the replicas from five to three or from three to five, doubles the retry window, and changes both back.
func (f *fault) configure() error {
	if err := f.changeTo(3+5-f.Replicas, 2*f.Load.RetryWindow); err != nil {
		return err
	}
	return errors.Join(f.changeTo(f.Replicas, f.Load.RetryWindow), f.deleteSnapshots())
}

// changeTo kills a node while the slots move. Afterwards they must serve without as many nodes as the new number allows.
func (f *fault) changeTo(replicas int, window time.Duration) error {
	err := f.operate("configure", "--replicas", fmt.Sprint(replicas), fmt.Sprint("--no-old-snapshots=", replicas == 5), "--retry-window", window.String())
	if err != nil {
		return err
	}
	if err := errors.Join(f.killOne(), f.grid.awaitHealth(f.ctx)); err != nil {
		return err
	}
	err = f.grid.await(f.ctx, "configured", func(st *status.Status) (bool, error) {
		if st.Replicas != replicas || st.RetryWindow != window.String() {
			return false, fmt.Errorf("the cluster is healthy with %d replicas and a retry window of %s", st.Replicas, st.RetryWindow)
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	down := shuffled(f.rng, f.members)[:replicas/2]
	for _, m := range down {
		defer f.load.During(&m.endpoint.Faulty)()
		m.Kill()
	}
	return errors.Join(f.serveWithout(down), f.grid.awaitWhole(f.ctx))
}

// deleteSnapshots keeps the word that --no-old-snapshots gives: no later fault brings back a disk from before now.
func (f *fault) deleteSnapshots() error {
	g := f.grid
	g.returning.Lock()
	defer g.returning.Unlock()
	err := each(g.former, (*member).erase)
	g.former = nil
	for _, m := range f.members {
		m.hasOldCopy = false
		err = errors.Join(err, os.RemoveAll(m.oldCopy()))
	}
	return err
}
