package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/wait"
)

// Settings are what the operator may change of those that init has set. A zero leaves one as it is.
type Settings struct {
	Replicas    int           `json:"replicas,omitempty"`
	RetryWindow time.Duration `json:"retryWindow,omitempty"`
	// NoOldSnapshots is the operator's word that no volume will be put back to a time of fewer replicas.
	NoOldSnapshots bool `json:"noOldSnapshots,omitempty"`
}

// configure changes all of the settings or none, and names the nodes that have yet to store them.
func (a *Agent) configure(ctx context.Context, s Settings) (lacking []string, err error) {
	if !a.Founded() {
		return nil, errNotFounded
	}
	doubt, inDoubt := a.survey(ctx).GrowthDoubt()
	until := timeOfDay(a.stats()).Add(storeTimeout)
	err = a.edit(ctx, func(d *clustermap.Editor) (err error) {
		trial := *d
		if s.Replicas != 0 {
			err = trial.SetReplicas(s.Replicas, s.NoOldSnapshots)
		}
		if s.RetryWindow != 0 {
			err = errors.Join(err, trial.SetRetryWindow(s.RetryWindow, until))
		}
		if err == nil && s.Replicas != 0 && inDoubt && trial.Growing() && !trial.Growth.Vouched {
			err = fmt.Errorf("%s %s", doubt.What, doubt.Action)
		}
		if err == nil {
			*d = trial
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return a.storeEverywhere(ctx, a.currentMap()), nil
}

func (a *Agent) stats() (stats engine.Stats) {
	a.node.Do(func(core *shard.Set) { stats = core.Stats() })
	return stats
}

// timeOfDay is that of most nodes, by which ids are judged.
func timeOfDay(stats engine.Stats) time.Time { return time.Now().Add(-stats.Skew) }

// leaveWindow is for a core that has just been given a shorter retry window. If it has heard of that
// late, it may have run ids that are dated later than the map allows for.
func (a *Agent) leaveWindow(longer time.Duration) {
	if stats := a.stats(); stats.Operations > 0 {
		a.latestID.Store(max(a.latestID.Load(), clustermap.LatestID(longer, timeOfDay(stats))))
		wait.Signal(a.shortened)
	}
}

// coverIDs has the map allow for those ids, so that none runs again after an export and an import.
func (a *Agent) coverIDs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.shortened:
		}
		for a.currentMap().IDsUpTo < a.latestID.Load() && wait.For(ctx, firstRetry) {
			_ = a.edit(ctx, func(d *clustermap.Editor) error { // The map shows whether it took effect.
				d.CoverIDs(a.latestID.Load())
				return nil
			})
		}
	}
}
