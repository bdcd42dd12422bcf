//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// routePeriod is the time between topology requests, for the whole generator.
	// A stale route costs only a hop, since any node serves any key.
	routePeriod  = 500 * time.Millisecond
	routeTimeout = 2 * time.Second
)

// fetchRoutes returns nil if the table still has the given tag.
func fetchRoutes(ctx context.Context, target remote.Target, addr, tag string, limit time.Duration) (*routing.Table, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	reply, err := target.Do(ctx, addr, "CLUSTER", "ROUTES", tag)
	if err != nil {
		return nil, err
	}
	return routing.Parse(reply)
}

// discover returns the cluster's nodes and routes, by the first node that can tell.
// Given addresses that do not answer yet are kept, as nodes that may join later.
func discover(ctx context.Context, target remote.Target) (addrs []string, table *routing.Table, err error) {
	for _, addr := range target.Addrs {
		if table != nil && slices.Contains(addrs, addr) {
			continue
		}
		found, failure := fetchRoutes(ctx, target, addr, "", routeTimeout)
		switch {
		case found == nil:
			addrs, err = append(addrs, addr), errors.Join(err, failure)
		case table == nil:
			table = found
			for _, run := range table.Runs {
				addrs = append(addrs, table.Nodes[run.Nodes[0]].Addr)
			}
		}
	}
	if table == nil {
		return nil, nil, fmt.Errorf("no node gave its routes: %w", err)
	}
	slices.Sort(addrs)
	return slices.Compact(addrs), table, nil
}

// slotsOwnedBy marks the slots of some hosts or addresses. It returns nil for none.
func slotsOwnedBy(names []string, table *routing.Table) ([]bool, error) {
	if len(names) == 0 {
		return nil, nil
	}
	marks := make([]bool, keyslot.Count)
	for _, run := range table.Runs {
		addr := table.Nodes[run.Nodes[0]].Addr
		host, _, _ := net.SplitHostPort(addr) // A bad address matches no host.
		for slot := run.First; slot <= run.Last; slot++ {
			marks[slot] = slices.Contains(names, host) || slices.Contains(names, addr)
		}
	}
	if !slices.Contains(marks, true) {
		return nil, errors.New("--apart names no owner: spell hosts as regrid status does")
	}
	return marks, nil
}

// publish gives the workers each slot's choices, among the nodes to which they connect.
func publish(routes *drive.Routes, addrs []string, table *routing.Table) {
	index := make([]uint32, len(table.Nodes))
	for i, n := range table.Nodes {
		if at, found := slices.BinarySearch(addrs, n.Addr); found {
			index[i] = uint32(at + 1)
		}
	}
	var choices []uint32
	for _, run := range table.Runs {
		choices = choices[:0]
		for node := range table.Choices(run) {
			if index[node] > 0 {
				choices = append(choices, index[node])
			}
		}
		for slot := run.First; slot <= run.Last; slot++ {
			routes.Set(slot, choices)
		}
	}
}

// followRoutes asks one node for as long as it answers, and then another.
func followRoutes(ctx context.Context, target remote.Target, routes *drive.Routes, tag string) {
	for asked := rand.N(len(target.Addrs)); wait.For(ctx, routePeriod); {
		table, err := fetchRoutes(ctx, target, target.Addrs[asked], tag, routePeriod)
		if err != nil {
			// Not the next, which is likely to be on the same host.
			asked = (asked + 1 + rand.N(max(len(target.Addrs)-1, 1))) % len(target.Addrs)
		} else if table != nil {
			tag = table.Tag
			publish(routes, target.Addrs, table)
		}
	}
}
