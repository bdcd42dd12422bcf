package cluster

import (
	"context"

	"github.com/regrid/regrid/internal/server/channel"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/release"
)

// ChannelsSet is the list after a change, with the nodes that have yet to store it.
type ChannelsSet struct {
	Prefixes channel.Prefixes `json:"prefixes"`
	Lacking  []string         `json:"lacking"`
}

// Channels returns the prefixes of their names. It never blocks.
func (a *Agent) Channels() channel.Prefixes {
	if m := a.currentMap(); m != nil {
		return m.Channels
	}
	return nil
}

func (a *Agent) changeChannels(ctx context.Context, change channel.Change) (ChannelsSet, error) {
	if !a.Founded() {
		return ChannelsSet{}, errNotFounded
	}
	err := a.edit(ctx, func(d *clustermap.Editor) error {
		if d.Version() < release.V8 {
			return clustermap.ErrUpgrading
		}
		next := d.Channels.After(change)
		err := next.Validate()
		if err == nil {
			d.Channels = next
		}
		return err
	})
	if err != nil {
		return ChannelsSet{}, err
	}
	m := a.currentMap()
	return ChannelsSet{m.Channels, a.storeEverywhere(ctx, m)}, nil
}
