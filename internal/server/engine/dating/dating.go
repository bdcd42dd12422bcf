// Package dating finds out how old a node's leases and expiries are, where it cannot
// tell by itself: after a reboot, or when their states were slow to arrive. It asks the
// other members. Any of them may answer at any time, since an age is a lower bound.
//
// It also knows when all have answered. Only then may an expiry go by the time of day.
// If their answers show that all were down together, the slot's header keeps that; see outage.go.
package dating

import (
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/reach"
	"github.com/regrid/regrid/internal/server/engine/persist"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// askAgainAfter keeps questions from filling a link whose answers are slow.
const askAgainAfter = time.Second

// Dater looks through one slot after another, a page at each tick. It repeats no question unasked:
// an answer is lost only with its link, and the peer's return starts another look.
type Dater struct {
	node   *paxos.Node
	outbox *frame.Outbox
	jams   *reach.Jams
	disk   *persist.Disk
	limits *limit.Limits

	slots  dense.Map[standing]
	queue  fifo.Queue[*paxos.Slot]
	ahead  cursor
	states []byte
}

// standing is a slot's.
type standing struct {
	// doubtful says that some member may know more about an age than is known here.
	doubtful bool
	// due says that a new look is wanted, and queued that the slot is in the queue.
	due, queued bool
	// restsUntil, by the clock of dates, holds the next look back.
	restsUntil time.Duration
	look       look
}

// look is one pass through a slot.
type look struct {
	// number goes with each question in place of an epoch, and comes back with its answer.
	number   uint32
	underWay bool
	position table.Position
	// unanswered counts a question for each page and other member, whether it could be sent or not.
	unanswered int
	// members is the fingerprint of the header's members when the look began.
	members quorum.NodeID
	// loaded is the highest msg.Recall.Loaded of the answers.
	loaded table.Ballot
}

// budget is what is left of a page.
type budget struct{ records, bytes int }

func (b *budget) spent() bool { return b.records <= 0 || b.bytes <= 0 }

// New returns a dater with no doubts.
func New(node *paxos.Node, outbox *frame.Outbox, jams *reach.Jams, disk *persist.Disk, limits *limit.Limits) *Dater {
	return &Dater{node: node, outbox: outbox, jams: jams, disk: disk, limits: limits}
}

func (d *Dater) standing(s *paxos.Slot) *standing { return d.slots.At(int(s.ID())) }

// Doubtful reports whether another member might yet tell the age of one of the slot's states.
func (d *Dater) Doubtful(s *paxos.Slot) bool { return d.standing(s).doubtful }

// Doubt has a slot looked through.
func (d *Dater) Doubt(s *paxos.Slot) {
	st := d.standing(s)
	if !st.queued {
		d.queue.Push(s)
	}
	st.doubtful, st.due, st.queued = true, true, true
}

// PeerRegained asks again wherever the peer may know more.
func (d *Dater) PeerRegained(p *quorum.Peer) {
	d.ahead = cursor{}
	for _, s := range d.node.Known() {
		if d.Doubtful(s) && s.Header().Has(p) {
			d.Doubt(s)
		}
	}
}

// HeaderChanged asks again if the slot may be waiting for a node that is no longer a member.
func (d *Dater) HeaderChanged(s *paxos.Slot) {
	if st := d.standing(s); st.doubtful && st.look.members != fingerprint(s.Header()) {
		d.Doubt(s)
	}
}

func fingerprint(h *quorum.Header) (sum quorum.NodeID) {
	for _, m := range h.Members {
		sum += m.Peer.ID
	}
	return sum
}

// Elected asks about a slot out of turn, so that the answers are in when it is first served.
// A write fixes the time that its register has left, by the age that is known then.
func (d *Dater) Elected(s *paxos.Slot) {
	if left := d.page(); !d.ask(s, left) {
		d.askFree(s, 0, left)
	}
}

// MayLearn reports whether a state has yet to be asked about, while some member has been running since before it.
func (d *Dater) MayLearn(s *paxos.Slot, r table.Record) bool {
	return d.standing(s).look.underWay && r.Timed() && !r.When().Exact && s.Recall().Dates(r.FirstBallot())
}

// AskAbout adds one state to the look that is under way, out of turn.
func (d *Dater) AskAbout(s *paxos.Slot, r table.Record) {
	peers, _, _ := d.reachable(s)
	l := &d.standing(s).look
	d.states, l.unanswered = d.ageOf(r).Append(d.states[:0]), l.unanswered+len(peers)
	d.send(peers, s, l.number)
}

// send asks about d.states.
func (d *Dater) send(peers []*quorum.Peer, s *paxos.Slot, number uint32) {
	for _, p := range peers {
		d.outbox.Send(p, s.ID(), number, &msg.Ages{States: d.states})
	}
}

func (d *Dater) page() *budget { return &budget{d.limits.PageRecords, d.limits.PageBytes} }

// Busy reports whether Tick has work.
func (d *Dater) Busy() bool { return d.queue.Len() > 0 }

// Tick asks about one page of records.
func (d *Dater) Tick() {
	for left := d.page(); !left.spent() && d.Busy(); left.records-- {
		s := *d.queue.Nth(0)
		if !d.ask(s, left) {
			d.askAhead(left)
			return
		}
		d.queue.Pop()
		d.ahead.followPop()
		st := d.standing(s)
		if st.queued = st.due; st.queued {
			d.queue.Push(s)
		}
	}
}

func (d *Dater) wantsAsking(s *paxos.Slot) bool {
	st := d.standing(s)
	return st.look.underWay || st.due && d.node.Date.Stored >= st.restsUntil
}

// ask goes on with a slot's look, or begins one that is due, and reports whether it has ended.
func (d *Dater) ask(s *paxos.Slot, left *budget) (ended bool) {
	st := d.standing(s)
	if !d.wantsAsking(s) {
		return true
	}
	peers, others, jammed := d.reachable(s)
	if jammed || d.disk.Backlogged() {
		return false
	}
	if !st.look.underWay {
		st.due, st.look = false, look{number: st.look.number + 1, underWay: true, members: fingerprint(s.Header())}
		s.ClearUndated()
	}
	if len(peers) == 0 {
		st.look.position, st.look.unanswered = table.End, st.look.unanswered+others
	} else if st.look.position = d.list(s, st.look.position, left); len(d.states) > 0 || st.look.position == table.End && d.mayShowOutage(s) {
		st.look.unanswered += others
		d.send(peers, s, st.look.number)
	}
	st.look.underWay = st.look.position != table.End
	d.conclude(s)
	return !st.look.underWay
}

func (d *Dater) conclude(s *paxos.Slot) {
	st := d.standing(s)
	if st.doubtful = st.due || st.look.underWay || st.look.unanswered > 0; !st.doubtful {
		d.StoreOutage(s)
	}
}

// reachable returns the other members that can be asked, how many there are in all, and
// whether the asking should wait.
func (d *Dater) reachable(s *paxos.Slot) (peers []*quorum.Peer, others int, jammed bool) {
	for _, m := range s.Header().Members {
		if m.Peer == d.outbox.Self() || m.Peer.Decommissioned {
			continue
		}
		others++
		if m.Peer.Alive {
			peers, jammed = append(peers, m.Peer), jammed || d.jams.Jammed(m.Peer)
		}
	}
	return peers, others, jammed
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

// OnAges learns from an answer, and answers a question with the ages that are better known here.
func (d *Dater) OnAges(in *frame.Inbound, e msg.Envelope, m *msg.Ages) error {
	d.states = d.states[:0]
	s := d.node.Slot(e.Slot)
	for r := wire.NewReader(m.States); s != nil && r.Len() > 0; {
		theirs := msg.ReadStateAge(&r)
		if r.Err() != nil {
			return r.Err()
		}
		held := s.Registers().Get(theirs.Key)
		if !held.Timed() || held.FirstBallot() != theirs.FirstBallot {
			continue
		}
		if ours := d.ageOf(held); !m.Answer && (ours.Age.Exact || ours.Age.Duration > theirs.Age.Duration) {
			d.states = ours.Append(d.states)
		}
		if m.Answer || theirs.Age.Exact { // One who is sure asks only in order to tell.
			s.Backdate(held, theirs.Age)
		}
		if theirs.Age.Exact && !held.When().Exact { // The member knows, but its word was slow to come.
			d.Doubt(s)
			d.standing(s).restsUntil = d.node.Date.Stored + askAgainAfter
		}
	}
	if !m.Answer {
		d.outbox.Send(in.From, e.Slot, e.Epoch, &msg.Ages{Answer: true, States: d.states, Recall: recall(s)})
	} else if s != nil {
		d.hear(s, m)
		if st := d.standing(s); e.Epoch == st.look.number && !in.Late {
			st.look.unanswered--
			d.conclude(s)
		}
	}
	return nil
}

// OnAskAgain starts another look, since a member could not answer this one.
func (d *Dater) OnAskAgain(e msg.Envelope) {
	if s := d.node.Slot(e.Slot); s.Held() && e.Epoch == d.standing(s).look.number {
		d.Doubt(s)
	}
}
