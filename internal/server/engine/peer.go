package engine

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
	// flagUnheard says that the receiver's frames do not arrive.
	flagUnheard
	// flagSlow says that commits take long.
	flagSlow
	// flagMemoryFull says that the table has reached Memory.Full.
	flagMemoryFull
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
	// These are the flags that change too often to steer by.
	crowded, slow, deaf, memoryFull bool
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
	// reachedAt is the uptime at which frames last went both ways, or had no need to.
	reachedAt time.Duration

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
	// isolated says that most neighbours are not heard; anyFull, that the disk or memory of one is full.
	isolated, anyFull bool

	roster     roster
	congestion congestion
	packets    []packet
	jams       []NodeID
}

func (p *peer) direct() bool { return p.linked && p.via == nil }

func (n *Node) peer(id NodeID) *peer {
	p := n.peers[id]
	if p == nil {
		p = &peer{id: id, heardAt: n.awake, reachedAt: n.uptime(), out: emptyFrame(nil)}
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
	if p.linked {
		p.forgetLink()
		n.lose(p)
	}
}

func (p *peer) forgetLink() {
	p.linked, p.via = false, nil
	p.session++
	p.out, p.storing, p.unstored = emptyFrame(nil), nil, nil
}

// DeclareLost records that a node's disk will never come back. It is never
// listened to again, and its slots stop waiting for it; see AwaitingPermit.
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

func (n *Node) ownFlags() (flags peerFlags) {
	if n.disk.stalled {
		flags |= flagStalled
	}
	if n.self.slow {
		flags |= flagSlow
	}
	if n.diskFull {
		flags |= flagFull
	}
	if n.awake < n.congestion.crowdedUntil {
		flags |= flagCrowded
	}
	if n.memoryFull() {
		flags |= flagMemoryFull
	}
	if !n.fit(n.self) || n.isolated {
		flags |= flagUnfit
	}
	return flags
}

// retiring reports whether this node should own nothing.
func (n *Node) retiring() bool { return n.draining || n.disk.stalled || n.diskFull }

// fit reports whether p could take a slot over.
func (n *Node) fit(p *peer) bool {
	if p == n.self {
		return !n.retiring() && !n.atBrim()
	}
	return p.alive && !p.deaf && p.flags&flagUnfit == 0
}

// mayGiveTo reports whether p should be given a slot that this node could keep. A takeover
// waits twice for the new owner's disk, so a slow one would hold up the slot's clients.
func (n *Node) mayGiveTo(p *peer) bool {
	return n.fit(p) && n.awake-p.aliveAt >= p.probation && !n.slower(p)
}

func (n *Node) slower(p *peer) bool { return p.slow && !n.self.slow }
