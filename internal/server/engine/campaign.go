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
	// basis is that of the latest quorum: the probe's, and then the promises'.
	basis basis
	// salvagers are the new members, if that is bySalvage.
	salvagers []Voter
	merge
}

type elector struct {
	peer                      *peer
	answered, agrees, witness bool
	grant                     table.Ballot
	listing                   listing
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
	agrees, witness bool
	promise         uint32
	// owner is the owner that the acceptor hears, if any.
	owner               NodeID
	grant, headerBallot table.Ballot
	header              []byte
}

func (n *Node) appendStanding(dst []byte, s *slot, agrees bool) []byte {
	if s == nil {
		s = &slot{}
	}
	var owner NodeID
	if s.owner != nil {
		owner = s.owner.id
	}
	dst = binary.AppendUvarint(wire.AppendBool(wire.AppendBool(dst, agrees), s.witness()), uint64(s.promise))
	dst = n.grantOf(s).Append(binary.LittleEndian.AppendUint64(dst, uint64(owner)))
	ballot, data := s.newestHeader()
	return wire.AppendBytes(ballot.Append(dst), data)
}

// newestHeader returns the header held, or else the one that came with the drop.
func (s *slot) newestHeader() (table.Ballot, []byte) {
	if !s.held() {
		return s.droppedAt, s.pointer
	}
	record := s.registers.Get(headerKey)
	return s.effective(record), record.Head()
}

func readStanding(r *wire.Reader) standing {
	return standing{r.Bool(), r.Bool(), r.Uint32(), NodeID(r.Uint64()), table.ReadBallot(r), table.ReadBallot(r), r.Bytes()}
}

func (n *Node) onProbe(e envelope) {
	s := n.slots[e.slot]
	agrees := s == nil || s.owner == nil || s.owner == e.from
	n.send(e.from, n.appendStanding(n.begin(msgVerdict, e.slot, 0), s, agrees))
	if !agrees && s.owner != n.self {
		// An owner resigns only to its members. Any other node would oppose for good; see checkOwner.
		n.send(s.owner, n.begin(msgProbe, s.id, 0))
	}
	if s != nil && s.lead.admits() && e.from != n.self {
		n.announce(s, e.from)
		n.dismiss(s, e.from)
	}
}

// onPrepare promises a strictly higher epoch, unless a working owner is heard.
func (n *Node) onPrepare(e envelope, r *wire.Reader) {
	resigned, salvage := r.Uint32(), r.Bool()
	if r.Err() != nil {
		return
	}
	s := n.slot(e.slot)
	agrees := e.epoch > s.promise && (s.owner == nil || s.owner == e.from || s.promise == resigned)
	if agrees {
		n.promise(s, e.from, e.epoch, salvage)
	}
	n.sendOnceStored(e.from, n.appendStanding(n.begin(msgPromise, s.id, e.epoch), s, agrees))
}

// promise follows a candidate. A salvage changes the members without a joint phase, so
// each who promises to it stops being a witness: no earlier header can then find a quorum.
func (n *Node) promise(s *slot, candidate *peer, epoch uint32, salvage bool) {
	if salvage {
		s.grant = table.Ballot{}
	}
	n.follow(s, candidate, epoch) // The epoch is higher, so this stores the stance.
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
	n.askPermitted(s, c)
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
	c.epoch = max(s.promise, v.highestPromise) + 1 + n.leap(c.basis)
	n.restart(s, c, preparing)
	n.promise(s, n.self, c.epoch, c.basis == bySalvage)
	c.electors = append(c.electors, elector{peer: n.self})
	n.sendOnceStored(n.self, n.appendStanding(n.begin(msgPromise, s.id, c.epoch), s, true))
	n.askMembers(s, c, &c.header)
	n.askMembers(s, c, &probed)
	n.askPermitted(s, c)
	v.resigned = 0
}

func (n *Node) askMembers(s *slot, c *campaign, h *header) {
	for _, m := range h.members {
		if m.roles != 0 || m.peer == n.self {
			n.ask(s, c, m.peer)
		}
	}
}

func (n *Node) askPermitted(s *slot, c *campaign) {
	if permit := s.vacancy.permit; permit != nil {
		for _, v := range permit.Quorum {
			n.ask(s, c, n.peer(v.ID))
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
		m := binary.AppendUvarint(n.begin(msgPrepare, s.id, c.epoch), uint64(s.vacancy.resigned))
		n.send(p, wire.AppendBool(m, c.basis == bySalvage))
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
	el.answered, el.agrees, el.witness, el.grant = true, answer.agrees, answer.witness, answer.grant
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
	switch found := n.quorum(s, c); {
	case found != noQuorum && c.phase == probing:
		c.basis = found
		n.prepare(s, c)
	case found != noQuorum && found <= max(c.basis, byAll): // A weaker one needs a prepare of its own kind.
		c.basis = found
		if found == bySalvage {
			c.salvagers = s.vacancy.permit.Quorum
		}
		n.survey(s, c)
	case c.allAnswered():
		s.vacancy.stuck = c.unopposed()
		s.vacancy.accounted = c.unopposed() && c.accounted()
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
