package front

import (
	"container/list"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/share"
)

// This file shares the connections of a node with credentials. Whose a connection is shows only when it logs in,
// so that is where a user is refused. Until then it is a stranger's, which gives way to a new one at a full node.

// strangersTime is how long a connection has to log in before it may lose its place.
const strangersTime = time.Second

type places struct {
	mu    sync.Mutex
	users share.Pool
	// strangers has a stranger for each connection that has not logged in, the oldest first.
	strangers list.List
}

type stranger struct {
	since time.Time
	close func()
}

// place is one connection's entry in places, whose lock guards it. The zero value is none.
type place struct {
	user     string
	stranger *list.Element
}

func (all *places) vacate(p *place) {
	if p.stranger != nil {
		all.strangers.Remove(p.stranger)
	}
	if p.user != "" {
		all.users.Add(p.user, -1)
	}
	*p = place{}
}

func (all *places) leave(p *place) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.vacate(p)
}

func (all *places) giveToStranger(p *place, end func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.vacate(p)
	p.stranger = all.strangers.PushBack(stranger{time.Now(), end})
}

// giveToUser reports false if the user has its share of so many connections.
func (all *places) giveToUser(p *place, user string, limit int64) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p.user != user && !all.users.Allows(user, 1, limit) {
		return false
	}
	all.vacate(p)
	p.user = user
	all.users.Add(user, 1)
	return true
}

// oustStranger closes the oldest, and reports false if none has had its time. It is not for workers.
func (all *places) oustStranger() bool {
	all.mu.Lock()
	oldest := all.strangers.Front()
	if oldest == nil || time.Since(oldest.Value.(stranger).since) < strangersTime {
		all.mu.Unlock()
		return false
	}
	all.strangers.Remove(oldest)
	all.mu.Unlock()
	oldest.Value.(stranger).close()
	return true
}

func (c client) TakePlace(user *acl.User) bool {
	server := c.s.server
	taken := server.places.giveToUser(&c.s.place, user.Name(), server.mostConnections())
	if !taken {
		server.rejected.Add(1)
	}
	return taken
}

// sharer is the session's user, as package share names them.
func (s *session) sharer() string {
	if s.user == acl.Anyone {
		return share.Anyone
	}
	return s.userName()
}
