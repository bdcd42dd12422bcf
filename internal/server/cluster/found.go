package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/wait"
)

const durablePoll = 5 * time.Millisecond

// Hello is what a node says of itself, whether or not it has a cluster.
type Hello struct {
	Node clustermap.Node `json:"node"`
	// Uptime tells which of two processes was started first.
	Uptime  time.Duration `json:"uptime"`
	Cluster uint64        `json:"cluster,omitempty"`
	// NewestProtocol is the newest version that the node can run at.
	NewestProtocol release.Version `json:"newestProtocol,omitempty"`
	// Claimed is set between the two steps of init.
	Claimed bool `json:"claimed,omitempty"`
	// Founded is set once the node has a map, and so init has claimed every node.
	Founded bool `json:"founded,omitempty"`
}

func (a *Agent) hello(context.Context, None) (Hello, error) {
	r := a.file.Record()
	return Hello{
		Node: a.self, Uptime: time.Since(a.started), Cluster: r.Cluster, NewestProtocol: release.Current,
		Claimed: r.Founding != nil, Founded: r.Map != nil,
	}, nil
}

// claim ties this node to the cluster whose first map is given, for good.
func (a *Agent) claim(_ context.Context, founding *clustermap.Map) (None, error) {
	if founding == nil || founding.Number != 1 {
		return None{}, errors.New("a claim needs a cluster's first map")
	}
	if founding.Version() < release.Oldest {
		return None{}, errors.New("this command is from too old a release: found the cluster with the node's own binary")
	}
	if _, ok := founding.Node(a.self.ID); !ok {
		return None{}, errors.New("the claim is for other nodes: this one has a new disk")
	}
	return None{}, a.remember(func(r *identity.Record) error {
		switch {
		case r.Cluster == 0:
			r.Cluster, r.Founding = founding.Cluster, founding
			return nil
		case r.Cluster != founding.Cluster:
			return fmt.Errorf("%s already belongs to cluster %s", a.self.Name, clustermap.FormatID(r.Cluster))
		case r.Founding != nil && r.Founding.Revision() != founding.Revision():
			return fmt.Errorf("another init has claimed %s: run init again to finish it", a.self.Name)
		}
		return errKnown
	})
}

// claimed returns the map that this node was claimed with, so that init can go
// on after it was cut short. It is nil once the node has done its part.
func (a *Agent) claimed(context.Context, None) (*clustermap.Map, error) {
	return a.file.Record().Founding, nil
}

// found writes the first headers of this node's slots, by which it vouches for their being empty.
// That is true only of a node that has never had links. So it comes before the first map, whether
// that is from init or from a node that init has reached, and never after.
func (a *Agent) found(ctx context.Context, cluster uint64) (None, error) {
	return None{}, a.remember(func(r *identity.Record) error {
		if r.Cluster == 0 || r.Cluster != cluster {
			return fmt.Errorf("%s has not been claimed for this cluster", a.self.Name)
		}
		if r.Founding == nil {
			return errKnown
		}
		if r.Map != nil { // Releases before 5 took a map and kept the claim.
			r.Founding = nil
			return nil
		}
		r.Map, r.Founding = r.Founding, nil
		a.node.SetVersion(r.Map.Version()) // All founders must write the same headers.
		a.node.Do(func(core *shard.Set) {
			core.SetPlacement(r.Map.Members)
			core.Found()
		})
		return a.awaitDurable(ctx)
	})
}

func (a *Agent) awaitDurable(ctx context.Context) error {
	for {
		durable := false
		a.node.Do(func(core *shard.Set) { durable = core.Durable() })
		if durable {
			return nil
		}
		if !wait.For(ctx, durablePoll) {
			return ctx.Err()
		}
	}
}
