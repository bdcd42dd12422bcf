package cluster

import (
	"context"
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

// Earlier releases count every disk that was once trusted, also one that is in doubt or that its copy has replaced.
// But they plan nothing for a slot that some node serves. So a node says that it serves each slot in which it may count,
// and lists those apart, where only this release looks. A rescue that could count its disk is then an upgraded node's.

// reserve prepares an account for a node of any release.
func (in *inspection) reserve() {
	for i := range in.Holdings {
		if h := &in.Holdings[i]; h.OnceTrusted && !h.Serving {
			h.Serving = true
			in.Reserved.Add(h.Slot)
		}
	}
}

// unreserve undoes that.
func (in *inspection) unreserve() {
	for i := range in.Holdings {
		if h := &in.Holdings[i]; in.Reserved.Has(h.Slot) {
			h.Serving = false
		}
	}
}

// confirmForOthers hands out the permits for slots that this node has reserved, but in which it does not count, as
// a former member does not. Members of an earlier release cannot work those out themselves.
func (a *Agent) confirmForOthers(ctx context.Context, plan rescue.Plan) {
	if a.Version() >= release.V5 {
		return
	}
	others := rescue.Plan{Permits: map[engine.NodeID][]engine.Permit{}}
	for id, permits := range plan.Permits {
		for _, p := range permits {
			if !slices.ContainsFunc(p.Quorum, func(v engine.Voter) bool { return v.ID == a.self.ID }) {
				others.Permits[id] = append(others.Permits[id], p)
			}
		}
	}
	a.carryOut(ctx, others)
}
