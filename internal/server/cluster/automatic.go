package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/wait"
)

// This file keeps the setting of who serves unasked after reboots. A candidate goes by the map on
// its own node's disk, since the map's register cannot be read until slots serve.

// setAutomatic succeeds at once only if it makes the cluster less safe. Even a setting that the
// map has already may be unknown to some node, after a command that failed.
func (a *Agent) setAutomatic(ctx context.Context, wanted engine.Automatic) (None, error) {
	switch {
	case !a.Founded():
		return None{}, errNotFounded
	case wanted > engine.BareMajority:
		return None{}, fmt.Errorf("there is no setting %d", wanted)
	case wanted == engine.FourOfFive && a.Version() < release.V5:
		return None{}, errors.New("earlier releases do not know this setting: run regrid upgrade finish first")
	}
	laxer := false
	err := a.edit(ctx, func(d *clustermap.Editor) error {
		laxer = wanted > d.Automatic() || wanted == engine.BareMajority
		d.SetAutomatic(wanted)
		return nil
	})
	if err != nil {
		return None{}, err
	}
	if lacking := a.storeEverywhere(ctx); len(lacking) > 0 && !laxer {
		return None{}, fmt.Errorf("the setting is not safe until every node has stored it, and %s did not say so: "+
			"start or upgrade each, or give its disk room, and run the command again", strings.Join(lacking, ", "))
	}
	return None{}, nil
}

// spellOutStrict makes the nodes of release 4 strict too, while they wait for their upgrade.
func (a *Agent) spellOutStrict(ctx context.Context) {
	for rest := minRest; a.Version() < release.V5 && wait.For(ctx, rest); {
		m := a.currentMap()
		if m == nil {
			continue
		}
		if rest = restingPoll + rand.N(lap(m)); m.StrictIsUnspoken() {
			_ = a.edit(ctx, func(d *clustermap.Editor) error { // It is tried again.
				d.SetAutomatic(d.Automatic())
				return nil
			})
		}
	}
}
