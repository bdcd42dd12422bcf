package cluster

import (
	"context"
	"fmt"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
)

// Removal asks for a node to be taken out of the cluster.
type Removal struct {
	// Name is the node's name or its id.
	Name string `json:"name"`
	// Lost declares that its disk will never come back.
	Lost bool `json:"lost,omitempty"`
	// Force allows fewer nodes than replicas to be left.
	Force bool `json:"force,omitempty"`
}

// remove starts a removal, and returns the ids that it concerns.
func (a *Agent) remove(ctx context.Context, r Removal) ([]engine.NodeID, error) {
	ids, err := a.disksOf(ctx, r.Name)
	if err != nil {
		return nil, err
	}
	if r.Lost {
		return a.declareLost(ctx, r.Name, ids)
	}
	return ids, a.edit(ctx, func(d *clustermap.Editor) error {
		for _, id := range ids {
			if err := d.Remove(id, r.Force); err != nil {
				return err
			}
		}
		return nil
	})
}

// cancelRemoval concerns the latest disk of a name.
func (a *Agent) cancelRemoval(ctx context.Context, name string) (None, error) {
	ids, err := a.disksOf(ctx, name)
	if err != nil {
		return None{}, err
	}
	return None{}, a.edit(ctx, func(d *clustermap.Editor) error {
		id := d.Latest(ids)
		if !a.Admits(id) {
			return fmt.Errorf("the disk of %s was declared lost, which cannot be undone: start the node on an empty directory", name)
		}
		return d.Keep(id)
	})
}

// disksOf finds a node by its name or id. A name may have had several disks.
func (a *Agent) disksOf(ctx context.Context, name string) (ids []engine.NodeID, err error) {
	if !a.Founded() {
		return nil, errNotFounded
	}
	_, _ = a.readMap(ctx) // a declared loss must not depend on the map's slot
	for _, n := range a.currentMap().Nodes {
		if n.Name == name || clustermap.FormatID(n.ID) == name {
			ids = append(ids, n.ID)
		}
	}
	if len(ids) == 0 {
		return nil, fmt.Errorf("no node is named %.140q: 'regrid status' lists them", name)
	}
	return ids, nil
}
