package engine

import (
	"slices"
	"time"
)

// This file keeps in touch with the peers that are needed, and acts when one is lost or regained.

const (
	// interestLasts is how long a peer that shares no slot is kept in touch with.
	interestLasts = time.Second
	// briefInterest does as much for a request, which renews it at every tick. A
	// single forward must not cost a second of heartbeats: a node of a large cluster
	// may forward to hundreds of peers.
	briefInterest = 4 * busyTick
	// listeningLasts is how long a peer's wish for heartbeats is met. It repeats the
	// wish in its own.
	listeningLasts = 2 * idleTick
	// redialAfter spaces the wishes for one link.
	redialAfter = 20 * time.Millisecond
	// A peer gets its slots back once it has been heard for its probation, which
	// doubles with each loss and starts afresh after a calm spell.
	shortestProbation = 2 * time.Second
	longestProbation  = 16 * time.Second
	calmSpell         = time.Minute
)

func (n *Node) hear(p *peer, flags peerFlags) {
	if n.heedFlags(p, flags); p.deaf || n.unheard(p) {
		n.touch(p) // One end awaits a sign that frames go both ways again.
	}
	if p.usedAt = n.awake; p.deaf {
		// A link that works one way is no link, and has been none for a while.
		p.reachedAt = min(p.reachedAt, n.uptime()-suspectBriskAfter)
		return
	}
	p.heardAt, p.reachedAt = n.awake, n.uptime()
	if !p.alive {
		n.regain(p)
	}
}

func (n *Node) heedFlags(p *peer, flags peerFlags) {
	if flags&flagListening != 0 {
		p.listensUntil = n.awake + listeningLasts
		if !p.neighbour && n.awake-p.sentAt >= heartbeatAfter {
			n.touch(p) // It has waited some time already.
		}
	}
	p.crowded, p.slow, p.deaf = flags&flagCrowded != 0, flags&flagSlow != 0, flags&flagUnheard != 0
	p.memoryFull = flags&flagMemoryFull != 0
	n.anyFull = n.anyFull || p.memoryFull
	flags &^= flagListening | flagCrowded | flagSlow | flagUnheard | flagMemoryFull
	if flags != p.flags {
		if p.flags = flags; n.concerns(p) {
			n.steerSoon()
		}
	}
}

func (n *Node) regain(p *peer) {
	p.alive, p.aliveAt = true, n.awake
	n.listPeer(p)
	n.stirRoutes()
	if !n.concerns(p) {
		return
	}
	for _, s := range n.known {
		if f := s.follower(p); f != nil {
			n.announce(s, p)
			n.queueCatchUp(s, f)
		}
	}
	for _, s := range n.elections.orphans {
		s.vacancy.stuck = false // Requests may wait for the next campaign again.
	}
	n.rankOrphans()
	n.steerSoon()
}

// lose acts on a peer whose link has broken or gone silent.
func (n *Node) lose(p *peer) {
	if p.alive && p.neighbour {
		// A peer that gave notice, as in a clean shutdown, is not flapping.
		if n.awake-p.aliveAt > calmSpell || p.flags&flagUnfit != 0 {
			p.probation = 0
		}
		p.probation = min(max(2*p.probation, shortestProbation), longestProbation)
	}
	p.lostAt = n.awake
	p.alive, p.backlog = false, nil
	if p.linked {
		n.stirRoutes()
	} else {
		n.recallFrom(p)
	}
	for _, s := range n.known {
		if f := s.follower(p); f != nil {
			n.loseFollower(s, f)
		} else if s.campaign != nil {
			n.loseElector(s, p)
		} else if s.owner == p {
			n.orphan(s, 0)
		}
	}
}

// need keeps a direct link to p, with heartbeats both ways, for a while.
func (n *Node) need(p *peer) {
	p.closeUntil = n.awake + interestLasts
	n.needFor(p, interestLasts)
}

