package front

import (
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// slowGap is the least time between a worker's entries in the slow log. Under overload every command is slow.
const slowGap = time.Millisecond

// timed notes how long so many commands on a key have waited for their replies.
func (s *session) timed(name acl.Command, key []byte, took time.Duration, commands int) {
	w := s.worker
	w.counters.ByCommand[name].Time += took * time.Duration(commands)
	if took >= stats.SlowAfter && w.now >= w.nextSlow {
		w.nextSlow = w.now + slowGap
		s.server.slowLog.Add(stats.Slow{
			At: time.Now(), Took: took, Words: []string{name.String(), string(key)}, Client: s.addr.String(), ClientName: s.profile.Name,
		})
	}
}
