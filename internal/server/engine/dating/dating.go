// Package dating finds out how old a node's leases and expiries are, where it cannot tell by itself: after a reboot, or when
// their states were slow to arrive. It asks the other members, with one question for a slot however many keys that has.
// Any of them may answer at any time, since an age is a lower bound.
//
// It also knows when all have answered. Only then may an expiry go by the time of day.
// The states of formats before 6 are asked about one by one; see old.go.
package dating

import (
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/persist"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

const (
	// askAgainAfter keeps questions from filling a link whose answers are slow.
	askAgainAfter = time.Second
	// questionCost is how many of a page's records a question about a slot counts as, beside one for each tenure.
	questionCost = 16
)

// Dater looks through one slot after another, a page at each tick. It repeats no question unasked:
// an answer is lost only with its link, and the peer's return starts another look.
type Dater struct {
	node   *paxos.Node
	links  *hub.Port
	disk   *persist.Disk
	clock  *timing.Clock
	limits *limit.Limits

	slots  dense.Map[standing]
	queue  fifo.Queue[*paxos.Slot]
	ahead  cursor
	states []byte
	wall   wallWatch
	// doubts counts the flags doubtful and settling that are set, so that a request seldom looks its slot up.
	doubts int
}

// standing is a slot's.
type standing struct {
	// doubtful says that some member may know more about an age than is known here.
	doubtful bool
	// due says that a new look is wanted, and queued that the slot is in the queue.
	due, queued bool
	// settling says that the slot awaits the time of day. By any date after answeredAt, the vote has counted the clocks of those who answered.
	settling   bool
	answeredAt time.Duration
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
	// books counts the members that have sent theirs.
	books int
	// members is the fingerprint of the header's members when the look began.
	members quorum.NodeID
	// loaded is the highest msg.Recall.Loaded of the answers.
	loaded table.Ballot
}

// budget is what is left of a page.
type budget struct{ records, bytes int }

func (b *budget) spent() bool { return b.records <= 0 || b.bytes <= 0 }

// New returns a dater with no doubts.
func New(node *paxos.Node, links *hub.Port, disk *persist.Disk, clock *timing.Clock, limits *limit.Limits) *Dater {
	return &Dater{node: node, links: links, disk: disk, clock: clock, limits: limits}
}

func (d *Dater) standing(s *paxos.Slot) *standing { return d.slots.At(int(s.ID())) }

// Doubtful reports whether another member might yet tell the age of one of the slot's states.
func (d *Dater) Doubtful(s *paxos.Slot) bool {
	return d.doubts > 0 && (d.standing(s).doubtful || d.standing(s).settling)
}

// mark sets a slot's doubtful or settling.
func (d *Dater) mark(flag *bool, to bool) {
	if *flag {
		d.doubts--
	}
	if *flag = to; to {
		d.doubts++
	}
}

// Doubt has a slot looked through.
func (d *Dater) Doubt(s *paxos.Slot) {
	st := d.standing(s)
	if !st.queued {
		d.queue.Push(s)
	}
	st.due, st.queued = true, true
	d.mark(&st.doubtful, true)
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
	if st := d.standing(s); d.Doubtful(s) && st.look.members != fingerprint(s.Header()) {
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

// MayLearn reports whether an answer is about to come that could tell a state's age.
func (d *Dater) MayLearn(s *paxos.Slot, r table.Record) bool {
	if s.OldTimed(r) {
		return d.mayLearnOld(s, r)
	}
	peers, others, _ := d.reachable(s)
	return r.Timed() && len(peers) == others && d.clocksAgree() && s.Dates().InDoubt()
}

// AskAbout asks for that age out of turn, unless the question is on its way.
func (d *Dater) AskAbout(s *paxos.Slot, r table.Record) {
	if s.OldTimed(r) {
		d.askAboutOld(s, r)
	} else {
		d.ask(s, d.page())
	}
}

// askForDates reports whether the slot's book needs a question, which it then sends.
func (d *Dater) askForDates(peers []*quorum.Peer, s *paxos.Slot, number uint32, left *budget) bool {
	if !s.Dates().InDoubt() {
		return false
	}
	for _, p := range peers {
		d.links.Send(p, s.ID(), number, &msg.Ages{Dated: true})
	}
	left.records -= questionCost + s.Dates().Len()
	return true
}

func (d *Dater) page() *budget { return &budget{d.limits.PageRecords, d.limits.PageBytes} }

// Busy reports whether Tick has work.
func (d *Dater) Busy() bool { return d.queue.Len() > 0 || d.wall.settling.Len() > 0 && d.clocksAgree() }

// Tick asks about one page of records.
func (d *Dater) Tick() {
	d.tickWall()
	for left := d.page(); !left.spent() && d.queue.Len() > 0; left.records-- {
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
		if d.askForDates(peers, s, st.look.number, left) {
			st.look.unanswered += others
		}
	}
	if !s.HasOldTimed() {
		st.look.position = table.End
	} else if len(peers) == 0 {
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
	if d.mark(&st.doubtful, st.due || st.look.underWay || st.look.unanswered > 0); !st.doubtful {
		d.StoreOutage(s)
		d.settleSoon(s)
	}
}

// reachable returns the other members that can be asked, how many there are in all, and
// whether the asking should wait.
func (d *Dater) reachable(s *paxos.Slot) (peers []*quorum.Peer, others int, jammed bool) {
	for _, m := range s.Header().Members {
		if m.Peer == d.links.Self() || m.Peer.Decommissioned {
			continue
		}
		others++
		if m.Peer.Alive {
			peers, jammed = append(peers, m.Peer), jammed || d.links.Jammed(m.Peer)
		}
	}
	return peers, others, jammed
}

// OnAges answers a question with all that is known here, and learns from an answer.
func (d *Dater) OnAges(in *frame.Inbound, e msg.Envelope, m *msg.Ages) error {
	s := d.node.Slot(e.Slot)
	switch {
	case !m.Dated:
		return d.onOldAges(in, e, m)
	case !m.Answer:
		if d.states = d.states[:0]; s != nil {
			d.states = s.Dates().Append(d.states, d.node.Date.Stored)
		}
		d.links.Send(in.From, e.Slot, e.Epoch, &msg.Ages{Answer: true, Dated: true, Dates: d.states})
		return nil
	case s == nil:
		return nil
	}
	lesson, err := s.Dates().Learn(m.Dates, d.node.Date)
	if lesson.Gained {
		s.StoreDates()
	}
	if lesson.Missed {
		d.askAgainLater(s)
	}
	if err != nil {
		return err
	}
	if l := &d.standing(s).look; e.Epoch == l.number {
		if l.books++; l.books >= len(s.Header().Members)/2 {
			d.settleSoon(s)
		}
	}
	d.countAnswer(in, e, s)
	return nil
}

// askAgainLater is for a member that knows, but whose word was slow to come.
func (d *Dater) askAgainLater(s *paxos.Slot) {
	d.Doubt(s)
	d.standing(s).restsUntil = d.node.Date.Stored + askAgainAfter
}

func (d *Dater) countAnswer(in *frame.Inbound, e msg.Envelope, s *paxos.Slot) {
	if st := d.standing(s); e.Epoch == st.look.number && !in.Late {
		st.look.unanswered--
		d.conclude(s)
	}
}

// OnAskAgain starts another look, since a member could not answer this one.
func (d *Dater) OnAskAgain(e msg.Envelope) {
	if s := d.node.Slot(e.Slot); s.Held() && e.Epoch == d.standing(s).look.number {
		d.Doubt(s)
	}
}
