package dating

import (
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file asks about the timed states of formats before 6, each by its key. So does outage.go.
// See journal/expiry.md for when they can go.

// mayLearnOld reports whether a state has yet to be asked about, while some member has been running since before it.
func (d *Dater) mayLearnOld(s *paxos.Slot, r table.Record) bool {
	return d.standing(s).look.underWay && !r.When().Exact && s.Recall().Dates(r.FirstBallot())
}

// askAboutOld adds one state to the look that is under way.
func (d *Dater) askAboutOld(s *paxos.Slot, r table.Record) {
	peers, _, _ := d.reachable(s)
	l := &d.standing(s).look
	d.states, l.unanswered = d.ageOf(r).Append(d.states[:0]), l.unanswered+len(peers)
	d.send(peers, s, l.number)
}

// send asks about d.states.
func (d *Dater) send(peers []*quorum.Peer, s *paxos.Slot, number uint32) {
	for _, p := range peers {
		d.links.Send(p, s.ID(), number, &msg.Ages{States: d.states})
	}
}

// list puts the slot's next ages that are in question in d.states, and returns where to go on.
func (d *Dater) list(s *paxos.Slot, from table.Position, left *budget) table.Position {
	d.states = d.states[:0]
	next := s.Registers().Walk(from, table.End, func(r table.Record) bool {
		if s.AgeInQuestion(r) {
			d.states = d.ageOf(r).Append(d.states)
		}
		left.records--
		return left.records > 0 && len(d.states) < left.bytes
	})
	left.bytes -= len(d.states)
	return next
}

func (d *Dater) ageOf(r table.Record) msg.StateAge {
	return msg.StateAge{Key: r.Key(), FirstBallot: r.FirstBallot(), Age: r.Age(d.node.Date.Stored)}
}

// onOldAges learns from an answer, and answers a question with the ages that are better known here.
func (d *Dater) onOldAges(in *frame.Inbound, e msg.Envelope, m *msg.Ages) error {
	d.states = d.states[:0]
	s := d.node.Slot(e.Slot)
	for r := wire.NewReader(m.States); s != nil && r.Len() > 0; {
		theirs := msg.ReadStateAge(&r)
		if r.Err() != nil {
			return r.Err()
		}
		held := s.Registers().Get(theirs.Key)
		if !s.OldTimed(held) || held.FirstBallot() != theirs.FirstBallot {
			continue
		}
		if ours := d.ageOf(held); !m.Answer && (ours.Age.Exact || ours.Age.Duration > theirs.Age.Duration) {
			d.states = ours.Append(d.states)
		}
		if m.Answer || theirs.Age.Exact { // One who is sure asks only in order to tell.
			s.Backdate(held, theirs.Age)
		}
		if theirs.Age.Exact && !held.When().Exact {
			d.askAgainLater(s)
		}
	}
	if !m.Answer {
		d.links.Send(in.From, e.Slot, e.Epoch, &msg.Ages{Answer: true, States: d.states, Recall: recall(s)})
	} else if s != nil {
		d.hear(s, m)
		d.countAnswer(in, e, s)
	}
	return nil
}
