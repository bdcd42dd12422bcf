package sim

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

// upgrade says when the nodes hear that the cluster's upgrade is finished. With the zero
// value they all start at release.Current.
type upgrade struct {
	from                release.Version
	finished, gossipHop time.Duration
}

// upgradeOf starts half of the seeds at the version before. Its upgrade is finished within the
// first seconds, which some runs do not reach. It draws no random number, so it changes no other run.
func upgradeOf(seed uint64) upgrade {
	if seed%6 != 1 && seed%3 != 0 {
		return upgrade{}
	}
	return upgrade{from: release.Oldest, finished: time.Duration(1+seed%61) * 100 * time.Millisecond, gossipHop: time.Duration(seed%7) * 20 * time.Millisecond}
}

func (u upgrade) knownToAll() time.Duration { return u.finished + 8*u.gossipHop }

func (u upgrade) versionAt(now time.Duration, id engine.NodeID) release.Version {
	if now < u.finished+time.Duration(id%8)*u.gossipHop {
		return u.from
	}
	return release.Current
}
