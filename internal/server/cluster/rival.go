package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file decides between two processes that claim one id or one name. The one
// that has the place keeps it for as long as it answers. The other exits if it
// was started later, which is an operator's mistake. If it was started first, it
// has lost its place while it could not be reached, and stands by to take it back.

// rival is a running process that has the id or the name that another claims.
type rival struct {
	Hello
	sameID bool
}

func (r *rival) Error() string {
	if r.sameID {
		return fmt.Sprintf("this directory is a copy of that of %s, which is running at %s: start a new node on an empty directory", r.Node.Name, r.Node.ClientAddr)
	}
	return fmt.Sprintf("the name %s belongs to the node that is running at %s: choose another --name", r.Node.Name, r.Node.ClientAddr)
}

// rivalAt returns the process with that id that answers at addr, unless that is
// the claimant itself, under another of its addresses.
func (a *Agent) rivalAt(ctx context.Context, claimant clustermap.Node, id engine.NodeID, addr string) *rival {
	hello, err := HelloCall.Call(ctx, a.peers, addr, callTimeout, None{})
	if err != nil || hello.Node.ID != id || id == claimant.ID && hello.Node.PeerAddr == claimant.PeerAddr {
		return nil
	}
	return &rival{hello, id == claimant.ID}
}

// rivalFor looks for the process behind the entry that claimant would take.
func (a *Agent) rivalFor(ctx context.Context, claimant, incumbent clustermap.Node) *rival {
	if incumbent.ID == claimant.ID {
		return a.rivalAt(ctx, claimant, incumbent.ID, incumbent.PeerAddr)
	}
	if incumbent.ID == a.self.ID {
		hello, _ := a.hello(ctx, None{})
		return &rival{Hello: hello}
	}
	if addr, ok := a.PeerAddr(incumbent.ID); ok {
		return a.rivalAt(ctx, claimant, incumbent.ID, addr)
	}
	return nil
}

// vetDirectory looks for the directory's original where it last ran. That finds
// one which is in no map yet, or in none that the copy has.
func (a *Agent) vetDirectory(ctx context.Context) error {
	last := a.file.Record().PeerAddr
	if last == a.self.PeerAddr {
		return nil
	}
	if last != "" && last != a.otherAddress(a.currentMap()) { // vet looks there
		if r := a.rivalAt(ctx, a.self, a.self.ID, last); r != nil {
			return r
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	err := a.file.Update(func(r *identity.Record) error {
		r.PeerAddr = a.self.PeerAddr
		return nil
	})
	if err != nil { // a full disk must not keep the node from starting
		a.config.Log.Warn("cannot note this node's address in its directory", "error", err)
	}
	a.unvetted.Store(a.otherAddress(a.currentMap()) != "")
	return nil
}

// vet makes sure that this process displaces no running node.
func (a *Agent) vet(ctx context.Context, m *clustermap.Map) error {
	if incumbent, held := m.Incumbent(a.self); held {
		// Taken before the call, so that a slow answer cannot make a newcomer seem the older.
		uptime := time.Since(a.started)
		if r := a.rivalFor(ctx, a.self, incumbent); r != nil && r.Uptime >= uptime {
			return fatalError{r}
		} else if r != nil {
			a.unvetted.Store(true)
			return fmt.Errorf("a process that was started later has taken this node's place, at %s: stop one of the two", r.Node.ClientAddr)
		}
	}
	if a.unvetted.Swap(false) {
		a.search(ctx) // only now may it say where it is
	}
	return nil
}

// outlivesSuccessor reports whether this disk was replaced by one that is now silent. That
// may have been a start on a volume that was not mounted, and will never be back.
func (a *Agent) outlivesSuccessor(ctx context.Context, m *clustermap.Map) bool {
	successor, replaced := m.Successor(a.self)
	return replaced && a.rivalFor(ctx, a.self, successor) == nil
}

// runsElsewhere reports whether another process answers at addr with that id.
func (a *Agent) runsElsewhere(ctx context.Context, id engine.NodeID, addr string) bool {
	return a.rivalAt(ctx, a.self, id, addr) != nil
}
