package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/wait"
)

const (
	minRest = 500 * time.Millisecond

	// outageRest takes the place of minRest while a repair is held back, other than by moves.
	outageRest = 10 * time.Second

	// One in repairShare of the nodes is repaired at a time.
	repairShare = 100
)

// steward does the map's chores: it takes out nodes that are lost or long dead,
// notes or forgets those that have handed everything over, and ends a rise of the replicas.
func (a *Agent) steward(ctx context.Context) {
	for rest := minRest; wait.For(ctx, rest); {
		if rest = wait.UntilBeat(minRest); a.endGrowth(ctx) {
			rest += lap(a.currentMap())
		}
		m, dead := a.currentMap(), a.reportedDead()
		if m == nil || !a.hasChores(m, dead) || !a.isSteward(ctx, m) {
			continue
		}
		survey := a.survey(ctx)
		if survey.LargeOutage() {
			survey.Slow = map[engine.NodeID]bool{}
			for id := range a.findShutOut(ctx, survey.Silent()) { // These run, and so are no sign that a zone or the network has failed.
				survey.Slow[id] = true
			}
		}
		drained, overdue := survey.Drained(), repairable(survey, dead)
		if len(drained)+len(overdue) > 0 || !a.allAdmitted(m.Layout.Ring) {
			a.tidy(ctx, survey.Map, drained, overdue)
		} else if !hasDeparting(m) && (survey.LargeOutage() || survey.Settled()) {
			rest = outageRest
		}
		rest += lap(m)
	}
}

func (a *Agent) tidy(ctx context.Context, surveyed *clustermap.Map, drained, overdue []engine.NodeID) {
	err := a.edit(ctx, func(d *clustermap.Editor) error {
		if d.Number != surveyed.Number {
			return errMapChanged
		}
		for _, id := range drained {
			d.Vacate(id)
			d.Forget(id)
		}
		for _, id := range overdue {
			d.Evict(id)
		}
		return nil
	})
	if err != nil {
		a.config.Log.Debug("the map's chores must wait", "error", err)
		return
	}
	for _, id := range overdue {
		if n, _ := a.currentMap().Node(id); n.State == clustermap.Out {
			a.config.Log.Warn("rebuilding a dead node's slots elsewhere", "name", n.Name)
		}
	}
}

func (a *Agent) allAdmitted(ids []engine.NodeID) bool {
	return !slices.ContainsFunc(a.file.Record().Lost, func(id engine.NodeID) bool { return slices.Contains(ids, id) })
}

func (a *Agent) hasChores(m *clustermap.Map, dead []engine.NodeID) bool {
	mayBeDrained := func(n clustermap.Node) bool { return m.Draining(n) && !m.HoldsAt(n.ID) }
	return len(dead) > 0 && len(m.Layout.Ring) > m.Replicas || !a.allAdmitted(m.Layout.Ring) || slices.ContainsFunc(m.Nodes, mayBeDrained)
}

// hasDeparting leaves out the nodes that cannot depart yet, since the map holds slots at them.
func hasDeparting(m *clustermap.Map) bool {
	return slices.ContainsFunc(m.Nodes, func(n clustermap.Node) bool { return n.State.Departing() && !m.HoldsAt(n.ID) })
}

// isSteward reports whether this node is a candidate, and none before it answers.
func (a *Agent) isSteward(ctx context.Context, m *clustermap.Map) bool {
	ids := candidates(m)
	rank := slices.Index(ids, a.self.ID)
	return rank >= 0 && !slices.ContainsFunc(ids[:rank], func(id engine.NodeID) bool {
		if a.stewards.passedOver(id) {
			return false
		}
		_, err := pulseCall.call(ctx, a, id, callTimeout, pulse{}) // An empty one, of no node, changes nothing.
		return err == nil
	})
}

func (a *Agent) reportedDead() []engine.NodeID {
	var dead []engine.NodeID
	for _, p := range a.board.pulses() {
		dead = append(dead, p.Dead...)
	}
	slices.Sort(dead)
	return slices.Compact(dead)
}

// repairable picks the dead nodes whose slots should be rebuilt now. There are
// none during a large outage, or until the last repair has ended.
func repairable(survey status.Survey, dead []engine.NodeID) []engine.NodeID {
	if survey.LargeOutage() || !survey.Settled() {
		return nil
	}
	// A trial passes over those that the cluster cannot do without.
	trial, most := survey.Map.Edit(), max(1, len(survey.Map.Nodes)/repairShare)
	var picked []engine.NodeID
	for _, id := range dead {
		if len(picked) < most && survey.Reports[id] == nil && trial.Evict(id) {
			picked = append(picked, id)
		}
	}
	return picked
}
