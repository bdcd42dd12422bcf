package dating

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/moment"
)

var granted = moment.Moment{Epoch: 2, Reading: time.Minute}

// newBookRig is newRig for leases of format 6.
func newBookRig(t *testing.T, leases int) *rig {
	r := newRig(t, 0)
	r.Node.Moments = func([]byte) (latest, prior moment.Moment) { return granted, prior }
	r.take(leases)
	return r
}

func (r *rig) answerWithBook(p *parttest.Peer, question parttest.Message, age time.Duration) {
	var book moment.Book
	book.Hold(granted, table.When{})
	if err := r.OnAges(&frame.Inbound{From: p.Peer}, question.Envelope, &msg.Ages{Answer: true, Dated: true, Dates: book.Append(nil, age)}); err != nil {
		r.Fatal(err)
	}
	r.Node.Date.Stored += time.Microsecond
	r.Pass(time.Second)
}

func TestASlotTakesOneQuestionAndIsLostOnlyWhenAllHaveAnswered(t *testing.T) {
	r := newBookRig(t, 100)
	r.Limits.PageRecords = 20
	for i, p := range r.others {
		questions := r.questions(p)
		if age := r.slot.Dates().Age(granted, r.Node.Date.Stored); len(questions) != 1 || age.Lost || !r.Doubtful(r.slot) {
			t.Fatalf("member %d has %d questions, and the age is %+v", i, len(questions), age)
		}
		r.answerWithBook(p, questions[0], time.Duration(5-i)*time.Second)
	}
	if age := r.slot.Dates().Age(granted, r.Node.Date.Stored); !age.Lost || age.Round(time.Second) != 5*time.Second || r.Doubtful(r.slot) {
		t.Errorf("the age is %+v, and the slot is doubtful: %t", age, r.Doubtful(r.slot))
	}
}

func TestAJammedMemberHoldsUpNoQuestionForABook(t *testing.T) {
	r := newBookRig(t, 1)
	free, jammed := r.others[0], r.others[1]
	r.SetJams([]quorum.NodeID{jammed.ID})
	for _, question := range r.questions(free) {
		r.answerWithBook(free, question, time.Minute)
	}
	age := r.slot.Dates().Age(granted, r.Node.Date.Stored)
	if intoJam := len(r.questions(jammed)); age.Lost || age.Round(time.Second) != time.Minute || intoJam > 0 {
		t.Errorf("the age is %+v, and %d questions go into the jam", age, intoJam)
	}
}
