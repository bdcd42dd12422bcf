//go:build linux

package chaos

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/regrid/regrid/internal/server/release"
)

// upgrade chooses the release that a node starts on, in a run with Config.PreviousBinary. The
// previous release founds the cluster. From then on every start is on either release, so
// each fault that restarts a node also upgrades it or takes it back. Halfway through the
// run all nodes get the new release, and the upgrade is finished.
type upgrade struct {
	previous, next string

	mu    sync.Mutex
	stage upgradeStage
	rng   *rand.Rand
}

type upgradeStage int

const (
	allPrevious upgradeStage = iota
	mixedReleases
	allNext
)

func (u *upgrade) enter(stage upgradeStage) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.stage = stage
}

func (u *upgrade) binary() string {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.stage == allPrevious || u.stage == mixedReleases && u.rng.IntN(2) == 0 {
		return u.previous
	}
	return u.next
}

var finishUpgrade = &kind{"finish-upgrade", everyone, handles | long, (*fault).finishUpgrade}

// finishUpgrade restarts the nodes that are still on the previous release, and finishes.
func (f *fault) finishUpgrade() error {
	u := f.grid.upgrade
	u.enter(allNext)
	f.victims = slices.DeleteFunc(f.victims, func(m *member) bool { return m.Binary == u.next })
	st, err := f.grid.status(f.ctx)
	if err != nil {
		return err
	}
	newProtocol := st.Protocol < int(release.Current) // Otherwise there is nothing to finish, and so nothing to refuse.
	if newProtocol && len(f.victims) > 0 && f.grid.command(f.ctx, "upgrade", "finish") == nil {
		return errors.New("the upgrade was finished while nodes ran the previous release")
	}
	if err := f.roll(); err != nil {
		return err
	}
	return f.operate("upgrade", "finish")
}

// upgradeDue reports whether an upgrade is unfinished, and half of the run is over.
func (n *nemesis) upgradeDue() bool {
	return n.grid.upgrade != nil && n.episodes[finishUpgrade.name] == nil && n.reached(2)
}
