package cluster

import (
	"context"
	"fmt"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/release"
)

// finishUpgrade moves the cluster to release.Current, if every node has just said that it
// can follow. One that goes back in that very moment is shut out until it is upgraded again.
func (a *Agent) finishUpgrade(ctx context.Context, _ None) (None, error) {
	if !a.Founded() {
		return None{}, errNotFounded
	}
	st, err := a.Status(ctx)
	if err != nil || st.Protocol == int(release.Current) {
		return None{}, err
	}
	if step, mayFinish := st.NextUpgradeStep(); !mayFinish {
		return None{}, fmt.Errorf("%s %s", step.What, step.Action)
	}
	surveyed := map[string]bool{}
	for _, n := range st.Nodes {
		surveyed[n.ID] = n.State != status.Joining
	}
	return None{}, a.edit(ctx, func(d *clustermap.Editor) error {
		for _, n := range d.Nodes {
			if !surveyed[clustermap.FormatID(n.ID)] {
				return fmt.Errorf("%s has just joined: run the command again", n.Name)
			}
		}
		d.FinishUpgrade()
		return nil
	})
}
