package cluster

import (
	"context"
	"fmt"
	"strings"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file keeps the setting of who serves unasked after reboots. A candidate goes by the map on
// its own node's disk, since the map's register cannot be read until slots serve.

// setAutomatic does without an absent node only if that cannot have a less safe setting. The map's own
// does not show that, since a command that fails has changed it too.
func (a *Agent) setAutomatic(ctx context.Context, wanted engine.Automatic) (None, error) {
	switch {
	case !a.Founded():
		return None{}, errNotFounded
	case wanted > engine.BareMajority:
		return None{}, fmt.Errorf("there is no setting %d", wanted)
	}
	err := a.edit(ctx, func(d *clustermap.Editor) error {
		d.SetAutomatic(wanted)
		return nil
	})
	if err != nil {
		return None{}, err
	}
	m := a.currentMap()
	switch lacking := a.storeEverywhere(ctx, m); {
	case len(lacking) == 0 && m.OnUntil != 0:
		_ = a.edit(ctx, func(d *clustermap.Editor) error { // Without this, a later change only asks for more.
			if d.OnUntil < m.Number {
				d.OnUntil = 0
			}
			return nil
		})
	case len(lacking) > 0 && (wanted == engine.Strict || wanted == engine.FourOfFive && m.OnUntil != 0):
		return None{}, fmt.Errorf("the setting is not safe until every node has stored it, and %s did not say so: "+
			"start each, or give its disk room, and run the command again; or give it up: regrid node remove NAME --lost", strings.Join(lacking, ", "))
	}
	return None{}, nil
}
