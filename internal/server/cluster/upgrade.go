package cluster

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/wait"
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
	bound, err := a.endWayBack(ctx, st, release.Current)
	if err != nil {
		return None{}, err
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

// endWayBack has every node store that no release before a version may start on its directory, and returns
// those that have. It does so only if all have just said that they run this release.
func (a *Agent) endWayBack(ctx context.Context, st *Status, version release.Version) (map[engine.NodeID]None, error) {
	if step, mayFinish := st.NextUpgradeStep(); !mayFinish {
		return nil, fmt.Errorf("%s %s", step.What, step.Action)
	}
	r := a.file.Record()
	bound := finishingCall.broadcast(ctx, a, storeTimeout, finishing{version})
	if lacking := unconfirmed(r, bound); len(lacking) > 0 {
		return nil, fmt.Errorf("the upgrade is not finished, since %s did not store its first step, and the others can no longer go back: "+
			"check each node and its disk, and run the command again", strings.Join(lacking, ", "))
	}
	return bound, nil
}

// finishing names the version that a cluster is about to reach. Release 5 means its own, and leaves it out.
type finishing struct {
	Version release.Version `json:"version"`
}

// finishing keeps older releases from starting on this directory.
func (a *Agent) finishing(_ context.Context, f finishing) (None, error) {
	if f.Version > release.Current {
		return None{}, fmt.Errorf("this release does not know version %d", f.Version)
	}
	return None{}, a.file.Update(func(r *identity.Record) error {
		r.Finishing = max(r.Finishing, f.Version, release.V5)
		return nil
	})
}

var errOutdated = errors.New("the cluster is from before protocol 5, and waits for all its nodes to run this release")

// Outdated reports that the cluster is at a version which this release does not speak.
// The node then has no links, and leaves its data as the earlier release can read it.
func (a *Agent) Outdated() bool {
	m := a.currentMap()
	return m != nil && m.Version() < release.Oldest
}

// raiseIfOutdated takes such a cluster to release.Oldest. That waits for every node, and not just for a majority: a
// member that could still start on its earlier release would count a disk that its copy has replaced.
func (a *Agent) raiseIfOutdated(ctx context.Context) {
	logged := ""
	for rest := minRest; (!a.Founded() || a.Outdated()) && wait.For(ctx, rest); {
		if !a.Outdated() {
			continue
		}
		if err := a.raise(ctx); err != nil && err.Error() != logged && ctx.Err() == nil {
			logged = err.Error()
			a.config.Log.Warn("serving nothing: the cluster is at a protocol that this release does not speak", "protocol", a.Version(), "next", logged)
		}
		rest = minRest + lap(a.currentMap())
	}
}

// raise goes past the map's register, which cannot be read until nodes link.
func (a *Agent) raise(ctx context.Context) error {
	survey := a.survey(ctx)
	if _, err := a.endWayBack(ctx, survey.Status(), release.Oldest); err != nil {
		return err
	}
	raised, err := survey.Map.AtLeast(release.Oldest)
	if err != nil {
		return err
	}
	return a.adopt(raised)
}
