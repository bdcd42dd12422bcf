package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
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
	err = a.edit(ctx, func(d *clustermap.Editor) (err error) {
		trial := *d
		if s.Replicas != 0 {
			err = trial.SetReplicas(s.Replicas, s.NoOldSnapshots)
		}
		if s.RetryWindow != 0 {
			err = errors.Join(err, trial.SetRetryWindow(s.RetryWindow))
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
	m := a.currentMap()
	if lacking = a.storeEverywhere(ctx, m); s.RetryWindow != 0 {
		err = a.awaitWindow(ctx, m.WindowChanges.Count)
	}
	return lacking, err
}
