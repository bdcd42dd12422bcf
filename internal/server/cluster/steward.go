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

	// outageFactor times Config.RepairAfter is how long a zone may be away.
	outageFactor = 6
)

// steward does the map's chores: it takes out nodes that are lost or have long been useless,
// notes or forgets those that have handed everything over, and ends a rise of the replicas.
func (a *Agent) steward(ctx context.Context) {
	for rest := minRest; wait.For(ctx, rest); {
		if rest = wait.UntilBeat(minRest); a.endGrowth(ctx) {
			rest += lap(a.currentMap())
		}
		m, reported := a.currentMap(), a.reported()
		if m == nil || !a.hasChores(m, reported) || !a.isSteward(ctx, m) {
			continue
		}
		survey := a.survey(ctx)
		if survey.LargeOutage() {
			survey.Slow = map[engine.NodeID]bool{}
			for id := range a.findShutOut(ctx, survey.Silent()) { // These run, and so are no sign that a zone or the network has failed.
				survey.Slow[id] = true
			}
		}
		drained, overdue := survey.Drained(), repairable(survey, reported)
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
			d.Abandon(id) // The trial has been on this very map.
		}
		return nil
	})
	if err != nil {
		a.config.Log.Debug("the map's chores must wait", "error", err)
		return
	}
	for _, id := range overdue {
		if n, _ := a.currentMap().Node(id); n.State == clustermap.Out {
			a.config.Log.Warn("rebuilding a node's slots elsewhere, since it is dead or cannot store them", "name", n.Name)
		}
	}
}

func (a *Agent) allAdmitted(ids []engine.NodeID) bool {
	return !slices.ContainsFunc(a.file.Record().Lost, func(id engine.NodeID) bool { return slices.Contains(ids, id) })
}

func (a *Agent) hasChores(m *clustermap.Map, c complaints) bool {
	mayBeDrained := func(n clustermap.Node) bool { return m.Draining(n) && !m.HoldsAt(n.ID) }
	return len(c.dead)+len(c.stuck) > 0 && len(m.Layout.Ring) > m.Replicas || !a.allAdmitted(m.Layout.Ring) || slices.ContainsFunc(m.Nodes, mayBeDrained)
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

// complaints are the nodes that the fresh pulses list.
type complaints struct{ dead, stuck, abandoned []engine.NodeID }

func (a *Agent) reported() (c complaints) {
	pulses, blame := a.board.pulses(), map[engine.NodeID]int{}
	for _, p := range pulses {
		for _, id := range p.Stuck {
			blame[id]++
		}
	}
	for _, p := range pulses {
		c.dead, c.abandoned = append(c.dead, p.Dead...), append(c.abandoned, p.Abandoned...)
		for _, id := range p.Stuck {
			if blame[id] >= blame[p.From] { // To an owner with a bad network, all its members seem stuck.
				c.stuck = append(c.stuck, id)
			}
		}
	}
	for _, ids := range []*[]engine.NodeID{&c.dead, &c.stuck, &c.abandoned} {
		slices.Sort(*ids)
		*ids = slices.Compact(*ids)
	}
	return c
}

// useless returns those that a survey bears out. One that lags for lack of room is left alone:
// it has what fits, and would fill the others.
func (c complaints) useless(survey status.Survey) (ids []engine.NodeID) {
	for _, n := range survey.Map.Nodes {
		r := survey.Reports[n.ID]
		dead := slices.Contains(c.dead, n.ID) && (r == nil || r.Disk.Stalled() && !r.Disk.Full)
		stuck := slices.Contains(c.stuck, n.ID) && r != nil && !r.Disk.Full && !r.Memory.Full()
		if dead || stuck {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// repairable picks the nodes whose slots should be rebuilt now. There are none until the last repair has ended.
// A large outage, or a worse spread over hosts and zones, holds back all but those that are abandoned. They go together, so that no slot moves twice.
func repairable(survey status.Survey, c complaints) (picked []engine.NodeID) {
	useless := c.useless(survey)
	if !survey.Settled(useless...) {
		return nil
	}
	// A trial passes over those that the cluster cannot do without.
	trial := survey.Map.Edit()
	for _, id := range useless {
		if slices.Contains(c.abandoned, id) && trial.Abandon(id) {
			picked = append(picked, id)
		}
	}
	if len(picked) > 0 || survey.LargeOutage(useless...) {
		return picked
	}
	for _, id := range useless {
		if len(picked) < max(1, len(survey.Map.Nodes)/repairShare) && trial.Evict(id) {
			picked = append(picked, id)
		}
	}
	return picked
}
