package hub

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/engine/link/liveness"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/release"
)

// This file is for peers of release 5. All else needs only channel 0.
//
// Such a node may have *spread* its slots over four engines, each with its own heartbeats, frame numbers and tunnels on its
// own channel of the connection. It says so in a notice, and all its peers follow. So until the upgrade is finished a hub
// has four sets of links, and at that notice gives each a quarter of its shards. At the finish it *folds* them
// into one again, and says so too. A message may come on any channel, so a direct link loses nothing by either change.

const (
	// OldChannels is how many carry frames between spread nodes. A node needs as many shards until its upgrade is finished.
	OldChannels = 4
	// Channels is how many a connection must keep apart.
	Channels      = OldChannels + 1
	noticeChannel = OldChannels
)

// stage is how far a node has come. A notice is that one byte.
type stage byte

const (
	gathered stage = iota
	// A node of release 5 is draining while it lets its requests end. It spreads once it and its peers have drained.
	draining
	drained
	spread
	folded
)

var (
	errNotice       = errors.New("malformed notice")
	errTooFewShards = errors.New("too few shards for a peer of release 5")
)

// channel is one set of links.
type channel struct {
	*link.Set
	number int
	peers  quorum.Directory
	ends   dense.Map[farEnd]
	// shards are those that send on it, and take its word on their peers.
	shards Mask
}

// farEnd is what the hub knows of a peer on one channel.
type farEnd struct {
	// serial names the link, or is zero if there is none. A direct link has the same on all channels.
	serial, incarnation uint64
	// sharing are the shards that share a slot with the peer.
	sharing Mask
}

func (c *channel) of(p *quorum.Peer) *farEnd { return c.ends.At(p.Index) }

type channels struct {
	all   []*channel
	stage stage
	// connected are the peers with a connection, and untold those that are due a notice.
	connected map[quorum.NodeID]bool
	untold    []quorum.NodeID
	// hasFolded are those that have said so on this connection. A later frame on another channel than 0 has been overtaken.
	hasFolded map[quorum.NodeID]bool
	// parting are the last frames from before the notices.
	parting []Frame
}

func (h *Hub) openChannels(random *rand.Rand) {
	count := min(OldChannels, h.cfg.Layout.Shards)
	if h.cfg.Version >= release.V6 {
		count, h.stage = 1, folded
	}
	for number := range count {
		c := &channel{number: number}
		self := c.peers.Peer(h.cfg.ID)
		self.Incarnation = h.cfg.Incarnation
		c.Set = link.New(self, h.cfg.Run, &c.peers, &h.clock, h.cfg.Limits, random)
		h.all = append(h.all, c)
	}
	h.all[0].shards, h.all[0].Health.TellsLate = h.cfg.Layout.All(), h.stage == folded
	h.all[0].Liveness.Probes = h.stage == folded
	h.connected, h.hasFolded, h.decoder = map[quorum.NodeID]bool{}, map[quorum.NodeID]bool{}, msg.NewDecoder()
}

func (h *Hub) inUse() []*channel {
	if h.stage == spread {
		return h.all
	}
	return h.all[:1]
}

// SetVersion tells the hub that every node understands a version.
func (h *Hub) SetVersion(version release.Version) {
	if version >= release.V6 {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.reach(folded)
	}
}

func (h *Hub) greet(id quorum.NodeID) {
	delete(h.hasFolded, id)
	if h.connected[id] = true; h.stage == drained || h.stage == spread { // Only nodes that know of the finish link after it.
		h.untold = append(h.untold, id)
	}
}

// takeNotices returns those that are due. They must leave ahead of the frames that follow from them.
func (h *Hub) takeNotices(frames []Frame) []Frame {
	frames, h.parting = append(frames, h.parting...), nil
	for _, id := range h.untold {
		frames = append(frames, Frame{id, noticeChannel, []byte{byte(h.stage)}})
	}
	h.untold = nil
	return frames
}

