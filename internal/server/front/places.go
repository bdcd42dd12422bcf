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
	mu sync.Mutex
	// users counts their connections, and memory the footprints of those.
	users, memory share.Pool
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
	bytes    int64
	stranger *list.Element
}

func (all *places) vacate(p *place) {
	if p.stranger != nil {
		all.strangers.Remove(p.stranger)
	}
	if p.user != "" {
		all.users.Add(p.user, -1)
		all.memory.Add(p.user, -p.bytes)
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

// giveToUser reports false if the user has its share of so many connections, or of the memory for them.
func (all *places) giveToUser(p *place, user string, bytes, mostConnections, mostBytes int64) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p.user != user && (!all.users.Allows(user, 1, mostConnections) || !all.memory.Allows(user, bytes, mostBytes)) {
		return false
	}
	all.vacate(p)
	p.user, p.bytes = user, bytes
	all.users.Add(user, 1)
	all.memory.Add(user, bytes)
	return true
}

// grow reports false if the connection's user has its share of the memory.
func (all *places) grow(p *place, bytes, mostBytes int64) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p.user == "" {
		return true
	}
	if !all.memory.Allows(p.user, bytes, mostBytes) {
		return false
	}
	p.bytes += bytes
	all.memory.Add(p.user, bytes)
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
	taken := server.places.giveToUser(&c.s.place, user.Name(), server.footprint()+int64(c.s.tlsBytes), int64(server.config.MaxClients), server.connectionLimit())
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
