package admission

import (
	"slices"
	"sync/atomic"
	"time"
)

// This file has the line of connections that wait for room. One with requests in flight needs no
// place in it, since their replies bring a visit.

// place is a connection's in its user's line.
type place struct {
	user  *User
	owner any
	// retried and since are those of its first command, and wanted is the size of all.
	retried bool
	since   time.Duration
	wanted  int
	// called is set when it has left the line. What it was granted is in flight until its visit.
	called  atomic.Bool
	granted int
}

func (g *Gate) join(p *place) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.user.line.Push(p); p.user.line.Len() == 1 {
		g.inLine = append(g.inLine, p.user)
		g.hasLine.Store(true)
	}
}

// callOverdue adds to called those whose first command can wait no longer, or all once the node is calm.
func (g *Gate) callOverdue(u *User, now time.Duration, called []any) []any {
	for range u.line.Len() {
		p := u.line.Pop()
		if waited := now - p.since; !g.pacer.crowded || waited > g.MaxWait || waited > g.lastChance() && u.copes.Load() ||
			p.retried && u.refuseFor > 0 && waited > patience {
			p.called.Store(true)
			called = append(called, p.owner)
		} else {
			u.line.Push(p)
		}
	}
	return called
}

// callNext gives out the room in the window, each time to the user who has least of it. It leaves only users in line who still wait.
func (g *Gate) callNext(called []any) []any {
	for {
		g.inLine = slices.DeleteFunc(g.inLine, func(u *User) bool { return u.line.Len() == 0 })
		if len(g.inLine) == 0 || int(g.inFlight.Load()) >= g.usableWindow() {
			return called
		}
		u := slices.MinFunc(g.inLine, func(a, b *User) int { return a.load.inFlight - b.load.inFlight })
		p, share := u.line.Pop(), int(u.share.Load())
		// Several commands at a turn save system calls, but make the line move more slowly.
		p.granted = min(p.wanted, max(share, min(4*share, smallShare), Overhead))
		u.load.inFlight += p.granted
		g.inFlight.Add(int64(p.granted))
		p.called.Store(true)
		called = append(called, p.owner)
	}
}
