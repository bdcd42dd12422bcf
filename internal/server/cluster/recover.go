package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// Recovering has the operator's choice for torn copies. With neither, their slots are left alone.
type Recovering struct {
	KeepTorn bool `json:"keepTorn,omitempty"`
	DropTorn bool `json:"dropTorn,omitempty"`
}

// recover gives up on the members that are lost or empty, even where they were a
// majority. It needs an answer from every other node, lest one that is merely down
// holds a newer copy.
func (a *Agent) recover(ctx context.Context, choice Recovering) (Recovery, error) {
	if !a.Founded() {
		return Recovery{}, errNotFounded
	}
	state := a.survey(ctx)
	state.TooOld = a.findTooOld(ctx, state)
	survey, err := a.inspectEveryone(ctx, state.Unserved())
	if err != nil {
		return Recovery{}, err
	}
	waiting := slices.DeleteFunc(state.Waiting(), func(n clustermap.Node) bool { return state.TooOld[n.ID] })
	next, err := a.reviseForRecovery(ctx, waiting)
	if err == nil && choice.DropTorn {
		a.config.Log.Warn("dropping torn copies on the operator's word", "slots", a.carryOut(ctx, survey.DiscardTorn()).Torn.String())
	}
	if err == nil && (choice.DropTorn || len(waiting) > 0) { // A permit names its nodes' incarnations, and the waiting have only just become members.
		survey, err = a.inspectEveryone(ctx, state.Unserved())
	}
	if err != nil {
		return Recovery{}, err
	}
	survey.Placement = next.Planned
	plan := survey.UnlessTorn(rescue.Survey.Recover)
	if choice.KeepTorn {
		plan = survey.EvenIfTorn(rescue.Survey.RecoverTorn)
	}
	// Without its disks in doubt a slot has a minority, and the operator must hear of it as such.
	plan.Salvaged.AddAll(plan.Doubted)
	plan.Resumed = plan.Resumed.Without(plan.Doubted)
	// The lists reach each node's disk with its permits, since the answer may not reach the operator.
	editor := a.currentMap().Edit()
	editor.Release(plan.Emptied) // They start anew on their planned members. The others need room there first.
	editor.NoteLoss(clustermap.Loss{At: time.Now().Unix(), Salvaged: plan.Salvaged, Emptied: plan.Emptied})
	if _, err := a.overtake(editor); err != nil {
		return Recovery{}, err
	}
	recovery := a.carryOut(ctx, plan)
	recovery.Earlier = next.Losses
	a.config.Log.Warn("recovered slots, which may have lost data", "salvaged", recovery.Salvaged.String(), "emptied", recovery.Emptied.String(), "torn", recovery.Torn.String())
	return recovery, nil
}

func (a *Agent) inspectEveryone(ctx context.Context, slots slotset.Set) (rescue.Survey, error) {
	survey, err := a.inspectSteady(ctx, slots)
	if err == nil && len(survey.Silent) > 0 {
		err = a.errSilent(survey.Silent)
	}
	return survey, err
}

// reviseForRecovery goes straight to the nodes, since the map's own slot may be among those to
// recover. The next ordinary change writes its revision to the register.
func (a *Agent) reviseForRecovery(ctx context.Context, waiting []clustermap.Node) (*clustermap.Map, error) {
	editor := a.currentMap().Edit()
	for _, n := range waiting {
		// It could not join while the map was down, and the slots may as well be
		// rebuilt on it at once. If it is refused, it hears why when it next asks.
		holder, _ := editor.Holder(n)
		if a.Admits(holder.ID) {
			holder = clustermap.Node{}
		}
		if n.ID == a.self.ID || a.runsElsewhere(ctx, n.ID, n.PeerAddr) {
			_ = editor.Join(n, holder)
		}
	}
	a.removeLost(editor)
	// The last node stays even if it is lost. Every node that is not has just answered.
	if slices.ContainsFunc(editor.Nodes, func(n clustermap.Node) bool { return n.State == clustermap.Active && !a.Admits(n.ID) }) {
		editor.Reinstate(a.Admits)
		a.removeLost(editor)
	}
	return a.overtake(editor)
}

func (a *Agent) overtake(editor *clustermap.Editor) (*clustermap.Map, error) {
	next, err := editor.Overtake()
	if err != nil {
		return nil, err
	}
	return next, a.adopt(next)
}

func (a *Agent) errSilent(ids []engine.NodeID) error {
	var names []string
	for _, id := range ids {
		n, _ := a.locate(id)
		names = append(names, n.Name)
	}
	return fmt.Errorf("no answer from %s: start each on this release, or declare its disk gone with 'regrid node remove NAME --lost'", strings.Join(names, ", "))
}
