package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/wait"
)

// finishUpgrade moves the cluster to release.Current, if every node that runs has just said that it
// can follow. A write to the map's register may take effect even if it fails, and an older release could
// then never change the map. So first those nodes give up their way back.
func (a *Agent) finishUpgrade(ctx context.Context, _ None) (None, error) {
	if !a.Founded() {
		return None{}, errNotFounded
	}
	st, err := a.Status(ctx)
	if err != nil || st.Protocol == int(release.Current) {
		return None{}, err
	}
	known, err := a.endWayBack(ctx, st, release.Current)
	if err != nil {
		return None{}, err
	}
	err = a.edit(ctx, func(d *clustermap.Editor) error {
		for _, n := range d.Nodes {
			if !slices.Contains(known, n.ID) && a.Admits(n.ID) {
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

// endWayBack has the nodes store that no release before a version may start on their directories, and returns those that
// it has allowed for. An absent one may run such a release, now or later, so the others end their links with it.
func (a *Agent) endWayBack(ctx context.Context, st *Status, version release.Version) ([]engine.NodeID, error) {
	if step, mayFinish := st.NextUpgradeStep(); !mayFinish {
		return nil, fmt.Errorf("%s %s", step.What, step.Action)
	}
	r, f := a.file.Record(), finishing{Version: version, Absent: st.Absent()}
	present := slices.DeleteFunc(everyNode(r.Map), func(id engine.NodeID) bool { return slices.Contains(f.Absent, id) })
	known := finishingCall.multicast(ctx, a, present, storeTimeout, f)
	for _, id := range f.Absent {
		known[id] = None{}
	}
	if lacking := unconfirmed(r, known); len(lacking) > 0 {
		return nil, fmt.Errorf("the upgrade is not finished, since %s did not store its first step, and the others can no longer go back: "+
			"check each node and its disk, or stop it, and run the command again", strings.Join(lacking, ", "))
	}
	if version == release.Current {
		boundCall.multicast(ctx, a, present, callTimeout, f.Absent)
	}
	return slices.Collect(maps.Keys(known)), nil
}

// finishing names the version that a cluster is about to reach. Release 5 means its own, and leaves it out.
type finishing struct {
	Version release.Version `json:"version"`
	Absent  []engine.NodeID `json:"absent,omitempty"`
}

// finishing keeps older releases from starting on this directory, and from linking with this node.
func (a *Agent) finishing(_ context.Context, f finishing) (None, error) {
	if f.Version > release.Current {
		return None{}, fmt.Errorf("this release does not know version %d", f.Version)
	}
	defer a.node.ReviewLinks()
	return None{}, a.file.Update(func(r *identity.Record) error {
		r.Finishing = max(r.Finishing, f.Version, release.V5)
		r.Absent = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Absent, f.Absent))))
		return nil
	})
}

// noteBound hears that all nodes have done so, but for some absent ones. Others that an earlier finish did without may link again.
func (a *Agent) noteBound(_ context.Context, absent []engine.NodeID) (None, error) {
	a.allBound.Store(true)
	return None{}, a.remember(func(r *identity.Record) error {
		r.Absent = absent
		return nil
	})
}

// MayLink reports whether a link that was made at some version may last. It outlasts the finish of an upgrade only among
// nodes that have all given up their way back. So nothing of the new version reaches an older release, even through others.
func (a *Agent) MayLink(id engine.NodeID, madeAt release.Version) bool {
	r := a.file.Record()
	shutOut := madeAt < r.Finishing && slices.Contains(r.Absent, id)
	outdated := madeAt < r.Version() && !a.allBound.Load()
	return a.Admits(id) && !shutOut && !outdated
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
