package cluster

import (
	"context"
	"fmt"
	"strings"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/release"
)

// finishUpgrade moves the cluster to release.Current, if every node has just said that it
// can follow. A write to the map's register may take effect even if it fails, and an older release could
// then never change the map. So first every node gives up its way back.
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
	r := a.file.Record()
	bound := finishingCall.broadcast(ctx, a, storeTimeout, None{})
	if lacking := unconfirmed(r, bound); len(lacking) > 0 {
		return None{}, fmt.Errorf("the upgrade is not finished, since %s did not store its first step, and the others can no longer go back: "+
			"check each node and its disk, and run the command again", strings.Join(lacking, ", "))
	}
	err = a.edit(ctx, func(d *clustermap.Editor) error {
		for _, n := range d.Nodes {
			if _, ok := bound[n.ID]; !ok && a.Admits(n.ID) {
				return fmt.Errorf("%s has just joined", n.Name)
			}
		}
		d.FinishUpgrade()
		return nil
	})
	if err != nil {
		return None{}, fmt.Errorf("the upgrade may or may not be finished, and no node can go back; run the command again: %w", err)
	}
	return None{}, nil
}

// finishing keeps older releases from starting on this directory.
func (a *Agent) finishing(context.Context, None) (None, error) {
	return None{}, a.file.Update(func(r *identity.Record) error {
		r.Finishing = release.Current
		return nil
	})
}
