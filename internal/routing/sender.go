package routing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/prefetch"
)

// A client that sends datagrams makes a few calls a second, and so cannot afford to find each failure by its own timeouts.
// It goes by the hints in its replies. See journal/datagrams.md.

const (
	// A node that a hint calls away is left alone for toldAway, and one that has not answered in time for foundAway.
	// Hints that send calls there end either.
	toldAway, foundAway = 3 * time.Second, 500 * time.Millisecond
	// An attempt is awaited for usualWaits times the usual wait, and at least for leastWait. Nothing else tells of a call that
	// was open when its node was killed. Each further attempt gets twice as long, up to LongestPatience.
	usualWaits, leastWait = 6, 10 * time.Millisecond
	// The usual wait moves by one part in waitSteps toward each, which counts as twice the usual at most: after a kill, the most patient
	// of all clients sets the longest wait. But a cluster with a backlog must not get each call twice, and a slow client would
	// take seconds to learn of one by such steps. So an attempt also gets twice the last wait, for as long as that is news.
	waitSteps = 8
	// mostRoutes bounds the hinted routes that are kept beside the table.
	mostRoutes = 48
	// OutdatedReplies is how many calls make do with hints before the table is fetched. That takes a handshake,
	// so a busy client has it within a moment, and a multitude of slow ones ask over half a minute.
	OutdatedReplies = 100
	// SlowSilence is how long a node may only be busy. A probe costs it as much as a call, so there is none before that.
	SlowSilence = 150 * time.Millisecond
	// ProbeLife is for how long the reply to a probe shows that a node is back.
	ProbeLife = time.Second
	// newsLasts is how long a wait, or a node's wish for fewer calls, says anything of the next call.
	newsLasts = time.Second
)

// Sender is what one client knows of the nodes to which it sends datagrams. It names them by their places in the table.
// Times are on one monotonic clock, and are not negative. It has no sockets, and is not safe for concurrent use.
type Sender struct {
	index *Index
	nodes []contact
	// routes has the hints that the table lacks, the latest last.
	routes    []hinted
	usualWait time.Duration
	// lastWait has ended at waitedAt, with a reply, or without one from a node that sheds load.
	lastWait, waitedAt time.Duration
	// outdated says that hints can no longer make up for the table's age.
	outdated bool
	moved    bool
}

// contact is what a Sender knows of one node.
type contact struct {
	// run is that of the node's stamps, or zero before its first reply. Their clock is ahead of the client's by at least ahead.
	run   uint64
	ahead time.Duration

	heardAt, awayUntil time.Duration
	// owesSince, if it is after heardAt, is when the first unanswered attempt was sent.
	owesSince time.Duration
	// While it asks for fewer calls, one for it has last come up at triedAt, and one has last gone at sentAt.
	triedAt, sentAt time.Duration
	// from is the client's address, as the node has last seen it.
	from uint32
	shed uint8
}

// hinted is a datagram.Route.
type hinted struct {
	first, last uint16
	// node is anyMember if the hint is for a hot slot, and has been overtaken by a failure.
	node int16
	hot  bool
}

const anyMember = -1

// Index returns the table in use, or nil before the first.
func (s *Sender) Index() *Index { return s.index }

// SetIndex must come before any other method. What is known of nodes that both tables have is kept.
func (s *Sender) SetIndex(x *Index) {
	nodes := make([]contact, len(x.Nodes))
	for i, c := range s.nodes {
		for _, now := range x.named[datagram.NodeName(s.index.Nodes[i].Addr)] {
			nodes[now] = c
		}
	}
	*s = Sender{index: x, nodes: nodes, usualWait: s.usualWait, lastWait: s.lastWait, waitedAt: s.waitedAt, moved: s.moved}
}

// Prefetch asks for the memory that a call will need. It is for a program with thousands of Senders.
func (s *Sender) Prefetch() {
	prefetch.Slice(s.nodes)
	prefetch.Slice(s.routes)
}

// Outdated reports whether the client should fetch the table again. That is not urgent, since any node serves any key.
func (s *Sender) Outdated() bool { return s.outdated }

// Moved reports, once, that this process may be a copy of the one that got the last replies, as after a snapshot. It must
// then give its lanes a new name. A connection would have ended, but a datagram shows only another address or time.
func (s *Sender) Moved() bool {
	moved := s.moved
	s.moved = false
	return moved
}

// Away reports whether a node is thought not to serve.
func (s *Sender) Away(node int, now time.Duration) bool { return now < s.nodes[node].awayUntil }

