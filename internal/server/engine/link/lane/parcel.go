package lane

import (
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/scratch"
	"github.com/regrid/regrid/internal/wire"
)

// This file takes parcels out of a step's mail, and says which goes first.

// A parcel lets smaller ones pass until the link has carried courtesy times its own size.
const courtesy = 16

// ErrBacklog is the reason for ending a link whose peer has fallen too far behind.
var ErrBacklog = errors.New("the peer does not read what it is sent")

// sending is the parcels that wait for a link.
type sending struct {
	lines map[lineID]*line
	// order has the lines by the turns of their first parcels.
	order []*line
	// queued is the bytes that have yet to leave, and oldest when the first of them came, by Clock.Awake.
	queued int
	oldest time.Duration
}

// lineID names messages that keep their order: a slot's requests and replies, or its others. So a member
// that is far behind in a slot can still forward to its owner.
type lineID struct {
	slot     uint16
	requests bool
}

// lineOf reports false of the messages that never go into a parcel. A confirm or poll asks only about the epoch, so it may overtake.
func lineOf(message []byte) (id lineID, kind msg.Kind, ok bool) {
	kind, id.slot, _ = msg.Peek(message)
	id.requests = kind == msg.KindForward || kind == msg.KindWarning || kind == msg.KindReply
	return id, kind, kind != msg.KindConfirm && kind != msg.KindEndBatch && kind != msg.KindPoll && kind != msg.KindPolled
}

type line struct {
	lineID
	fifo.Queue[parcel]
	// open takes the messages of the mail that is being divided.
	open scratch.Buffer
}

type parcel struct {
	scratch.Buffer
	number, turn uint64
	// sent is how much of it has left.
	sent int
	// madeAt is the time of its step by Clock.Now, and before is just before that by Clock.Awake.
	madeAt, before time.Duration
}

// Large is what is large in some mail.
type Large struct {
	lines []lineID
	bytes int
}

// Find looks through the messages of a frame for so many bytes in a row that are of one line.
func (large *Large) Find(mail []byte, least int) {
	large.lines, large.bytes = large.lines[:0], 0
	if len(mail) < frame.PrefixSize+least {
		return
	}
	last, run := lineID{}, 0
	endRun := func() {
		if run >= least {
			large.lines, large.bytes = append(large.lines, last), large.bytes+run
		}
	}
	for r := wire.NewReader(mail[frame.PrefixSize:]); r.Len() > 0; {
		message := r.Bytes()
		if id, _, ok := lineOf(message); !ok {
			continue
		} else if id != last {
			endRun()
			last, run = id, 0
		}
		run += len(message)
	}
	endRun()
}

// Divide takes the parcels out of a step's mail, which is a frame, and returns the rest in the same memory.
// Large messages stay in it if the link has room for them now.
func (s *Set) Divide(to *quorum.Peer, mail []byte, large *Large, step *timing.Clock) (rest []byte, err error) {
	l := s.of(to)
	switch {
	case l.queued == 0 && large.bytes == 0:
		return mail, nil
	case l.queued == 0 && large.bytes <= s.room(to):
		l.through += uint64(large.bytes)
		return mail, nil
	case l.queued > s.Limit:
		err = ErrBacklog
	case l.lines == nil:
		l.lines = map[lineID]*line{}
	}
	for _, id := range large.lines {
		if l.lines[id] == nil {
			l.lines[id] = &line{lineID: id}
		}
	}
	rest, opened := l.sortOut(mail)
	for _, line := range opened {
		s.enqueue(l, line, step)
	}
	s.noteJam(l)
	return rest, err
}

// sortOut moves to each line its messages. It takes them all, since a warning must arrive with the forwards after it.
func (q *sending) sortOut(mail []byte) (rest []byte, opened []*line) {
	rest = mail[:frame.PrefixSize]
	for r := wire.NewReader(mail[frame.PrefixSize:]); r.Len() > 0; {
		start := len(mail) - r.Len()
		id, kind, ok := lineOf(r.Bytes())
		framed, line := mail[start:len(mail)-r.Len()], q.lines[id]
		if line == nil || !ok {
			rest = append(rest, framed...)
			continue
		}
		if len(line.open.Bytes) == 0 {
			opened = append(opened, line)
		}
		line.open.Append(framed)
		if kind == msg.KindResign { // It also goes ahead, so that an owner whose uplink is full can be replaced.
			rest = append(rest, framed...)
		}
		if kind.Stored() { // The stub is the shorter, so it reaches no byte that has yet to be read.
			var stub [4]byte
			rest = wire.AppendBytes(rest, msg.Envelope{Kind: msg.KindWithheld, Slot: id.slot}.Append(stub[:0]))
		}
	}
	return rest, opened
}

func (s *Set) enqueue(l *lane, line *line, step *timing.Clock) {
	before := step.Awake - 1
	if l.queued == 0 {
		l.oldest = before
	}
	size := len(line.open.Bytes)
	s.parcels++
	line.Push(parcel{Buffer: line.open, number: s.parcels, turn: l.through + courtesy*uint64(size), madeAt: step.Now, before: before})
	line.open, l.queued = scratch.Buffer{}, l.queued+size
	if line.Len() == 1 {
		l.place(line)
	}
}

func (q *sending) place(line *line) {
	at := sort.Search(len(q.order), func(i int) bool { return q.order[i].Nth(0).turn > line.Nth(0).turn })
	q.order = slices.Insert(q.order, at, line)
}

// dropFirst removes the parcel whose turn it is.
func (q *sending) dropFirst() {
	line := q.order[0]
	p := line.Pop()
	q.order, q.queued = slices.Delete(q.order, 0, 1), q.queued-(len(p.Bytes)-p.sent)
	p.Release()
	if line.Len() > 0 {
		q.place(line)
	} else {
		delete(q.lines, line.lineID)
	}
}
