package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/engine"
)

// maxLost bounds the losses declared in a cluster's life. None can be forgotten,
// since the disk could then come back and vote.
const maxLost = 16384

// declareLost tells every node directly, because the map may be waiting for this
// very declaration. Gossip brings it to those that are down now.
func (a *Agent) declareLost(ctx context.Context, name string, ids []engine.NodeID) ([]engine.NodeID, error) {
	ids = slices.DeleteFunc(ids, func(id engine.NodeID) bool {
		addr, ok := a.PeerAddr(id)
		return id == a.self.ID || ok && a.runsElsewhere(ctx, id, addr)
	})
	if len(ids) == 0 {
		return nil, fmt.Errorf("%s is running, so its disk is not lost: remove it without --lost, or stop it first", name)
	}
	if len(ids) > 1 { // One of them may be only down, and have the last copies of something.
		var disks []string
		for _, id := range ids {
			n, _ := a.currentMap().Node(id)
			disks = append(disks, fmt.Sprintf("%s (%s)", clustermap.FormatID(id), cmp.Or(n.State, "the latest")))
		}
		return nil, fmt.Errorf("several disks of %s do not run: in place of the name, give the id of the one that is gone for good: %s", name, strings.Join(disks, ", "))
	}
	if err := a.learnLost(ids); err != nil {
		return nil, err
	}
	lostCall.broadcast(ctx, a, callTimeout, ids)
	return ids, a.file.Flush()
}

func (a *Agent) learnLost(ids []engine.NodeID) error {
	if !slices.ContainsFunc(ids, a.Admits) {
		return nil
	}
	return a.remember(func(r *identity.Record) error {
		r.Lost = slices.Clip(r.Lost)
		for _, id := range ids {
			if len(r.Lost) >= maxLost {
				return fmt.Errorf("at most %d disks can be declared lost", maxLost)
			}
			if id != 0 && !slices.Contains(r.Lost, id) {
				r.Lost = append(r.Lost, id)
				a.config.Log.Warn("a disk was declared lost", "id", clustermap.FormatID(id))
			}
		}
		return nil
	})
}

// removeLost is part of every change to the map.
func (a *Agent) removeLost(d *clustermap.Editor) {
	for _, id := range a.file.Record().Lost {
		_ = d.Remove(id, true) // the last node stays until another has joined
	}
}