// Pick returns the node for an attempt. Unless there is no other, that is not avoid, which may be -1.
// If the table is Sparse, it picks only among the slot's members and what hints have named.
func (s *Sender) Pick(slot uint16, avoid int, now time.Duration) int {
	other := func(node int) bool { return node != avoid }
	usable := func(node int) bool { return node != avoid && !s.Away(node, now) }
	route, members := s.routeOf(slot), s.index.Members(slot)
	// The whole zone may be silent, and the next repeat would be a long way off.
	elsewhere := func(node int) bool {
		zone := s.index.Nodes[node].Zone
		failsThere := func(member int) bool { return !usable(member) && s.index.Nodes[member].Zone == zone }
		return usable(node) && zone != s.index.Nodes[avoid].Zone && !slices.ContainsFunc(members, failsThere)
	}
	fits := usable
	if avoid >= 0 && slices.ContainsFunc(members, elsewhere) {
		fits = elsewhere
	}
	if route.node != anyMember && fits(int(route.node)) {
		return int(route.node)
	}
	// All of a hot slot's calls together would swamp its heir.
	if first := slices.IndexFunc(members, fits); first >= 0 && !route.hot {
		return members[first]
	}
	if node, ok := draw(members, fits); ok {
		return node
	}
	rest := s.index.all
	if s.index.Sparse() {
		rest = members
	}
	if node, ok := draw(rest, usable); ok {
		return node
	}
	if node, ok := draw(rest, other); ok {
		return node
	}
	return avoid
}

// draw returns one of the nodes that fit, at random.
func draw(nodes []int, fits func(node int) bool) (drawn int, ok bool) {
	seen := 0
	for _, node := range nodes {
		if !fits(node) {
			continue
		}
		if seen++; rand.N(seen) == 0 {
			drawn = node
		}
	}
	return drawn, seen > 0
}

// routeOf prefers the hint for a hot slot to that for the range around it.
func (s *Sender) routeOf(slot uint16) hinted {
	found := hinted{node: anyMember}
	for _, r := range s.routes {
		if r.first <= slot && slot <= r.last && !found.hot {
			found = r
		}
	}
	return found
}

// Stamp returns the one for a request. It is zero if the node has never answered. That then runs
// nothing, and gives its stamp.
func (s *Sender) Stamp(node int, now time.Duration) datagram.Stamp {
	if c := &s.nodes[node]; c.run != 0 {
		return datagram.Stamp{Run: c.run, Millis: uint64((now + c.ahead) / time.Millisecond)}
	}
	return datagram.Stamp{}
}

// Sheds reports whether a call is to be held back unsent, as if the node had refused it for overload.
//
// A client that holds back most calls hears little, and has piled some up. If the wish lapsed for want of news, it would send them all.
// So that lasts for as long as calls come up, and one goes in each newsLasts to find out.
func (s *Sender) Sheds(node int, now time.Duration) bool {
	c := &s.nodes[node]
	if now >= max(c.heardAt, c.triedAt)+newsLasts {
		c.shed = 0
	}
	if c.shed == 0 {
		return false
	}
	if c.triedAt = now; now < max(c.heardAt, c.sentAt)+newsLasts && rand.N(256) < int(c.shed) {
		return true
	}
	c.sentAt = now
	return false
}

func (c *contact) shedAt(now time.Duration) uint8 {
	if now >= c.heardAt+newsLasts {
		return 0
	}
	return c.shed
}

// Busy reports whether a node has lately asked for fewer calls. It has no time to forward another's.
func (s *Sender) Busy(node int, now time.Duration) bool { return s.nodes[node].shedAt(now) > 0 }

// Note returns that for an attempt which goes beside no other.
func (s *Sender) Note(node int, now time.Duration) datagram.Note {
	return datagram.Note{Shed: s.nodes[node].shedAt(now)}
}

// RepeatNote returns that for one which goes beside unanswered ones. The first of those went to a node, which may
// since have left the table, and has been awaited for so long.
func (s *Sender) RepeatNote(first int, awaited time.Duration) datagram.Note {
	if first < 0 || first >= len(s.nodes) {
		return datagram.Note{}
	}
	node := &s.index.Nodes[first]
	return datagram.Note{Awaited: awaited, Node: datagram.NodeName(node.Addr), Zone: datagram.ZoneName(node.Zone)}
}

// Wait returns how long to await an attempt before the next goes beside it, given how many of the call's have gone unanswered.
func (s *Sender) Wait(unanswered int, now time.Duration) time.Duration {
	wait := Doubled(max(leastWait, usualWaits*s.usualWait), unanswered, LongestPatience)
	if now < s.waitedAt+newsLasts {
		wait = max(wait, Doubled(s.lastWait, 1, LongestPatience))
	}
	return wait + rand.N(wait/4)
}

