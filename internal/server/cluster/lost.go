package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
)

// maxLost bounds the losses declared in a cluster's life. None can be forgotten,
// since the disk could then come back and vote.
const maxLost = 16384

// salvageTimeout is for taking in a large map, on a node that may be busy.
const salvageTimeout = 15 * time.Second

// declareLost tells every node directly, because the map may be waiting for this
// very declaration. Gossip brings it to those that are down now.
func (a *Agent) declareLost(ctx context.Context, name string, ids []engine.NodeID) ([]engine.NodeID, error) {
	ids = slices.DeleteFunc(ids, func(id engine.NodeID) bool {
		addr, ok := a.PeerAddr(id)
		return id == a.self.ID || ok && a.runsElsewhere(ctx, id, addr)
	})
	if len(ids) == 0 {
		return nil, fmt.Errorf("%s is running, so its disk is not lost: remove it without --lost, or stop it first", name)
	}
	if err := a.learnLost(ids); err != nil {
		return nil, err
	}
	lostCall.broadcast(ctx, a, callTimeout, ids)
	return ids, nil
}

func (a *Agent) learnLost(ids []engine.NodeID) error {
	if !slices.ContainsFunc(ids, a.Admits) {
		return nil
	}
	return a.remember(func(r *identity.Record) error {
		r.Lost = slices.Clip(r.Lost)
		for _, id := range ids {
			if len(r.Lost) >= maxLost {
				return fmt.Errorf("at most %d disks can be declared lost", maxLost)
			}
			if id != 0 && !slices.Contains(r.Lost, id) {
				r.Lost = append(r.Lost, id)
				a.config.Log.Warn("a disk was declared lost", "id", clustermap.FormatID(id))
			}
		}
		return nil
	})
}

// removeLost is part of every change to the map.
func (a *Agent) removeLost(d *clustermap.Draft) {
	for _, id := range a.file.Record().Lost {
		_ = d.Remove(id, true) // the last node stays until another has joined
	}
}

// Recovery lists the slots that may have lost data.
type Recovery struct {
	// Salvaged slots go on from a minority of their members, which may lack the
	// latest writes.
	Salvaged slotset.Set `json:"salvaged"`
	// Emptied slots had no member left.
	Emptied slotset.Set `json:"emptied"`
	// Unconfirmed counts the nodes that did not say that they had done their part.
	Unconfirmed int `json:"unconfirmed,omitempty"`
}

// salvage is one node's part in a recovery.
type salvage struct {
	Map   *clustermap.Map `json:"map"`
	Lost  []engine.NodeID `json:"lost"`
	Empty slotset.Set     `json:"empty"`
}

// recover gives up on the members that were declared lost, even where they were
// a majority. It needs an answer from every other node, lest one that is merely
// down holds a slot that would be started empty.
func (a *Agent) recover(ctx context.Context, _ None) (Recovery, error) {
	if !a.Founded() {
		return Recovery{}, errNotFounded
	}
	survey := a.survey(ctx)
	if err := everyoneAccounted(survey); err != nil {
		return Recovery{}, err
	}
	// The map's own slot may be among those to recover, so this revision goes
	// straight to the nodes. The next ordinary change writes it to the register.
	draft := survey.Map.Edit()
	a.removeLost(draft)
	for _, n := range survey.Waiting() {
		// It could not join while the map was down, and the slots may as well be
		// rebuilt on it at once. If it is refused, it hears why when it next asks.
		_ = draft.Join(n, clustermap.Node{})
	}
	next, err := draft.Finish()
	if err == nil {
		err = a.adopt(next)
	}
	if err != nil {
		return Recovery{}, err
	}
	recovery := Recovery{Salvaged: survey.WithoutMajority(), Emptied: survey.Unheld()}
	answers := salvageCall.broadcast(ctx, a, salvageTimeout, salvage{next, survey.Lost, recovery.Emptied})
	for _, slots := range answers {
		recovery.Salvaged.AddAll(slots)
	}
	recovery.Unconfirmed = max(0, len(survey.Reports)-len(answers))
	recovery.Salvaged = recovery.Salvaged.Without(recovery.Emptied)
	a.config.Log.Warn("recovered slots, which may have lost data", "salvaged", recovery.Salvaged.String(), "emptied", recovery.Emptied.String())
	return recovery, nil
}

func everyoneAccounted(survey status.Survey) error {
	var silent []string
	for _, n := range survey.Map.Nodes {
		report := survey.Reports[n.ID]
		if report == nil && !slices.Contains(survey.Lost, n.ID) {
			silent = append(silent, n.Name)
		}
		if report != nil && report.Revision.After(survey.Map.Revision()) {
			return errMapChanged
		}
	}
	if len(silent) > 0 {
		return fmt.Errorf("no answer from %s: start each, or declare its disk gone with 'regrid node remove NAME --lost'", strings.Join(silent, ", "))
	}
	return nil
}

func (a *Agent) salvage(_ context.Context, s salvage) (salvaged slotset.Set, err error) {
	if s.Map == nil {
		return salvaged, errNotFounded
	}
	if err = a.learnLost(s.Lost); err == nil {
		err = a.adopt(s.Map)
	}
	if err != nil {
		return salvaged, err
	}
	a.node.Do(func(core *engine.Node) {
		salvaged = slotset.Of(core.Recover()...)
		core.Refound(slices.Collect(s.Empty.All()))
	})
	return salvaged, nil
}
