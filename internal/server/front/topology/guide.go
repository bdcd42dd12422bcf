package topology

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// Lag is how old a Topology may be when a node hands it out.
const Lag = 25 * time.Millisecond

// glimpseLife is how long one look at the owners is taken to show that a client is well routed.
const glimpseLife = time.Second

// Guide tells a node's clients where to go. It is safe for concurrent use.
type Guide struct {
	current func() *Topology
	views   cache
	desk    newsDesk
	checkup checkup
	glimpse atomic.Pointer[glimpse]
	looking atomic.Bool
}

// glimpse is the last Topology that a Guide has seen.
type glimpse struct {
	*viewSet
	at time.Time
}

// NewGuide calls neither function, and both may block. execute returns once each request has its status.
func NewGuide(current func() *Topology, execute func([]*engine.Request)) *Guide {
	return &Guide{current: current, checkup: checkup{execute: execute}}
}

// look may block. It returns nil until the cluster is founded.
func (g *Guide) look() *glimpse {
	views := g.views.of(g.current())
	if views == nil {
		return nil
	}
	seen := &glimpse{views, time.Now()}
	g.glimpse.Store(seen)
	return seen
}

// Visit is a command that a library has sent to this node's cluster port.
type Visit struct {
	Slot    uint16
	Library builtin.Library
}

// MayBeAstray is a quick guess at whether Advise would say anything. It never blocks.
func (g *Guide) MayBeAstray(v Visit) bool {
	seen := g.glimpse.Load()
	if seen == nil {
		return true
	}
	old := time.Since(seen.at) > glimpseLife
	if old && g.looking.CompareAndSwap(false, true) {
		go func() {
			defer g.looking.Store(false)
			g.look()
		}()
	}
	return seen.isAstray(v) || old && seen.Members(v.Slot)[0] != seen.Self
}

// Redirect returns the error MOVED, or nothing if the command is in its place. It may block.
func (g *Guide) Redirect(v Visit) string {
	if seen := g.look(); seen != nil && seen.isAstray(v) {
		return seen.moved(v)
	}
	return ""
}

// Advise is Redirect, but says nothing while the slot may be about to move again, or its owner has no cluster port.
func (g *Guide) Advise(v Visit) string {
	seen := g.look()
	if seen == nil || !seen.isAstray(v) {
		return ""
	}
	owner, preferred := seen.owner(v.Slot), seen.Members(v.Slot)[0]
	awaitsPreferred := slices.ContainsFunc(seen.Nodes, func(n Node) bool { return n.ID == preferred && n.ID != owner.ID && !n.Down })
	if owner.Down || owner.ClusterAddr == "" || awaitsPreferred {
		return ""
	}
	return seen.moved(v)
}

func (g *glimpse) isAstray(v Visit) bool {
	return g.Owners[v.Slot] != g.Self && g.owner(v.Slot).ID != g.Self
}

// moved names the owner as a new list does.
func (g *glimpse) moved(v Visit) string {
	owner := g.owner(v.Slot)
	addr := cmp.Or(owner.ClusterAddr, owner.Addr)
	if owner.ID == g.counter && !v.Library.DropsNodes() {
		addr = owner.Addr
	}
	host, port, _ := net.SplitHostPort(addr)
	return fmt.Sprintf("MOVED %d %s:%s", v.Slot, host, port) // Redis puts no brackets round an IPv6 address.
}