func (h *Hub) onNotice(from quorum.NodeID, data []byte) error {
	if len(data) != 1 || stage(data[0]) == gathered || stage(data[0]) > folded {
		return errNotice
	}
	if stage(data[0]) != folded && h.stage != folded && len(h.all) < OldChannels {
		return errTooFewShards
	}
	if stage(data[0]) == folded {
		h.hasFolded[from] = true
	}
	h.reach(max(stage(data[0]), drained)) // No slot moves here, so there is nothing to wait for.
	return nil
}

func (h *Hub) reach(next stage) {
	if next <= h.stage {
		return
	}
	h.part()
	h.stage, h.untold = next, slices.Sorted(maps.Keys(h.connected))
	h.all[0].Health.TellsLate, h.all[0].Liveness.Probes = next == folded, next == folded
	inUse := h.inUse()
	for _, c := range inUse[1:] {
		c.Inherit(h.all[0].Set)
	}
	for _, p := range h.ports {
		h.attach(p, inUse[p.shard%len(inUse)])
	}
}

// part packs what the channels have gathered, so that nothing which follows on another can overtake it.
func (h *Hub) part() {
	for _, c := range h.inUse() {
		c.Flush(false)
		for _, f := range c.Frames {
			h.parting = append(h.parting, Frame{f.To, c.number, slices.Clone(f.Data)})
		}
		c.Frames = nil
	}
}

// attach gives a shard to another channel, and tells it where that one's links differ.
func (h *Hub) attach(p *Port, to *channel) {
	from, shard := p.shared.channel, Mask(1)<<p.shard
	if from == to {
		return
	}
	p.shared.channel, from.shards, to.shards = to, from.shards&^shard, to.shards|shard
	ids := slices.Concat(from.peers.IDs(), to.peers.IDs())
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if id == h.cfg.ID {
			continue
		}
		was, is := from.Peer(id), to.Peer(id)
		if from.of(was).sharing&shard != 0 {
			to.share(is, p.shard, true)
			from.share(was, p.shard, false)
		}
		h.tell(shard, Input{Kind: flagsOnly, from: id, flags: to.Health.Said(is)})
		for _, event := range differences(was, is, from.of(was).serial, to.of(is).serial) {
			h.tellLink(shard, id, event, to.of(is))
		}
	}
}

// differences returns the events that lead from one channel's picture of a peer to another's.
func differences(was, is *quorum.Peer, wasLink, isLink uint64) (events []liveness.EventKind) {
	alive, suspect := was.Alive, was.Suspect
	if wasLink != isLink && wasLink != 0 {
		events, alive, suspect = append(events, liveness.Broken), false, false
	}
	if wasLink != isLink && isLink != 0 {
		events = append(events, liveness.Connected)
	}
	switch {
	case alive && !is.Alive:
		return append(events, liveness.Silenced)
	case !alive && is.Alive:
		events = append(events, liveness.Regained)
	}
	switch {
	case suspect && !is.Suspect:
		events = append(events, liveness.Cleared)
	case !suspect && is.Suspect:
		events = append(events, liveness.Suspected)
	}
	return events
}

// reached returns the shards that know a peer by the link on which it is known to a channel.
func (h *Hub) reached(c *channel, p *quorum.Peer) Mask {
	shards := c.shards
	for _, other := range h.inUse() {
		if other != c && other.of(other.Peer(p.ID)).serial == c.of(p).serial {
			shards |= other.shards
		}
	}
	return shards
}

// forSending returns the channel on which to answer what has come on another, and its entry for the peer.
func (h *Hub) forSending(c *channel, p *quorum.Peer) (*channel, *quorum.Peer) {
	if c.shards == 0 {
		return h.all[0], h.all[0].Peer(p.ID)
	}
	return c, p
}

// inOneSeries reports whether batches on two channels may be of one series, whatever their numbers. An engine of release 5 has only one.
func (h *Hub) inOneSeries(a, b *channel) bool { return a == b && h.stage != folded }
