package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/wait"
)

const (
	mapSlot = paxos.SystemSlot
	mapKey  = string(engine.SystemSpace) + "map"

	// editTimeout rides out a failover of the map's slot.
	editTimeout = 3 * time.Second
	// gatherTime lets nodes that were started together join together.
	gatherTime = 30 * time.Millisecond
	// gapPerNode spaces revisions, each of which every node must fetch and store:
	// a thousand nodes get one a second at most.
	gapPerNode = time.Millisecond
)

var (
	errMapUnavailable = errors.New("the cluster map cannot be changed while its slot has no owner: see 'regrid status'")
	errMapChanged     = errors.New("the cluster map keeps changing: try again")
)

// edit is a change to the map that waits for its turn. It may be applied more
// than once, to different editors.
type edit struct {
	// caller ends when nobody waits for the change any more. Its reasons may then be gone too.
	caller context.Context
	apply  func(*clustermap.Editor) error
	done   chan error
}

// edit changes the map. After an error the change may still have been made.
func (a *Agent) edit(ctx context.Context, apply func(*clustermap.Editor) error) error {
	if !a.Founded() {
		return errNotFounded
	}
	e := edit{ctx, apply, make(chan error, 1)}
	select {
	case a.edits <- e:
	default:
		return errors.New("too many changes to the cluster map are waiting")
	}
	select {
	case err := <-e.done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// writeEdits folds all waiting edits into one revision.
func (a *Agent) writeEdits(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-a.edits:
			wait.For(ctx, gatherTime)
			batch := []edit{first}
			for range len(a.edits) {
				batch = append(batch, <-a.edits)
			}
			refusals, err := a.commit(ctx, batch)
			for i, e := range batch {
				e.done <- errors.Join(err, refusals[i])
			}
			wait.For(ctx, gapPerNode*time.Duration(len(a.currentMap().Nodes)))
		}
	}
}

func (a *Agent) commit(ctx context.Context, batch []edit) (refusals []error, err error) {
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	for {
		refusals = make([]error, len(batch))
		err = a.swapMap(ctx, func(d *clustermap.Editor) {
			for i, e := range batch {
				if refusals[i] = e.caller.Err(); refusals[i] == nil {
					refusals[i] = e.apply(d)
				}
			}
		})
		passing := errors.Is(err, errMapUnavailable) || errors.Is(err, errMapChanged)
		if !passing || !wait.For(ctx, firstRetry+rand.N(firstRetry)) {
			return refusals, err
		}
	}
}

// swapMap is one compare-and-swap of the map's register.
func (a *Agent) swapMap(ctx context.Context, change func(*clustermap.Editor)) error {
	version, err := a.readMap(ctx)
	if err != nil {
		return err
	}
	base := a.currentMap()
	editor := base.Edit()
	change(editor)
	a.removeLost(editor)
	next, err := editor.Finish()
	if err != nil || next == base {
		return err
	}
	applied, _, err := a.onMap(ctx, engine.Write, op.Op{Code: op.Set, If: op.IfVersion, Version: version, Value: next.Bytes()})
	if err != nil {
		return err
	}
	if applied == 0 {
		return errMapChanged
	}
	a.config.Log.Info("changed the cluster map", "revision", next.Number, "nodes", len(next.Layout.Ring))
	return a.adopt(next)
}

// readMap brings the current map up to the register, and returns the register's
// version. The register may be the older of the two: it is absent until the first
// change, and goes back if its slot loses data.
func (a *Agent) readMap(ctx context.Context) (uint64, error) {
	version, value, err := a.onMap(ctx, engine.Read, op.Op{Code: op.Get, Shape: op.Versioned})
	if err != nil || value.Kind == op.Nil || bytes.Equal(value.Text, a.currentMap().Bytes()) {
		return uint64(version), err
	}
	stored, err := clustermap.Decode(value.Text)
	if err != nil {
		return 0, err
	}
	return uint64(version), a.adopt(stored)
}

// onMap runs an operation whose reply is a number and one more item.
func (a *Agent) onMap(ctx context.Context, kind engine.Kind, operation op.Op) (int64, op.Reply, error) {
	req := &engine.Request{Slot: mapSlot, Kind: kind, Key: []byte(mapKey), Op: operation.Append(nil)}
	if a.node.Execute(ctx, req) != nil || req.Status != engine.OK {
		return 0, op.Reply{}, errMapUnavailable
	}
	reply, err := op.ParseReply(req.Reply)
	if err = errors.Join(err, reply.Err()); err == nil && len(reply.Items) != 2 {
		err = op.ErrBadReply
	}
	if err != nil {
		return 0, op.Reply{}, fmt.Errorf("the cluster map's register: %w", err)
	}
	return reply.Items[0].Int, reply.Items[1], nil
}
