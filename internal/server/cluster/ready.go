package cluster

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
)

// probeTimeout leaves a probe time for its read, within the second that probes commonly allow.
const probeTimeout = 600 * time.Millisecond

// caughtUpTimeout is how long one silent neighbour holds up the clearing of an old disk's sign.
const caughtUpTimeout = 5 * time.Second

// CaughtUp returns nil if the owners of all this node's slots trust it. No probe waits for that, so it
// allows for busy nodes, whose reports come in gentle steps.
func (a *Agent) CaughtUp(ctx context.Context) error {
	survey, err := a.surveyNeighbours(ctx, caughtUpTimeout)
	if err != nil {
		return err
	}
	return survey.CaughtUp(a.self.ID)
}

// Settled returns nil if this node does its full part, so that another may go. One that has
// replaced a disk, or whose data file lacked something, cannot tell which slots count on it.
func (a *Agent) Settled(ctx context.Context, lacked bool) error {
	m := a.currentMap()
	if m == nil {
		return errNotFounded
	}
	if lacked || len(status.Predecessors(m, a.self)) > 0 {
		survey, err := a.surveySome(ctx, everyNode(m), probeTimeout)
		if err != nil {
			return err
		}
		return survey.Refilled(a.self)
	}
	survey, err := a.surveyNeighbours(ctx, probeTimeout)
	if err != nil {
		return err
	}
	return survey.NextMayGo(a.self.ID)
}

// MayStandIn returns nil unless this node misses writes for lack of room, while most of its neighbours go on without it.
func (a *Agent) MayStandIn(ctx context.Context) error {
	var own status.Report
	if a.node.Describe(&own); !own.Disk.Full && !own.Memory.Full() {
		return nil
	}
	ids := slices.DeleteFunc(a.neighbourIDs(), func(id engine.NodeID) bool { return id == a.self.ID })
	if survey, err := a.surveySome(ctx, ids, probeTimeout); err == nil {
		return survey.MayStandIn(a.self.ID, len(ids)+1)
	}
	return nil
}

func (a *Agent) surveyNeighbours(ctx context.Context, timeout time.Duration) (status.Survey, error) {
	return a.surveySome(ctx, a.neighbourIDs(), timeout)
}

// surveySome spares the others while this node can tell by itself that it has not caught up.
func (a *Agent) surveySome(ctx context.Context, ids []engine.NodeID, timeout time.Duration) (status.Survey, error) {
	if !a.Founded() {
		return status.Survey{}, errNotFounded
	}
	select {
	case a.surveys <- struct{}{}:
		defer func() { <-a.surveys }()
	case <-ctx.Done():
		return status.Survey{}, errors.New("other surveys are under way")
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s := status.Survey{Map: a.currentMap()}
	own, err := a.report(ctx, None{})
	if err != nil {
		return s, err
	}
	if err := own.Trusted(s.Map, a.self.ID); err != nil {
		return s, err
	}
	s.Reports = reportCall.multicast(ctx, a, slices.DeleteFunc(ids, func(id engine.NodeID) bool { return id == a.self.ID }), timeout, None{})
	maps.DeleteFunc(s.Reports, func(_ engine.NodeID, r *status.Report) bool { return r == nil })
	s.Reports[a.self.ID] = own
	return s, nil
}
