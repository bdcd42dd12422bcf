package engine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

type phase byte

const (
	// probing asks whether a prepare would succeed, and changes nothing.
	probing phase = iota
	preparing
	// surveying confirms the promises with the runs that gave them.
	surveying
	// merging finds the latest state of each register on which they differ.
	merging
)

// overrideLeap keeps the epochs after a recovery clear of any that lost members used.
const overrideLeap = 1 << 16

// campaign is an attempt to become a slot's owner.
type campaign struct {
	phase phase
	epoch uint32
	// electors are the nodes asked; from the survey on, those that have promised.
	electors []elector
	// header is the one with the highest ballot among the answers.
	header       header
	headerData   []byte
	headerBallot table.Ballot
	// unanimous says that the quorum is every member, not a trusted majority.
	unanimous bool
	merge
}

type elector struct {
	peer             *peer
	answered, agrees bool
	grant, floor     table.Ballot
	listing          listing
}

func (c *campaign) elector(p *peer) *elector {
	if i := slices.IndexFunc(c.electors, func(e elector) bool { return e.peer == p }); i >= 0 {
		return &c.electors[i]
	}
	return nil
}

func (c *campaign) allAnswered() bool {
	return !slices.ContainsFunc(c.electors, func(e elector) bool { return !e.answered })
}

// standing is an acceptor's answer to a probe or a prepare.
type standing struct {
	agrees  bool
	promise uint32
	// owner is the owner that the acceptor hears, if any.
	owner                      NodeID
	grant, floor, headerBallot table.Ballot
	header                     []byte
}

func (n *Node) appendStanding(dst []byte, s *slot, agrees bool) []byte {
	if s == nil {
		s = &slot{}
	}
	var owner NodeID
	if s.owner != nil {
		owner = s.owner.id
	}
	dst = binary.AppendUvarint(wire.AppendBool(dst, agrees), uint64(s.promise))
	dst = s.floor.Append(n.grantOf(s).Append(binary.LittleEndian.AppendUint64(dst, uint64(owner))))
	if !s.held() {
		return wire.AppendBytes(s.droppedAt.Append(dst), s.pointer)
	}
	record := s.registers.Get(headerKey)
	return wire.AppendBytes(s.effective(record).Append(dst), record.Head())
}

func readStanding(r *wire.Reader) standing {
	return standing{r.Bool(), r.Uint32(), NodeID(r.Uint64()), table.ReadBallot(r), table.ReadBallot(r), table.ReadBallot(r), r.Bytes()}
}

func (n *Node) onProbe(e envelope) {
	s := n.slots[e.slot]
	n.send(e.from, n.appendStanding(n.begin(msgVerdict, e.slot, 0), s, s == nil || s.owner == nil || s.owner == e.from))
	if s != nil && s.lead.admits() && e.from != n.self {
		n.announce(s, e.from)
		n.dismiss(s, e.from)
	}
}

// onPrepare promises a strictly higher epoch, unless a working owner is heard.
func (n *Node) onPrepare(e envelope, r *wire.Reader) {
	resigned := r.Uint32()
	if r.Err() != nil {
		return
	}
	s := n.slot(e.slot)
	agrees := e.epoch > s.promise && (s.owner == nil || s.owner == e.from || s.promise == resigned)
	if agrees {
		n.follow(s, e.from, e.epoch)
	}
	n.sendOnceStored(e.from, n.appendStanding(n.begin(msgPromise, s.id, e.epoch), s, agrees))
}

func (n *Node) newCampaign(s *slot) *campaign {
	n.setCampaign(s, &campaign{electors: make([]elector, 0, len(s.header.members))})
	return s.campaign
}

// restart forgets a phase's answers, and goes back to the header held here.
func (n *Node) restart(s *slot, c *campaign, next phase) {
	record := s.registers.Get(headerKey)
	c.phase, c.electors = next, c.electors[:0]
	c.header, c.headerData, c.headerBallot = s.header, bytes.Clone(record.Head()), s.effective(record)
	n.campaignAt(s, n.awake+n.slowed(giveUpAfter))
}

func (n *Node) probe(s *slot) {
	c := n.newCampaign(s)
	n.restart(s, c, probing)
	n.askMembers(s, c, &c.header)
	if s.vacancy.tries > 0 {
		for _, id := range n.placement(s.id) {
			n.ask(s, c, n.peer(id))
		}
	}
	if len(c.electors) == 0 { // A former member does not ask itself.
		n.failCampaign(s)
	}
}

// prepare asks for promises, first of the members that the probe has found.
func (n *Node) prepare(s *slot, c *campaign) {
	v, probed := &s.vacancy, c.header
	c.epoch = max(s.promise, v.highestPromise) + 1
	if v.override {
		c.epoch += overrideLeap
	}
	n.restart(s, c, preparing)
	n.follow(s, n.self, c.epoch)
	c.electors = append(c.electors, elector{peer: n.self})
	n.sendOnceStored(n.self, n.appendStanding(n.begin(msgPromise, s.id, c.epoch), s, true))
	n.askMembers(s, c, &c.header)
	n.askMembers(s, c, &probed)
	v.resigned = 0
}

