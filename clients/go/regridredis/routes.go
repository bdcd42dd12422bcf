package regridredis

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/internal/keyslot"
)

// A cluster client is shown one node, with every slot. This file sees to what go-redis would do behind that.

// keptWhole has a cluster client route commands on several keys by their first. It would split them by slot,
// an MSET too, and give one part's error for all.
func keptWhole(own *redis.CommandMetadataConfig) *redis.CommandMetadataConfig {
	config := *cmp.Or(own, new(redis.CommandMetadataConfig))
	overrides := map[string]*redis.CommandInfo{}
	for name, flag := range map[string]string{"mget": "readonly", "exists": "readonly", "touch": "readonly", "del": "write", "unlink": "write", "mset": "write"} {
		overrides[name] = &redis.CommandInfo{
			Name: name, Arity: -2, Flags: []string{flag}, ReadOnly: flag == "readonly", FirstKeyPos: 1, LastKeyPos: 1, StepCount: 1,
		}
	}
	maps.Copy(overrides, config.Overrides)
	config.Overrides = overrides
	return &config
}

// oneNode shows one node in a program's own map of slots, whose addresses are then the ones to fail over to.
func (g *grid) oneNode(own func(context.Context) ([]redis.ClusterSlot, error)) func(context.Context) ([]redis.ClusterSlot, error) {
	return func(ctx context.Context) ([]redis.ClusterSlot, error) {
		slots, err := own(ctx)
		var addrs []string
		for _, slot := range slots {
			for _, node := range slot.Nodes {
				addrs = append(addrs, node.Addr)
			}
		}
		if err != nil || len(addrs) == 0 {
			return nil, err
		}
		entry := g.entry("", addrs[rand.IntN(len(addrs))])
		g.addAddrs(entry, slices.Concat(addrs, g.settings.Nodes))
		return []redis.ClusterSlot{{End: keyslot.Count - 1, Nodes: []redis.ClusterNode{{Addr: entry}}}}, nil
	}
}
