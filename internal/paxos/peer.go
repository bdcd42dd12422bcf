package paxos

import (
	"slices"
	"time"
)

// peerFlags travel in every frame.
type peerFlags byte

const (
	// flagListening asks for heartbeats.
	flagListening peerFlags = 1 << iota
	// flagUnfit asks not to be given slots.
	flagUnfit
	// flagStalled says that the disk takes no writes.
	flagStalled
	// flagFull says that the disk is down to its reserve.
	flagFull
	// flagCrowded asks for fewer and larger frames.
	flagCrowded
)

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

// peer is another node, or this one: a node sends itself the same messages.
type peer struct {
	id               NodeID
	incarnation, run uint64
	// linked says that a link is up; alive, that the peer is also heard.
	linked, alive bool
	// lost is an operator's word that the peer's disk is gone for good.
	lost bool
	// neighbour says that the peer is a member of a slot held here.
	neighbour bool
	flags     peerFlags
	listed    bool
	crowded   bool
	// via is the relay, if the link is a tunnel.
	via    *peer
	tunnel tunnel
	delay  delay
	// session counts the links that have ended.
	session        uint32
	sent, received uint32
	// former has the last frame numbers of the peer's other runs.
	former []formerRun

	heardAt, sentAt, aliveAt, probation time.Duration
	lostAt, reprievedUntil              time.Duration
	neededUntil, closeUntil             time.Duration
	listensUntil, dialAt                time.Duration
	// usedAt is when a frame last came. Unlike heardAt, nothing else moves it.
	usedAt time.Duration

	// out is the next frame. Answers that vouch for stored states wait in
	// storing for the commit under way, or in unstored for the one after it.
	out, storing, unstored, spare []byte
	mailed                        bool
	// parked are relayed packets that have awaited a direct link since parkedAt.
	parked   []byte
	parkedAt time.Duration
	// relayingUntil is set while relayed packets may be on their way on this link.
	relayingUntil time.Duration

	// backlog are the owned slots in which the peer awaits a catch-up, and
	// catchingUp counts those under way.
	backlog    []*slot
	catchingUp int
	// offers are the catch-ups whose next page waits for offered bytes to fall.
	offers  []*slot
	offered int
}

type peerSet struct {
	self  *peer
	peers map[NodeID]*peer
	// peerList has the peers that are heard, needed or owed something. It leaves
	// the rest out, so that no step's work grows with the cluster.
	peerList []*peer
	mailed   []*peer
	// membersChanged says that the neighbours must be worked out again.
	membersChanged bool
	neighboursAt   time.Duration
	// isolated says that most neighbours are not heard; anyFull, that a disk of one is full.
	isolated, anyFull bool

	roster     roster
	congestion congestion
	packets    []packet
}

func (p *peer) direct() bool { return p.linked && p.via == nil }

func (n *Node) peer(id NodeID) *peer {
	p := n.peers[id]
	if p == nil {
		p = &peer{id: id, heardAt: n.awake, out: emptyFrame(nil)}
		n.peers[id] = p
	}
	return p
}

func (n *Node) listPeer(p *peer) {
	if !p.listed && p != n.self {
		p.listed, n.peerList = true, append(n.peerList, p)
	}
}

// PeerUp reports a new link to one run of a peer.
func (n *Node) PeerUp(id NodeID, incarnation, run uint64) {
	p := n.peer(id)
	if p == n.self || p.lost {
		return
	}
	n.unlink(p)
	p.out, p.parked, p.tunnel.offer = append(p.out, p.parked...), nil, 0
	n.link(p, incarnation, run)
}

func (n *Node) link(p *peer, incarnation, run uint64) {
	if p.run != run {
		p.switchRun(run)
	}
	p.incarnation, p.run, p.linked = incarnation, run, true
	p.delay = delay{base: p.delay.base}
	n.touch(p)
	n.hear(p, 0)
}

type formerRun struct {
	run      uint64
	received uint32
}

// switchRun takes up the count of another run's frames. A run can come back, while
// a copy of a node lives beside it, and its repeated frames must still be known.
func (p *peer) switchRun(run uint64) {
	const remembered = 8
	leaving := formerRun{p.run, p.received}
	p.received = 0
	if i := slices.IndexFunc(p.former, func(f formerRun) bool { return f.run == run }); i >= 0 {
		p.received = p.former[i].received
		p.former = slices.Delete(p.former, i, i+1)
	}
	p.former = append(p.former[max(len(p.former)+1-remembered, 0):], leaving)
}

// PeerDown reports that a peer's link has ended, and that frames may be lost.
func (n *Node) PeerDown(id NodeID) {
	if p := n.peers[id]; p != nil && p != n.self && p.direct() {
		n.unlink(p)
		n.failTunnelsThrough(p)
		n.reportBreak(p)
	}
}

func (n *Node) unlink(p *peer) {
	if !p.linked {
		return
	}
	p.linked, p.via = false, nil
	p.session++
	p.out, p.storing, p.unstored = emptyFrame(nil), nil, nil
	n.lose(p)
}

// DeclareLost records that a node's disk will never come back. In a takeover it
// then counts as present and empty, and it is never listened to again.
func (n *Node) DeclareLost(id NodeID) {
	if p := n.peer(id); p != n.self && !p.lost {
		n.unlink(p)
		p.lost = true
		n.rankOrphans()
	}
}

func (n *Node) touch(p *peer) {
	if !p.mailed {
		p.mailed = true
		n.mailed = append(n.mailed, p)
	}
}

func (n *Node) hear(p *peer, flags peerFlags) {
	p.heardAt, p.usedAt = n.awake, n.awake
	if flags&flagListening != 0 {
		p.listensUntil = n.awake + listeningLasts
		if !p.neighbour && n.awake-p.sentAt >= heartbeatAfter {
			n.touch(p) // It has waited some time already.
		}
	}
	p.crowded = flags&flagCrowded != 0
	if flags &^= flagListening | flagCrowded; flags != p.flags {
		if p.flags = flags; n.concerns(p) {
			n.steerSoon()
		}
	}
	if !p.alive {
		n.regain(p)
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
	n.recallFrom(p)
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
	if idle {
		n.listPeer(p)
		if p.via != nil && n.awake-p.usedAt >= staleAfter {
			n.closeTunnel(p)
		}
		// It had no reason to send anything, so its silence so far says nothing.
		p.heardAt = n.awake
	}
	p.neededUntil = max(p.neededUntil, n.awake+d)
	if !p.linked {
		n.reach(p)
	} else if idle && !p.alive {
		n.regain(p)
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
			n.anyFull = n.anyFull || p.flags&flagFull != 0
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

func (n *Node) ownFlags() (flags peerFlags) {
	if n.disk.stalled {
		flags |= flagStalled
	}
	if n.diskFull {
		flags |= flagFull
	}
	if n.awake < n.congestion.crowdedUntil {
		flags |= flagCrowded
	}
	if n.retiring() || n.isolated {
		flags |= flagUnfit
	}
	return flags
}

// retiring reports whether this node should own nothing.
func (n *Node) retiring() bool { return n.draining || n.disk.stalled || n.diskFull }

// fit reports whether p could take a slot over.
func (n *Node) fit(p *peer) bool {
	if p == n.self {
		return !n.retiring()
	}
	return p.alive && p.flags&flagUnfit == 0
}
