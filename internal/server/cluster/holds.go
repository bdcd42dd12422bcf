package cluster

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/room"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/wait"
)

// lastHoldRest is the longest pause between two looks for room, in a small cluster.
const lastHoldRest = 5 * time.Second

// releaseHolds has the steward let held slots move as soon as they fit, and hold them again if they no longer do.
func (a *Agent) releaseHolds(ctx context.Context) {
	var silentSince map[engine.NodeID]time.Time
	// earlier is the last map with another layout, while slots may be moving from there. Each node keeps it, since any may become the steward.
	var last, earlier *clustermap.Map
	for rest := firstRetry; ; rest = min(2*rest, lastHoldRest) {
		var again <-chan time.Time
		m := a.currentMap()
		if m != nil && last != nil && !reflect.DeepEqual(m.Layout, last.Layout) {
			earlier = last
		}
		last = m
		holds := m != nil && len(m.Holds) > 0
		if !holds {
			silentSince = nil
		}
		if holds || m != nil && earlier != nil {
			again = time.After(rest)
		}
		if again != nil && a.isSteward(ctx, m) {
			accounts := a.accounts(ctx, everyNode(m), roomRequest{Brief: !holds})
			if !holds && room.NeedsSizes(m, accounts) {
				accounts = a.accounts(ctx, everyNode(m), roomRequest{})
			}
			if holds {
				silentSince = a.reportSilent(m, accounts, silentSince)
				a.release(ctx, m, accounts, silentSince)
			}
			if !a.holdOutgrown(ctx, m, earlier, accounts) {
				earlier = nil
			}
			wait.For(ctx, lap(m))
		}
		select {
		case <-ctx.Done():
			return
		case <-again:
		case <-a.rebased:
			rest = firstRetry
		}
	}
}

func (a *Agent) release(ctx context.Context, m *clustermap.Map, accounts map[engine.NodeID]*room.Account, silentSince map[engine.NodeID]time.Time) {
	givenUp := slices.Clone(a.file.Record().Lost)
	for id, since := range silentSince {
		if n, _ := m.Node(id); n.State == clustermap.Leaving && a.repairIsDue(time.Since(since)) { // The map cannot say that it is out as well.
			givenUp = append(givenUp, id)
		}
	}
	verdict := room.Reckon(m, accounts, givenUp)
	if verdict.Fit.IsZero() {
		return
	}
	err := a.edit(ctx, func(d *clustermap.Editor) error {
		if d.Base() != m.Base() {
			return errMapChanged
		}
		verdict.Apply(d)
		return nil
	})
	a.config.Log.Info("letting slots move", "slots", verdict.Fit.Len(), "without_room", verdict.NoRoom.Len(), "error", err)
}

// holdOutgrown reports whether slots may still be moving from their members in the earlier map.
func (a *Agent) holdOutgrown(ctx context.Context, m, earlier *clustermap.Map, accounts map[engine.NodeID]*room.Account) bool {
	slots, moving := room.Outgrown(m, earlier, accounts)
	if slots.IsZero() {
		return moving
	}
	err := a.edit(ctx, func(d *clustermap.Editor) error {
		if d.Base() != m.Base() {
			return errMapChanged
		}
		d.HoldAsIn(earlier, slots)
		return nil
	})
	a.config.Log.Info("holding slots back, as their moves no longer fit", "slots", slots.Len(), "error", err)
	return true
}

func (a *Agent) repairIsDue(silence time.Duration) bool {
	return a.config.RepairAfter > 0 && silence >= a.config.RepairAfter
}

// reportSilent tells the board of planned members that stay silent. One that died as it joined
// is given no slot, so no owner would ever miss it. It returns since when each node has been silent.
func (a *Agent) reportSilent(
	m *clustermap.Map, accounts map[engine.NodeID]*room.Account, since map[engine.NodeID]time.Time,
) map[engine.NodeID]time.Time {
	now, silent := time.Now(), map[engine.NodeID]time.Time{}
	var dead []engine.NodeID
	for _, id := range everyNode(m) {
		if accounts[id] != nil {
			continue
		}
		if silent[id] = cmp.Or(since[id], now); a.repairIsDue(now.Sub(silent[id])) && slices.Contains(m.Layout.Ring, id) {
			dead = append(dead, id)
		}
	}
	// The pulse is from no node, so that it does not replace the steward's own.
	_, _ = a.board.post(context.Background(), pulse{Dead: dead, Gap: lastHoldRest + lap(m)})
	return silent
}

// roomRequest asks for an account. Release 7 gives a whole one in any case.
type roomRequest struct {
	Brief bool `json:"brief,omitempty"`
}

func (a *Agent) accounts(ctx context.Context, ids []engine.NodeID, r roomRequest) map[engine.NodeID]*room.Account {
	return roomCall.multicast(ctx, a, ids, surveyTimeout(a.currentMap()), r)
}

func (a *Agent) account(_ context.Context, r roomRequest) (*room.Account, error) {
	tally := room.NewTally(a.self.ID)
	a.node.Report(false, tally.Add)
	var stats engine.Stats
	err := errStopping
	a.node.Do(func(core *shard.Set) { stats, err = core.Stats(), nil })
	account := tally.Account(room.Size{room.Memory: stats.Memory.Used, room.Disk: stats.LiveBytes}, a.node.Limits())
	if r.Brief {
		account.Shorten()
	}
	return account, err
}
