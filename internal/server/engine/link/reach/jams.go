package reach

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// Jams know the direct links that cannot take what they have been sent, and so the peers behind those.
type Jams struct {
	paths *Paths
	ids   []quorum.NodeID
}

// NewJams returns a set with no jams.
func NewJams(paths *Paths) *Jams { return &Jams{paths: paths} }

// Set names the peers whose direct links are jammed.
func (j *Jams) Set(ids []quorum.NodeID) { j.ids = append(j.ids[:0], ids...) }

// Any reports whether Jammed is true of any peer.
func (j *Jams) Any() bool { return len(j.ids) > 0 }

// Jammed reports whether large messages to the peer should wait, so that the rest is not stuck behind.
func (j *Jams) Jammed(p *quorum.Peer) bool {
	if !j.Any() {
		return false
	}
	firstHop := j.paths.of(p)
	if firstHop.nested {
		firstHop = firstHop.via
	}
	if firstHop.via != nil {
		firstHop = firstHop.via
	}
	return slices.Contains(j.ids, firstHop.ID)
}
