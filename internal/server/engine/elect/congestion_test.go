package elect

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
)

func TestAwaitedCampaignsArePacedOnlyIfTheyNeedACongestedMember(t *testing.T) {
	const slots = 1000
	started := func(restarted bool) int {
		r := newRig(t)
		h := r.Found(slots, members...).Header()
		r.peers[5].RoundTrip = 300 * time.Millisecond
		for range 10 {
			r.Links.Charge(h, hub.LongChore)
			r.Pass(timing.IdleTick)
		}
		for id := range uint16(slots) {
			r.Found(id, members...)
		}
		if restarted {
			r.Node.PeerConnected(r.peers[2].Peer, 98)
			r.Node.PeerConnected(r.peers[3].Peer, 99)
		}
		r.peers[5].Take(msg.KindPreVote)
		for id := range uint16(slots) {
			r.Handle(&paxos.Event{Kind: paxos.Vacated, Slot: r.Node.Slot(id)})
			r.Want(r.Node.Slot(id))
		}
		r.Pass(timing.IdleTick)
		return len(r.peers[5].Take(msg.KindPreVote))
	}
	if spared, needed := started(false), started(true); spared < slots || needed == 0 || needed > slots/10 {
		t.Errorf("%d campaigns start if they can do without the member, and %d if they need it", spared, needed)
	}
}
