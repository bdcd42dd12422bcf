package paxos

import (
	"slices"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file lets one message answer the accepts of many slots, and another their confirms.
//
// Batching changes no rule of Paxos. An owner remembers what it has asked a peer in each
// batch, and an answer to the batch stands for a yes to each of those questions, but for the
// slots that it names. That holds because a batch lies in one frame, which arrives whole or
// not at all, and because its number is never used again. A yes quotes no grant, so it counts
// only if the member has shown that it is trusted, on the same link.

// mostQuestions bounds what is remembered for a peer that does not answer. To forget a
// question is safe: the answer to a later accept covers it.
const mostQuestions = 1 << 18

// lookAhead is how many questions' leaders are prefetched together.
const lookAhead = 16

// question is an accept up to a seq, or a confirm of a round.
type question struct {
	leader *Leader
	number uint64
	batch  uint64
}

// questions are those of one kind that a peer has yet to answer, oldest first.
type questions struct {
	fifo.Queue[question]
	// fresh counts those of the batch that is open.
	fresh uint64
}

func (q *questions) ask(l *Leader, number, batch uint64) {
	if q.Len() == mostQuestions {
		q.Pop()
	}
	q.Push(question{l, number, batch})
	q.fresh++
}

// answered removes a batch's questions, and passes on those to which the answer says yes.
// Those of earlier batches, whose answers were lost, go too.
func (q *questions) answered(answer *msg.BatchAnswer, yes func(*Leader, uint64)) {
	for taken := 0; q.Len() > 0 && q.Nth(0).batch <= answer.Number; taken++ {
		if taken%lookAhead == 0 {
			q.prefetch(answer.Number)
		}
		asked := q.Pop()
		if asked.batch != answer.Number || asked.leader.ended {
			continue
		}
		if len(answer.Except) > 0 {
			if _, excepted := slices.BinarySearch(answer.Except, asked.leader.id); excepted {
				continue
			}
		}
		yes(asked.leader, asked.number)
	}
}

func (q *questions) prefetch(batch uint64) {
	for i := 0; i < min(lookAhead, q.Len()) && q.Nth(i).batch <= batch; i++ {
		q.Nth(i).leader.Prefetch()
	}
}

type peerQuestions struct {
	peer              *quorum.Peer
	accepts, confirms questions
	listed            bool
}

// sentBatches is the owner's side.
type sentBatches struct {
	// open is the number of the batch that takes new questions, and asked are its peers.
	open  uint64
	asked []*peerQuestions
	// peers is indexed by quorum.Peer.Index.
	peers []*peerQuestions
}

func (b *sentBatches) of(p *quorum.Peer) *peerQuestions {
	for p.Index >= len(b.peers) {
		b.peers = append(b.peers, nil)
	}
	if b.peers[p.Index] == nil {
		b.peers[p.Index] = &peerQuestions{peer: p}
	}
	return b.peers[p.Index]
}

func (b *sentBatches) asking(p *quorum.Peer) *peerQuestions {
	q := b.of(p)
	if !q.listed {
		q.listed, b.asked = true, append(b.asked, q)
	}
	return q
}

func (b *sentBatches) noteAccept(to *quorum.Peer, l *Leader) {
	b.asking(to).accepts.ask(l, l.seq, b.open)
}

func (b *sentBatches) noteConfirm(to *quorum.Peer, l *Leader) {
	b.asking(to).confirms.ask(l, l.asked, b.open)
}

// end closes the open batch. The owner has stored its own accepts already, and so answers them itself.
func (b *sentBatches) end(self *quorum.Peer, out *Output) {
	if len(b.asked) == 0 {
		return
	}
	for _, q := range b.asked {
		if q.peer == self {
			out.stored.BatchAnswer = msg.BatchAnswer{Number: b.open}
			out.AfterSync = append(out.AfterSync, Mail{self, out.encode(0, 0, &out.stored)})
		} else {
			out.endBatch = msg.EndBatch{Number: b.open, Accepts: q.accepts.fresh, Confirms: q.confirms.fresh}
			out.Send = append(out.Send, Mail{q.peer, out.encode(0, 0, &out.endBatch)})
		}
		q.accepts.fresh, q.confirms.fresh, q.listed = 0, 0, false
	}
	b.asked = b.asked[:0]
	b.open += msg.Series
}

// forget drops a peer's open questions, because its next answers may come from another run.
func (b *sentBatches) forget(p *quorum.Peer) {
	if p.Index < len(b.peers) && b.peers[p.Index] != nil {
		q := b.peers[p.Index]
		q.accepts, q.confirms = questions{}, questions{}
	}
}

func (b *sentBatches) onStored(from *quorum.Peer, answer *msg.BatchAnswer) {
	b.of(from).accepts.answered(answer, func(l *Leader, seq uint64) { l.onStored(from, seq) })
}

func (b *sentBatches) onConfirmed(from *quorum.Peer, answer *msg.BatchAnswer) {
	b.of(from).confirms.answered(answer, func(l *Leader, round uint64) { l.onConfirmed(from, round) })
}

// Tally is the acceptor's side: the questions of one batch that have come, and how they were answered. If several
// Nodes share a process's slots, each tallies its own, and the batch is answered from the sum.
type Tally struct{ accepts, confirms received }

// received counts the questions of one kind, and has the slots in which one was refused.
type received struct {
	count   uint64
	refused []uint16
}

func (r *received) note(slot uint16, taken bool) {
	r.count++
	if !taken {
		r.refused = append(r.refused, slot)
	}
}

func (r *received) add(other *received) {
	r.count, r.refused = r.count+other.count, append(r.refused, other.refused...)
}

// answer reports false unless the batch asked something, and all of it has come.
func (r *received) answer(asked, batch uint64, answer *msg.BatchAnswer) bool {
	slices.Sort(r.refused)
	r.refused = slices.Compact(r.refused)
	*answer = msg.BatchAnswer{Number: batch, Except: r.refused}
	return asked > 0 && r.count >= asked
}

// Reset empties the tally.
func (t *Tally) Reset() {
	*t = Tally{received{refused: t.accepts.refused[:0]}, received{refused: t.confirms.refused[:0]}}
}

// Take adds another tally of the same batch, and empties that.
func (t *Tally) Take(other *Tally) {
	t.accepts.add(&other.accepts)
	t.confirms.add(&other.confirms)
	other.Reset()
}

// Stored makes the answer to the batch's accepts, if it has one. That may leave once they are on disk.
func (t *Tally) Stored(end *msg.EndBatch, answer *msg.BatchStored) bool {
	return t.accepts.answer(end.Accepts, end.Number, &answer.BatchAnswer)
}

// Confirmed does so for its confirms. That needs no disk: it says only that nothing higher had been promised when they came.
func (t *Tally) Confirmed(end *msg.EndBatch, answer *msg.BatchConfirmed) bool {
	return t.confirms.answer(end.Confirms, end.Number, &answer.BatchAnswer)
}
