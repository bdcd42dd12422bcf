//go:build linux

package bench

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/wait"
)

// zoneName names a zone by its index. Node i is in zone i modulo their number.
func zoneName(index int) string { return "z" + strconv.Itoa(index+1) }

// chooseVictims takes the cores that each node uses. It returns the count busiest nodes, or if no
// count is given and there are zones, the nodes and the name of the busiest among the largest.
func chooseVictims(cores []float64, count, zones int) (victims []int, zone string) {
	var order []int
	for i := range cores {
		order = append(order, i)
	}
	if count > 0 || zones < 2 {
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(cores[b], cores[a]) })
		return order[:max(count, 1)], ""
	}
	members, used := make([][]int, zones), make([]float64, zones)
	for i := range order {
		members[i%zones], used[i%zones] = append(members[i%zones], i), used[i%zones]+cores[i]
	}
	z := slices.MaxFunc(order[:zones], func(a, b int) int {
		return cmp.Or(cmp.Compare(len(members[a]), len(members[b])), cmp.Compare(used[a], used[b]))
	})
	return members[z], zoneName(z)
}

// disturb kills or freezes the busiest nodes, and later brings them back.
func (c *cluster) disturb(ctx context.Context, o *Options, start time.Duration, watch *monitor) (events []Event, err error) {
	down, up := "killed", "restarted"
	stop := func(n *local.Node) error { n.Kill(); return nil }
	resume := (*local.Node).Start
	if o.FreezeAt > 0 {
		down, up = "frozen", "thawed"
		stop = func(n *local.Node) error { n.Pause(); return nil }
		resume = func(n *local.Node) error { n.Resume(); return nil }
	}
	if !wait.For(ctx, start+o.faultAt()-drive.Now()) {
		return nil, context.Cause(ctx)
	}
	victims, zone := chooseVictims(watch.lastCores(), o.Victims, o.Zones)
	act := func(what string, action func(*local.Node) error) error {
		var together errgroup.Group
		var names []string
		at := drive.Now() - start
		for _, i := range victims {
			names = append(names, c.Nodes[i].Name)
			together.Go(func() error { return action(c.Nodes[i]) })
		}
		events = append(events, Event{At: at.Seconds(), Node: strings.Join(names, ","), Zone: zone, What: what})
		return together.Wait()
	}
	err = act(down, stop)
	wait.For(ctx, start+o.faultAt()+*o.DownFor-drive.Now())
	err = errors.Join(err, act(up, resume))
	return events, err
}
