package repair

import (
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file bounds the pages that are on their way to a peer, since all else on its link waits behind them.
// The link is the node's, so its shards take turns within one bound.

// Windows has that account for each peer. The zero value is empty, and it is safe for concurrent use.
type Windows struct {
	// SpareTime is shared by all peers.
	SpareTime SpareTime

	mu    sync.Mutex
	peers map[quorum.NodeID]*pages
}

func (ws *Windows) of(id quorum.NodeID) *pages {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.peers == nil {
		ws.peers = map[quorum.NodeID]*pages{}
	}
	if ws.peers[id] == nil {
		ws.peers[id] = new(pages)
	}
	return ws.peers[id]
}

// pages are those on their way to one peer.
type pages struct {
	mu    sync.Mutex
	lanes [priorities]lane
	// widened is what the link has earned, beyond one page, for each lane that is not in the background.
	widened int
	// stretched is what it has earned for those that are, because it is long.
	stretched int
	// answeredAt is when a page last was.
	answeredAt time.Duration
}

// lane is the pages of one priority.
type lane struct {
	// charged is the bytes that are on their way. Of those, stray are of jobs that had ended or begun again by strayAt.
	charged, stray int
	strayAt        time.Duration
	// turns are the shards that wait for room.
	turns []*hub.Port
}

func (l *lane) wakeNext() {
	if len(l.turns) > 0 {
		l.turns[0].Wake()
	}
}

// takeTurn reports whether a shard may send a page now. If not, it is woken when that may have changed, and must ask again.
func (ps *pages) takeTurn(p priority, shard *hub.Port, peer *quorum.Peer, limits *limit.Limits) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	l, bound := &ps.lanes[p], limits.CatchUpBytes+ps.stretched
	if !p.background() {
		// A few bytes of room would admit a whole page.
		bound = limits.PageBytes + ps.widened - ps.widened%limits.PageBytes
	}
	if !slices.Contains(l.turns, shard) {
		l.turns = append(l.turns, shard)
	}
	if l.turns[0] != shard {
		return false
	}
	if l.stray > 0 && shard.Answered(peer) >= l.strayAt {
		l.charged, l.stray = l.charged-l.stray, 0
	} else if l.stray > 0 {
		shard.Listen()
	}
	if l.charged >= bound {
		return false
	}
	l.turns = slices.Delete(l.turns, 0, 1)
	l.wakeNext()
	return true
}

func (ps *pages) charge(p priority, size int) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.lanes[p].charged += size
}

func (ps *pages) abandon(p priority, size int, now time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	l := &ps.lanes[p]
	l.stray, l.strayAt = l.stray+size, max(l.strayAt, now)
	l.wakeNext()
}

// promptPages is how many prompt answers earn room for one more page. One shows little of the link, since it
// may come before the page's registers have been sent, and the member may lack none of them.
const promptPages = 8

// In the background a window grows by one of stretchParts in a round trip, up to mostStretched. It then takes as long to double as a queue takes to show.
const stretchParts, mostStretched = 16, 1 << 20

// answer widens the window while it is full and its pages are prompt. For pages that nothing awaits, the link must also be free of a queue.
func (ps *pages) answer(p priority, size int, prompt, free bool, now time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	l := &ps.lanes[p]
	if !prompt {
		ps.widened /= 2
	} else if !p.background() && len(l.turns) > 0 {
		ps.widened = min(ps.widened+size/promptPages, frame.Large)
	}
	if !prompt || !free {
		ps.stretched /= 2
	} else if p.background() && len(l.turns) > 0 {
		ps.stretched = min(ps.stretched+size/stretchParts, mostStretched)
	}
	ps.answeredAt, l.charged = max(ps.answeredAt, now), l.charged-size
	l.wakeNext()
}

func (ps *pages) lastAnswer() time.Duration {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.answeredAt
}

// narrow is for a link that has ended.
func (ps *pages) narrow() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.widened, ps.stretched = 0, 0
}
