//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/routing"
)

const routeTimeout = 2 * time.Second

func fetchRoutes(ctx context.Context, target remote.Target, addr string) (*routing.Table, error) {
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	reply, err := target.Do(ctx, addr, "CLUSTER", "ROUTES", "")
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
		found, failure := fetchRoutes(ctx, target, addr)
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
