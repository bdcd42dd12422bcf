package engine

import (
	"slices"
	"time"
)

// This file decides when requests stop waiting for an owner, and fail at once.

// despairLasts is how long a member's word holds that its slot is cut off.
const despairLasts = 2 * idleTick

// despair names the members that have lately said so of one slot.
type despair struct {
	members []*peer
	until   time.Duration
}

// cutOff reports whether the slot has been without a majority for so long that
// requests should not wait for one.
func (n *Node) cutOff(id uint16) bool {
	if n.uptime() < cutOffAfter {
		return false
	}
	s := n.slots[id]
	if s.held() && s.vacant() && n.awake-s.vacancy.since >= cutOffAfter && (s.vacancy.stuck || !s.quorumInSight()) {
		return true
	}
	balance := 0
	n.candidates(id, func(p *peer) {
		if n.inReach(p) && !n.despairs(id, p) && (p != n.self || s.held()) {
			balance++
		} else {
			balance--
		}
	})
	return balance <= 0 && (s.held() || !n.keepAsking(id))
}

// inReach is false only for a peer that has been needed in vain for a while.
func (n *Node) inReach(p *peer) bool {
	return p.alive || !n.needs(p) || n.uptime()-p.reachedAt < cutOffAfter
}

// quorumInSight reports whether the members that are heard could elect an owner, by
// the header held here. Those that may have forgotten something count only if all are.
func (s *slot) quorumInSight() bool {
	h := &s.header
	return h.majority(func(i int) bool { return h.members[i].present() }) ||
		h.everyone(func(i int) bool { return h.members[i].peer.alive })
}

// keepAsking keeps up the attempts to reach the members of a slot whose requests
// fail at once, and reports whether any is heard that may yet name an owner.
func (n *Node) keepAsking(id uint16) (heard bool) {
	n.candidates(id, func(p *peer) {
		n.need(p)
		heard = heard || p.alive && p != n.self && !n.despairs(id, p)
	})
	return heard
}

// onCutOff is how a node that does not hold a slot learns of its plight.
func (n *Node) onCutOff(e envelope) {
	if e.late || n.slots[e.slot].held() || n.despairs(e.slot, e.from) {
		return
	}
	rt := n.route(e.slot)
	d := &rt.despair
	if n.awake >= d.until {
		*d = despair{d.members[:0], n.awake + n.slowed(despairLasts)}
	}
	if len(d.members) < maxMembers {
		d.members = append(d.members, e.from)
	}
	if n.hopeless(rt) {
		n.expire(rt, true)
	}
}

// hopeless reports whether a route has requests, all of which should fail now.
func (n *Node) hopeless(rt *route) bool {
	return rt.first != nil && !rt.usable() && (rt.inFlight == 0 || rt.stranded()) && n.cutOff(rt.slot)
}

func (n *Node) despairs(id uint16, p *peer) bool {
	rt := n.router.routes[id]
	return rt != nil && n.awake < rt.despair.until && slices.Contains(rt.despair.members, p)
}
