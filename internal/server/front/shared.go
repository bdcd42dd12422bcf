package front

import (
	"sync"
	"sync/atomic"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
)

// This file counts the large values and replies that wait in backlogs without being copied. A
// backlog keeps its value alive after the key has changed, so each counts, but once for all who share it.

type sharedValue struct {
	start *byte
	size  int64
	users atomic.Int64
}

type sharedValues struct {
	mu      sync.Mutex
	byStart map[*byte]*sharedValue
}

// share counts a value that has entered the backlog. That has one at most: send copies any other.
func (s *session) share(value []byte) {
	all := &s.server.shared
	all.mu.Lock()
	v := all.byStart[&value[0]]
	if v == nil {
		v = &sharedValue{start: &value[0], size: int64(len(value))}
		all.byStart[v.start] = v
	}
	first := v.users.Add(1) == 1
	s.sharing.Store(v)
	if first {
		s.server.heldBytes.Add(v.size)
	}
	all.mu.Unlock()
	if first {
		s.holdsMore()
	}
}

func (s *session) stopSharing() {
	v := s.sharing.Load()
	if v == nil {
		return
	}
	all := &s.server.shared
	all.mu.Lock()
	defer all.mu.Unlock()
	if v.users.Add(-1) == 0 {
		delete(all.byStart, v.start)
		s.server.heldBytes.Add(-v.size)
	}
	s.sharing.Store(nil)
}

// weight is the session's part of the server's held bytes. It needs no lock.
func (s *session) weight() int64 {
	weight := s.held.Load()
	if v := s.sharing.Load(); v != nil {
		weight += v.size / max(v.users.Load(), 1)
	}
	return weight
}

// shareEncoding sets c.shared to the RESP of a reply that other calls have too, unless it is an error, which each counts and words for itself.
func (c *call) shareEncoding() bool {
	forms := &c.request.Shared.Forms
	form, made := forms.Load(c.resp3)
	if !made {
		form, _ = forms.LoadOrStore(c.resp3, command.AppendRESP(nil, c.request.Reply, c.resp3))
	}
	if encoded := form.([]byte); resp.Kind(encoded[0]) != resp.Error {
		c.shared = encoded
	}
	return c.shared != nil
}