// needFor keeps a link of any kind.
func (n *Node) needFor(p *peer, d time.Duration) {
	idle := !n.needs(p)
	if idle && !p.alive && p.via != nil && n.awake-p.usedAt >= staleAfter {
		n.sendHangUp(p)
		p.forgetLink()
	}
	n.expect(p)
	p.neededUntil = max(p.neededUntil, n.awake+d)
	if !p.linked {
		n.reach(p)
	} else if idle && !p.alive {
		n.regain(p)
	}
}

// expect is for a peer that is about to be needed. If it was not, it had no
// reason to send anything, and its silence so far says nothing.
func (n *Node) expect(p *peer) {
	if !n.needs(p) {
		p.heardAt, p.reachedAt = n.awake, n.uptime()
		n.listPeer(p)
	}
}

// befriend makes p a neighbour. It is called while a state is being stored, so it
// sends nothing and touches no slot.
func (n *Node) befriend(p *peer) {
	n.expect(p)
	if p.neighbour = true; !p.direct() {
		n.dialDirect(p)
	}
}

// concerns reports whether p has, or may soon have, a part in the slots held here.
// Any other peer is only forwarded to.
func (n *Node) concerns(p *peer) bool { return p.neighbour || n.awake < p.closeUntil }

// listensTo reports whether to ask p for heartbeats. A forward that is answered in
// good time should cost none.
func (n *Node) listensTo(p *peer) bool {
	return p.neighbour || n.needs(p) && n.awake-p.heardAt >= heartbeatAfter/2
}

func (n *Node) needs(p *peer) bool { return p.neighbour || n.awake < p.neededUntil }

func (n *Node) dialDirect(p *peer) {
	if n.awake >= p.dialAt && !p.lost {
		n.reclaimReady()
		n.ready.Dial = append(n.ready.Dial, p.id)
		p.dialAt = n.awake + redialAfter
	}
}

func (n *Node) tickPeers() {
	if n.membersChanged && n.awake >= n.neighboursAt {
		n.findNeighbours()
	}
	n.judgeCongestion()
	balance := 0
	n.anyFull = false
	for _, p := range n.peerList {
		if len(p.parked) > 0 {
			n.tickParked(p)
		}
		if !p.linked && !n.needs(p) {
			continue
		}
		n.tickPeer(p)
		if p.neighbour && p.alive {
			balance++
			n.anyFull = n.anyFull || p.flags&flagFull != 0 || p.memoryFull
		} else if p.neighbour && !p.lost {
			balance--
		}
	}
	n.isolated = balance < 0
	n.peerList = slices.DeleteFunc(n.peerList, func(p *peer) bool {
		p.listed = p.alive || n.needs(p) || len(p.parked) > 0
		return !p.listed
	})
}

func (n *Node) tickPeer(p *peer) {
	if p.alive && n.tooSilent(p) {
		n.lose(p)
		if p.via != nil && n.needs(p) {
			n.failTunnel(p)
		}
	}
	if !p.linked {
		n.reach(p)
		return
	}
	if p.via != nil && n.concerns(p) {
		n.dialDirect(p)
	} else if !p.alive && p.neighbour && n.congestion.recent < calmQueue {
		n.reach(p)
	}
	if (n.needs(p) || n.awake < p.listensUntil) && n.awake-p.sentAt >= heartbeatAfter {
		n.touch(p)
	}
}

// findNeighbours forgets the peers with which no slot is shared any more. New
// ones are marked as their headers arrive.
func (n *Node) findNeighbours() {
	for _, p := range n.peerList {
		p.neighbour = false
	}
	for _, s := range n.known {
		for _, m := range s.header.members {
			m.peer.neighbour = true
		}
	}
	n.membersChanged, n.neighboursAt = false, n.awake+interestLasts
}

// Neighbours returns the nodes with which this one shares slots.
func (n *Node) Neighbours() (ids []NodeID) {
	for _, p := range n.peerList {
		if p.neighbour {
			ids = append(ids, p.id)
		}
	}
	return ids
}
