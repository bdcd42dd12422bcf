package elect

import (
	"time"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// A pre-vote asks the members whether they still hear the owner, and their answer is the same for every slot of a crew.
// So one slot asks, and the others wait for that. If a trusted majority agrees, they prepare at once.
// If not, or if one of them is refused, each asks for itself. No answer outlasts a second, or the return of a peer.

// canvass is what pre-votes have shown for the slots of a crew that one owner has left.
type canvass struct {
	welcome bool
	// awaitedUntil is set while the first is under way.
	awaitedUntil time.Duration
}

type canvassKey struct {
	crew   *paxos.Crew
	former quorum.NodeID
}

// joinCanvass precedes a slot's campaign. Only the first after an owner's failure has a canvass.
func (e *Elections) joinCanvass(s *paxos.Slot) {
	v := e.of(s)
	if v.canvass = nil; v.tries > 0 || v.resigned != 0 || !v.cause.failure() || s.Permitted() {
		return
	}
	key := canvassKey{s.Crew(), v.cause.Former}
	if v.canvass = e.canvasses[key]; v.canvass == nil {
		v.canvass = &canvass{awaitedUntil: notAsked}
		e.canvasses[key] = v.canvass
	}
}

// notAsked is the awaitedUntil of a canvass that has had no pre-vote.
const notAsked = -1

// awaitsCanvass reports whether another slot's pre-vote will soon answer for this one.
func (e *Elections) awaitsCanvass(v *vacancy) bool {
	return v.canvass != nil && !v.running && e.clock.Awake < v.canvass.awaitedUntil
}

// campaignFirst starts a slot's first campaign, with a pre-vote unless its canvass stands for that.
func (e *Elections) campaignFirst(s *paxos.Slot) {
	p := e.of(s).canvass
	if p != nil && p.welcome {
		s.Succeed(0)
		return
	}
	if p != nil && p.awaitedUntil == notAsked {
		p.awaitedUntil = e.clock.Awake + e.links.Slowed(rankStep) + e.roundTrip(s)
	}
	s.Campaign(nil)
}

// tellCanvass notes how a campaign has fared.
func (e *Elections) tellCanvass(v *vacancy, welcome bool) {
	if v.canvass == nil || !v.running {
		return
	}
	if e.clock.Awake < v.canvass.awaitedUntil {
		e.dueAt(e.clock.Awake)
	}
	*v.canvass = canvass{welcome: welcome}
}
