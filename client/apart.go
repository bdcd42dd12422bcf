package client

import (
	"context"
	"time"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
)

// firstCount is the hold of a survey's first try, which each silence doubles.
// Only a repeat tells a long count from a dead socket, or from a frozen node behind a balancer.
const firstCount = 2 * time.Second

// apart is a connection for commands that take long. On a shared one they would hold up all replies behind theirs.
// The zero value is ready.
type apart struct {
	// node is a view of its own, whose silence says nothing of like.
	node, like *node
}

func (a *apart) attempt(ctx context.Context, s *step) {
	c := s.client
	c.noteUse()
	// A flush has one try, so the node must just have answered a greeting.
	if a.node == nil || s.avoid != nil || s.effect == flushes || !a.like.usable() {
		a.close()
		a.like = c.pick(s.slot, s.avoid)
		a.node = c.newNode(a.like.addr)
	}
	if s.isSurvey() {
		s.hold = min(relay.WalkTime, firstCount<<min(s.silences, 10))
	} else if s.unchanged != "" {
		s.encode()
	} else if s.Hold() == 0 { // It is an upload, and the node has to answer a greeting first. To start again elsewhere would be as slow.
		s.hold = s.deadline - time.Since(c.born)
		defer func() { s.hold = 0 }()
	}
	s.avoid, s.via = nil, a.like
	if a.node.exchange(ctx, s.call); s.failure != nil || s.unchanged == "" {
		a.close()
	}
}

// takesLong is also true of a large upload that has met a silence, which may have been its own time on the way.
func (s *step) takesLong() bool { return s.hold > 0 || s.silences > 0 && !s.isWorthAHedge() }

// isSurvey reports whether a command may take long, and changes nothing.
func (s *step) isSurvey() bool {
	return resp.Is(s.Words[0], "dbsize") || resp.Is(s.Words[0], "regrid") && len(s.Words) > 1 && resp.Is(s.Words[1], "status", "hello", "claimed")
}

func (a *apart) close() {
	if a.node != nil {
		a.node.retire(errIdle)
		a.node = nil
	}
}
