package regridredis

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/redis/go-redis/v9"
)

// A cluster client is shown one node, with every slot. It then has no choice of connection by which to
// reorder a key's commands, to part a WATCH from its EXEC, or to report on only a part of a pipeline.

const lastSlot = 16383

// routes answers CLUSTER SLOTS or SHARDS, as soon as the node to show is known.
func (s *session) routes(c command) *call {
	render := func() string {
		host, port, _ := net.SplitHostPort(s.entry()) // it has been dialled
		id := bulk(fmt.Sprintf("%040d", 0))
		if c.lower(1) == "slots" {
			return fmt.Sprintf("*1\r\n*3\r\n:0\r\n:%d\r\n*3\r\n%s:%s\r\n%s", lastSlot, bulk(host), port, id)
		}
		node := "*12\r\n" + bulk("id") + id + bulk("endpoint") + bulk(host) + bulk("ip") + bulk(host) + bulk("port") + ":" + port + "\r\n" +
			bulk("role") + bulk("master") + bulk("health") + bulk("online")
		return fmt.Sprintf("*1\r\n*4\r\n%s*2\r\n:0\r\n:%d\r\n%s*1\r\n%s", bulk("slots"), lastSlot, bulk("nodes"), node)
	}
	asked := s.nodes.catalog.newCall(command{"CLUSTER", "ID"})
	if s.nodes.identity() != "" {
		asked.reply = render()
	}
	asked.finish = func(reply string) string {
		if s.entry() == "" {
			return reply
		}
		return render()
	}
	return asked
}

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
		known := g.at(entry)
		for _, addr := range slices.Concat(addrs, g.settings.Nodes) {
			known.addSeed(addr)
		}
		return []redis.ClusterSlot{{End: lastSlot, Nodes: []redis.ClusterNode{{Addr: entry}}}}, nil
	}
}
