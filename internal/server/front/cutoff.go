package front

import (
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/front/builtin"
)

// A stock cluster client reads the slots again only when a node is dead. So a node that can read no slot
// plays dead on its cluster port, which no other client uses. See journal/leaving-a-cut-off-node.md.
const (
	// The port drains after cutOffPatience, which no failover takes. A connection that is still busy at cutOffLimit is read no further.
	cutOffPatience, cutOffLimit = 2 * time.Second, 5 * time.Second
	cutOffCheck                 = 250 * time.Millisecond
)

// cutOff is how far the cluster port has shut down, for want of a majority.
type cutOff struct {
	reached  atomic.Int32 // a phase
	watching atomic.Bool
}

func (c *cutOff) phase() phase { return phase(c.reached.Load()) }

// suspectCutOff is for a cluster client that has been refused for want of a majority.
func (s *Server) suspectCutOff() {
	if !s.cutOff.watching.Load() && s.cutOff.watching.CompareAndSwap(false, true) {
		go s.watchCutOff()
	}
}

// watchCutOff lasts until the node can read some slot.
func (s *Server) watchCutOff() {
	if s.start() != nil {
		return
	}
	defer s.open.Done()
	defer s.cutOff.watching.Store(false)
	defer s.setCutOff(serving)
	for began := time.Now(); ; {
		select {
		case <-time.After(cutOffCheck):
		case <-s.closing.Done():
			return
		}
		if !s.guide.ReadsNoSlot() {
			return
		}
		if lasted := time.Since(began); lasted >= cutOffLimit {
			s.setCutOff(cutting)
		} else if lasted >= cutOffPatience {
			s.setCutOff(draining)
		}
	}
}

func (s *Server) setCutOff(next phase) {
	last := phase(s.cutOff.reached.Swap(int32(next)))
	if last == next {
		return
	}
	s.guide.SetCutOff(next != serving)
	s.wakeSessions()
	if last == serving {
		s.config.Log.Warn("sending cluster clients to other nodes, since this one can read no slot")
	}
}

// phase is the server's, or that of the session's port. It only rises, since input may have been dropped.
func (s *session) phase() phase {
	if s.origin == builtin.StockOnClusterPort {
		s.portPhase = max(s.portPhase, s.server.cutOff.phase())
	}
	return max(s.server.phase(), s.portPhase)
}
