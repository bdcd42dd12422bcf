// Package scan lists a slot's keys page by page, and keeps the cuts under which backups read. It sees only sealed
// states, and changes none.
package scan

import (
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/register"
)

// Parts are what a Scanner works with.
type Parts struct {
	Node   *paxos.Node
	Clock  *timing.Clock
	Limits *limit.Limits
	Random *rand.Rand
	// Worked is the batch's work, to which the scanner adds its own.
	Worked *time.Duration
	Memory func() Memory
}

// Memory is the whole node's, in bytes.
type Memory struct {
	Limit, Used int64
	// OthersCuts is what the cuts of its other shards take.
	OthersCuts int64
}

// Scanner serves the scans and cuts of all a shard's slots.
type Scanner struct {
	Parts
	cuts cutKeeper
	// reader is the working copy from which dumps are made.
	reader register.Register
	// These are the pieces of the page that is being made, and the whole.
	keys, types, dump, reply []byte
}

// CutBytes returns the memory that the shard's cuts take.
func (s *Scanner) CutBytes() int64 { return s.cuts.bytes }