func (n *Node) askMembers(s *slot, c *campaign, h *header) {
	for _, m := range h.members {
		if m.roles != 0 || m.peer == n.self {
			n.ask(s, c, m.peer)
		}
	}
}

func (n *Node) ask(s *slot, c *campaign, p *peer) {
	if !p.neighbour {
		n.need(p)
	}
	if !p.alive || c.elector(p) != nil {
		return
	}
	c.electors = append(c.electors, elector{peer: p})
	if c.phase == probing {
		n.send(p, n.begin(msgProbe, s.id, 0))
	} else {
		n.send(p, binary.AppendUvarint(n.begin(msgPrepare, s.id, c.epoch), uint64(s.vacancy.resigned)))
	}
}

// awaited returns the campaign and elector that an answer is for, if it is due.
func (n *Node) awaited(e envelope, during phase, r *wire.Reader) (*slot, *elector) {
	s := n.slots[e.slot]
	if r.Err() != nil || s == nil || s.campaign == nil || s.campaign.phase != during || s.campaign.epoch != e.epoch {
		return nil, nil
	}
	if el := s.campaign.elector(e.from); el != nil && !el.answered {
		return s, el
	}
	return nil, nil
}

func (n *Node) onStanding(e envelope, during phase, r *wire.Reader) {
	answer := readStanding(r)
	s, el := n.awaited(e, during, r)
	if el == nil {
		if during == probing && r.Err() == nil {
			n.checkOwner(e, answer.owner)
		}
		return
	}
	c := s.campaign
	el.answered, el.agrees, el.grant, el.floor = true, answer.agrees, answer.grant, answer.floor
	s.vacancy.highestPromise = max(s.vacancy.highestPromise, answer.promise)
	if len(answer.header) > 0 && c.headerBallot.Less(answer.headerBallot) {
		if c.headerBallot = answer.headerBallot; !bytes.Equal(answer.header, c.headerData) {
			h, err := n.parseHeader(answer.header)
			if err != nil {
				r.Fail()
				return
			}
			c.header, c.headerData = h, bytes.Clone(answer.header)
			n.askMembers(s, c, &c.header)
		}
	}
	if during == probing && answer.owner != 0 {
		n.ask(s, c, n.peer(answer.owner))
	}
	n.tally(s, c)
}

// tally moves on if the answers make a quorum, and gives up if they cannot.
func (n *Node) tally(s *slot, c *campaign) {
	h := &c.header
	agreeing := func(test func(*member, *elector) bool) func(int) bool {
		return func(i int) bool {
			el := c.elector(h.members[i].peer)
			return el != nil && el.agrees && test(&h.members[i], el)
		}
	}
	trusted := h.majority(agreeing(func(m *member, el *elector) bool { return m.trusts(el.grant) }))
	everyone := h.everyone(agreeing(func(*member, *elector) bool { return true }))
	holders := h.majority(agreeing(func(_ *member, el *elector) bool { return el.floor.Epoch != 0 }))
	own := c.elector(n.self)
	switch {
	case (trusted || everyone && (holders || s.vacancy.override)) && h.votes(n.self) && own != nil && own.agrees:
		if c.unanimous = !trusted; c.phase == probing {
			n.prepare(s, c)
		} else {
			n.survey(s, c)
		}
	case c.allAnswered():
		opposed := slices.ContainsFunc(c.electors, func(el elector) bool { return !el.agrees })
		s.vacancy.stuck, s.vacancy.short = !opposed, everyone && !holders
		n.failCampaign(s)
	}
}

// loseElector acts on a peer that has gone. Its answers go with it, since they
// count only from the run that gave them.
func (n *Node) loseElector(s *slot, p *peer) {
	c := s.campaign
	switch el := c.elector(p); {
	case el == nil:
	case c.phase >= surveying:
		n.failCampaign(s)
	default:
		*el = elector{peer: p, answered: true}
		n.tally(s, c)
	}
}

// abandon ends any campaign, and frees those who have promised to it.
func (n *Node) abandon(s *slot) {
	c := s.campaign
	if c == nil {
		return
	}
	n.setCampaign(s, nil)
	if c.phase == probing {
		return
	}
	for _, el := range c.electors {
		if el.peer != n.self && c.header.index(el.peer) < 0 {
			n.sendResign(el.peer, s, c.epoch, 0)
		}
	}
	for _, m := range c.header.members {
		if m.peer != n.self {
			n.sendResign(m.peer, s, c.epoch, 0)
		}
	}
}

// refoundedHeader returns the header that a takeover by all members must write:
// one that names afresh each member that is not trusted. After an override it
// also leaves out the lost.
func (n *Node) refoundedHeader(s *slot, c *campaign) (h header, changed bool) {
	override := s.vacancy.override
	s.vacancy.override, s.vacancy.short = false, false
	if !c.unanimous {
		return h, false
	}
	h = s.header.clone()
	if override {
		h.members = slices.DeleteFunc(h.members, func(m member) bool { return m.peer.lost || m.roles == 0 })
	}
	for i := range h.members {
		m := &h.members[i]
		if el := c.elector(m.peer); el != nil && !m.trusts(el.grant) {
			m.incarnation, m.named = m.peer.incarnation, table.Ballot{}
		}
		if override {
			m.roles = inBoth
		}
	}
	return h, true
}
