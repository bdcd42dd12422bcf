package sim

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/release"
)

// sharding says how a run's nodes divide their slots. With the zero value each has four shards, as a small machine does.
type sharding struct {
	// shards has the numbers among which each start of a process takes the next.
	shards []int
	// channelsFrom, unless zero, is when the nodes begin to hear that a peer of release 5 has spread its slots.
	channelsFrom time.Duration
	// apart is the chance that shards step side by side.
	apart float64
}

// shardingOf gives three seeds in five several shards, and two of those a mixture. It draws no random number, so it changes no other run.
func shardingOf(seed uint64) sharding {
	s := sharding{shards: [...][]int{{1}, {2, 1, 4}, {4}, {1}, {1, 16, 2, 8}}[seed%5], apart: 0.7}
	if seed%2 == 1 {
		s.channelsFrom = time.Duration(1+seed%23) * 100 * time.Millisecond
	}
	return s
}

// nextLayout returns that of a process which starts at a version.
func (w *world) nextLayout(version release.Version) engine.Layout {
	l := engine.Layout{Shards: hub.OldChannels}
	if choices := w.profile.sharding.shards; len(choices) > 0 {
		w.starts++
		l.Shards = choices[w.starts%len(choices)]
	}
	if version < release.V6 {
		l.Shards = max(l.Shards, hub.OldChannels)
	}
	if w.profile.slots == manySlots {
		l.StripeBits = 4
	}
	return l
}

// hearOfChannels gives a process the notice that a spread node of release 5 would send, once that is due. Its peers follow.
func (p *process) hearOfChannels() {
	const noticeChannel, spread = hub.Channels - 1, 3
	from := p.profile.sharding.channelsFrom
	if from != 0 && !p.heardOfChannels && p.now >= from+time.Duration(p.id%4)*70*time.Millisecond {
		p.heardOfChannels = true
		if err := p.core.Links.Receive(noticeChannel, 0, []byte{spread}, nil); err != nil {
			p.failf("%v refuses a notice: %v", p, err)
		}
	}
}
