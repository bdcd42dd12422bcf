package topology

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// Lag is how old a Topology may be when a node hands it out.
const Lag = 25 * time.Millisecond

// Guide tells a node's clients where to go. It is safe for concurrent use.
type Guide struct {
	current func() *Topology
	views   cache
	desk    newsDesk
	checkup checkup
}

// NewGuide calls neither function, and both may block. execute returns once each request has its status.
func NewGuide(current func() *Topology, execute func([]*engine.Request)) *Guide {
	return &Guide{current: current, checkup: checkup{execute: execute}}
}
