package cluster

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/control"
	"github.com/regrid/regrid/internal/server/cluster/growth"
	"github.com/regrid/regrid/internal/server/cluster/placement"
	"github.com/regrid/regrid/internal/server/cluster/room"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

const (
	// callTimeout is for a call that the other node answers from memory, or after
	// one write to its disk.
	callTimeout = 2 * time.Second
	// maxCalls bounds a call to every node. It is high so that a silent zone of a
	// large cluster costs one timeout, not several.
	maxCalls = 512
)

// None is the argument or the result of a call that has none.
type None struct{}

// Calls between nodes. Hello and gossip are for whoever has the address; the
// others are for one node of one cluster.
const (
	gossipCall    control.Method[gossip, gossip]                  = "gossip"
	joinCall      peerMethod[clustermap.Node, *clustermap.Map]    = "join"
	reportCall    peerMethod[None, *status.Report]                = "report"
	roomCall      peerMethod[roomRequest, *room.Account]          = "room"
	pulseCall     peerMethod[pulse, None]                         = "pulse"
	loadCall      peerMethod[None, placement.Load]                = "load"
	heatCall      peerMethod[None, *heat]                         = "heat"
	standInsCall  peerMethod[None, map[engine.NodeID]slotset.Set] = "stand-ins"
	lostCall      peerMethod[[]engine.NodeID, None]               = "lost"
	finishingCall peerMethod[finishing, None]                     = "finishing"
	inspectCall   peerMethod[slotset.Set, inspection]             = "inspect"
	allowCall     peerMethod[allowance, None]                     = "allow"
	growthCall    peerMethod[uint64, growth.Answer]               = "growth"
	windowCall    peerMethod[uint32, slotset.Set]                 = "window"
	fullCall      peerMethod[fullWord, None]                      = "full-prefixes"
	storeCall     peerMethod[*clustermap.Map, None]               = "store"
)

// errStranger answers a call that was meant for another node or cluster, which
// happens when an address has been reused.
const errStranger = control.Refusal("the address belongs to another node or cluster")

func (a *Agent) peerHandlers() control.Handlers {
	h := control.Handlers{}
	HelloCall.Handle(h, a.hello)
	gossipCall.Handle(h, a.answerGossip)
	joinCall.handle(a, h, a.admit)
	reportCall.handle(a, h, a.report)
	roomCall.handle(a, h, a.account)
	pulseCall.handle(a, h, a.board.post)
	loadCall.handle(a, h, a.meter.answer)
	heatCall.handle(a, h, a.heat.answer)
	standInsCall.handle(a, h, a.board.standIns)
	lostCall.handle(a, h, func(_ context.Context, ids []engine.NodeID) (None, error) {
		return None{}, errors.Join(a.learnLost(ids), a.file.Flush())
	})
	finishingCall.handle(a, h, a.finishing)
	a.handleLastSteps(h)
	inspectCall.handle(a, h, a.answerInspection)
	allowCall.handle(a, h, a.allow)
	growthCall.handle(a, h, a.answerGrowth)
	windowCall.handle(a, h, a.answerWindow)
	fullCall.handle(a, h, a.hearOfFullPrefixes)
	storeCall.handle(a, h, a.store)
	return h
}

// peerMethod is a call that only the node that it names will answer.
type peerMethod[In, Out any] string

type addressed[In any] struct {
	// One of these three names the cluster, by the version that it is at. A node that has returned on an earlier
	// release can have no links. It does not know the field, takes each call for a stranger's, and so counts as absent.
	Cluster  uint64        `json:"cluster"`
	Cluster7 uint64        `json:"cluster7,omitempty"`
	Cluster8 uint64        `json:"cluster8,omitempty"`
	To       engine.NodeID `json:"to"`
	Body     In            `json:"body"`
}

func (m peerMethod[In, Out]) handle(a *Agent, h control.Handlers, f func(context.Context, In) (Out, error)) {
	control.Method[addressed[In], Out](m).Handle(h, func(ctx context.Context, in addressed[In]) (out Out, err error) {
		if !a.Founded() || a.unvetted.Load() || max(in.Cluster, in.Cluster7, in.Cluster8) != a.file.Record().Cluster || in.To != a.self.ID {
			return out, errStranger
		}
		return f(ctx, in.Body)
	})
}

func (m peerMethod[In, Out]) call(ctx context.Context, a *Agent, to engine.NodeID, timeout time.Duration, in In) (Out, error) {
	return m.callAs(ctx, a, a.Version(), to, timeout, in)
}

// callAs makes the call as a node at some version would.
func (m peerMethod[In, Out]) callAs(ctx context.Context, a *Agent, version release.Version, to engine.NodeID, timeout time.Duration, in In) (out Out, err error) {
	addr, ok := a.PeerAddr(to)
	var carrier control.Carrier = a.peers
	if to == a.self.ID {
		carrier = a.local
	} else if !ok {
		return out, errors.New("the node's address is not known")
	}
	letter := addressed[In]{To: to, Body: in}
	switch cluster := a.file.Record().Cluster; {
	case version >= release.V8:
		letter.Cluster8 = cluster
	case version == release.V7:
		letter.Cluster7 = cluster
	default:
		letter.Cluster = cluster
	}
	return control.Method[addressed[In], Out](m).Call(ctx, carrier, addr, timeout, letter)
}

// broadcast calls every node in the map, and returns the answers that came.
func (m peerMethod[In, Out]) broadcast(ctx context.Context, a *Agent, timeout time.Duration, in In) map[engine.NodeID]Out {
	return m.multicast(ctx, a, everyNode(a.currentMap()), timeout, in)
}

func everyNode(m *clustermap.Map) (ids []engine.NodeID) {
	for _, n := range m.Nodes {
		ids = append(ids, n.ID)
	}
	return ids
}

func (m peerMethod[In, Out]) multicast(ctx context.Context, a *Agent, to []engine.NodeID, timeout time.Duration, in In) map[engine.NodeID]Out {
	return m.callEach(ctx, a, to, timeout, func(engine.NodeID) In { return in })
}

func (m peerMethod[In, Out]) callEach(
	ctx context.Context, a *Agent, to []engine.NodeID, timeout time.Duration, in func(engine.NodeID) In,
) map[engine.NodeID]Out {
	var mu sync.Mutex
	answers := map[engine.NodeID]Out{}
	var calls errgroup.Group
	calls.SetLimit(maxCalls)
	for _, id := range to {
		calls.Go(func() error {
			if out, err := m.insist(ctx, a, id, timeout, in(id)); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[id] = out
			}
			return nil
		})
	}
	_ = calls.Wait() // no call returns an error
	return answers
}

// insist calls again if connecting times out while there is time left. With
// hundreds of dials at once, that may be this node's own doing.
func (m peerMethod[In, Out]) insist(ctx context.Context, a *Agent, to engine.NodeID, timeout time.Duration, in In) (Out, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		out, err := m.call(ctx, a, to, timeout, in)
		if failure, ok := errors.AsType[net.Error](err); !ok || !failure.Timeout() || ctx.Err() != nil {
			return out, err
		}
	}
}

// unreachable reports whether a call failed without its node having seen it.
func unreachable(err error) bool {
	return err != nil && (!control.Refused(err) || errors.Is(err, errStranger))
}
