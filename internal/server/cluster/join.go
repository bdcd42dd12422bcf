package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

const (
	// restingPoll is the pause between an enrolled node's checks that it has missed
	// no news. It must be under the time for which an idle connection is kept.
	restingPoll = 3 * time.Second
	// claimedPoll keeps the founders from all fetching the map from the seeds,
	// when init is about to hand it to each.
	claimedPoll = time.Minute
	// A node that is not yet as it should be in the map tries again after a pause
	// that grows from firstRetry to lastRetry.
	firstRetry, lastRetry = 100 * time.Millisecond, 1500 * time.Millisecond
)

// belong gets this node into the map, and keeps it there and up to date.
func (a *Agent) belong(ctx context.Context) error {
	a.search(ctx)
	retry, logged := firstRetry, ""
	for {
		err := a.enrol(ctx)
		if _, fatal := errors.AsType[fatalError](err); fatal {
			return err
		}
		if err != nil && err.Error() != logged && ctx.Err() == nil {
			logged = err.Error()
			a.config.Log.Info("not taking part in the cluster", "reason", logged)
		}
		wait, enrolled := retry, err == nil || errors.Is(err, errRemoved)
		retry = min(2*retry, lastRetry)
		if enrolled {
			wait, retry = restingPoll, firstRetry
		} else if a.file.Record().Founding != nil && !a.Founded() {
			wait = claimedPoll
		}
		select {
		case <-ctx.Done():
			return nil
		case <-a.review:
		case <-time.After(wait):
			if !enrolled || !a.pollSuccessor(ctx) {
				a.search(ctx)
			}
		}
	}
}

var errRemoved = errors.New("this node has been removed: stop it, and empty its directory before using it again")

// fatalError is a reason for which this process must not be in the cluster.
type fatalError struct{ error }

// search gossips with everyone who is likely to know something.
func (a *Agent) search(ctx context.Context) {
	for _, seed := range a.seeds() {
		if a.Founded() {
			break
		}
		_ = a.exchange(ctx, seed) // one at a time, as each would send the whole map
	}
	if !a.Founded() {
		return
	}
	// All nodes have the same seeds, so in a large cluster only a random few ask them.
	// The others do so only if no other node answers.
	known := append(a.neighbours(), a.strangers(1)...)
	if rand.N(lap(a.currentMap())) < glanceEvery {
		a.exchangeAll(ctx, append(known, a.seeds()...))
	} else if found, _ := a.exchangeAll(ctx, known); !found {
		a.exchangeAll(ctx, a.seeds())
	}
}

// pollSuccessor is all the gossip of a node at rest. It reports whether all is
// well, so that there is no need to look further.
func (a *Agent) pollSuccessor(ctx context.Context) bool {
	m := a.currentMap()
	next := a.successor(m)
	moved, _ := a.contacts.unlisted(m)
	_, failed := a.exchangeAll(ctx, a.addresses(next))
	return !failed && a.Admits(next) && len(moved) == 0
}

// otherAddress returns the peer address that m has for this node's id, if that
// is not this process's.
func (a *Agent) otherAddress(m *clustermap.Map) string {
	if m == nil {
		return ""
	}
	if entry, _ := m.Node(a.self.ID); entry.PeerAddr != a.self.PeerAddr {
		return entry.PeerAddr
	}
	return ""
}

// enrol makes one attempt to get the map to describe this node.
func (a *Agent) enrol(ctx context.Context) error {
	m := a.currentMap()
	if m == nil {
		return errNotFounded
	}
	if !a.Admits(a.self.ID) {
		return fatalError{errors.New("this disk was declared lost, so it may not come back: start the node on an empty directory, and keep this one until the cluster is healthy")}
	}
	if m.WasRemoved(a.self.ID) {
		a.unvetted.Store(false)
		return errRemoved
	}
	entry, _ := m.Node(a.self.ID)
	if entry == a.self || entry.State.Departing() && listed(m, a.self) && !a.outlivesSuccessor(ctx, m) {
		a.unvetted.Store(false)
		return nil
	}
	if err := a.vet(ctx, m); err != nil {
		return err
	}
	if a.Outdated() {
		return errOutdated
	}
	if err := a.mayReturn(); err != nil && entry.State.IsOut() {
		return err
	}
	next, err := callSteward(ctx, a, joinCall, editTimeout+2*callTimeout, a.self)
	if err != nil && strings.Contains(err.Error(), errStuck.Error()) {
		a.rejoinAt = time.Now().Add(outageFactor * max(a.config.RepairAfter, stuckAfter))
	}
	if err != nil || next == nil {
		return err
	}
	a.config.Log.Info("entered the cluster map", "cluster", clustermap.FormatID(next.Cluster), "revision", next.Number)
	return a.adopt(next)
}

var (
	errStuck   = errors.New("this node never caught up, so its slots are rebuilt elsewhere: mend its network, and restart it")
	errStalled = errors.New("this node's disk takes no writes, so its slots are rebuilt elsewhere")
)

// mayReturn is for a node that is out. Without a wait, one that was put out while it ran would undo its own repair.
func (a *Agent) mayReturn() error {
	var own status.Report
	a.node.Describe(&own)
	switch {
	case own.Disk.Stalled():
		return errStalled
	case time.Now().Before(a.rejoinAt):
		return errStuck
	}
	return nil
}

// admit writes a node's entry for it, and returns the map that has it. Nodes ask
// the steward, so that hundreds that start together share a few revisions.
func (a *Agent) admit(ctx context.Context, n clustermap.Node) (*clustermap.Map, error) {
	// The node has looked for itself, but its map may be behind this one.
	m := a.currentMap()
	if entry, _ := m.Node(n.ID); entry.State.IsOut() && slices.Contains(a.reported().stuck, n.ID) {
		return nil, errStuck
	}
	silent, held := m.Incumbent(n)
	if !held {
		silent, held = m.Successor(n)
	}
	if held {
		if r := a.rivalFor(ctx, n, silent); r != nil {
			return nil, r
		}
	}
	err := a.edit(ctx, func(d *clustermap.Editor) error { return d.Join(n, silent) })
	return a.currentMap(), err
}