// Unanswered notes that the Wait for an attempt is over. A node that has answered since it was sent has only lost a packet.
func (s *Sender) Unanswered(node int, sentAt, now time.Duration) {
	c := &s.nodes[node]
	if c.heardAt >= sentAt {
		return
	}
	if !c.owes() {
		c.owesSince = sentAt
	}
	if c.shedAt(now) > 0 { // It is only busy, and would get the calls that others forward.
		s.waited(sentAt, now)
		return
	}
	if !s.Away(node, now) { // An overloaded node drops what has waited long, so the client may never see a long wait.
		s.nudgeUsualWait(now - sentAt)
	}
	s.setAway(node, now, foundAway)
}

func (c *contact) owes() bool { return c.owesSince > c.heardAt }

// Silent reports whether a node has owed a reply for SlowSilence, and sent none. It is then to be probed before it gets a call.
func (s *Sender) Silent(node int, now time.Duration) bool {
	c := &s.nodes[node]
	return c.owes() && now-c.owesSince >= SlowSilence
}

func (s *Sender) waited(sentAt, now time.Duration) {
	s.lastWait, s.waitedAt = now-sentAt, now
	s.nudgeUsualWait(s.lastWait)
}

func (s *Sender) nudgeUsualWait(wait time.Duration) {
	s.usualWait += (min(wait, max(2*s.usualWait, leastWait/usualWaits)) - s.usualWait) / waitSteps
}

func (s *Sender) setAway(node int, now, period time.Duration) {
	if !s.Away(node, now) { // The hot slots' shares were worked out with it.
		for i := range s.routes {
			if s.routes[i].hot {
				s.routes[i].node = anyMember
			}
		}
	}
	s.nodes[node].awayUntil = max(s.nodes[node].awayUntil, now+period)
}

// Heard takes a sealed reply to an attempt that was sent to a node, for a key of that slot.
func (s *Sender) Heard(node int, slot uint16, r *datagram.Reply, sentAt, now time.Duration) {
	c := &s.nodes[node]
	s.moved = s.moved || r.Status == datagram.Restamp || r.Hints.From != c.from
	c.from = r.Hints.From
	c.learnClock(r, sentAt, now)
	c.heardAt, c.awayUntil, c.shed = now, 0, r.Hints.Shed
	if r.Status == datagram.Answered {
		s.waited(sentAt, now)
	}
	for _, name := range r.Hints.Away {
		if name == 0 {
			break
		}
		for _, away := range s.index.named[name] {
			s.setAway(away, now, toldAway)
		}
	}
	if r.Hints.Roster != 0 && r.Hints.Roster != s.index.Roster {
		s.outdated = true
	}
	if r.Hints.Route.Node != 0 {
		s.learnRoute(slot, r.Hints.Route, now)
	}
}

// learnClock keeps what it knew if that fits: the node has read its clock between the two times, and a client that was paused learns little.
func (c *contact) learnClock(r *datagram.Reply, sentAt, now time.Duration) {
	clock := time.Duration(r.Stamp.Millis) * time.Millisecond
	if least, most := clock-now, clock+time.Millisecond-sentAt; c.run != r.Stamp.Run || c.ahead < least || c.ahead > most {
		c.run, c.ahead = r.Stamp.Run, least
	}
}

func (s *Sender) learnRoute(slot uint16, route datagram.Route, now time.Duration) {
	named := s.index.named[route.Node]
	if len(named) == 0 || int(route.Last) >= len(s.index.runOf) || route.First > route.Last {
		s.outdated = true
		return
	}
	node := named[0]
	if !s.nodes[node].owes() || s.Silent(node, now) { // Until then the client knows better.
		s.nodes[node].awayUntil = 0
	}
	s.routes = slices.DeleteFunc(s.routes, func(r hinted) bool {
		if r.hot { // A range says nothing of the other slots within it that are hot.
			return r.first == slot
		}
		return !route.Hot && r.first <= route.Last && route.First <= r.last
	})
	if !route.Hot && s.index.runOf[route.First] == s.index.runOf[route.Last] && s.index.Members(route.First)[0] == node {
		return
	}
	if len(s.routes) == mostRoutes {
		s.outdated = s.outdated || !s.routes[0].hot
		s.routes = slices.Delete(s.routes, 0, 1)
	}
	s.routes = append(s.routes, hinted{first: route.First, last: route.Last, node: int16(node), hot: route.Hot})
}
