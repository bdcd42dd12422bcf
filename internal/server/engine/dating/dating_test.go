package dating

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/engine/persist"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/moment"
)

var granted = moment.Moment{Epoch: 2, Reading: time.Minute}

// rig is a member of one slot, and the other two.
type rig struct {
	*parttest.Rig
	*Dater
	slot   *paxos.Slot
	others [2]*parttest.Peer
}

// newRig has the node take some leases from an owner that does not know their age.
func newRig(t *testing.T, leases int) *rig {
	r := &rig{Rig: parttest.New(t)}
	disk := persist.New(persist.NewFile(r.Limits), r.Node, r.Clock, &r.Limits)
	r.Dater = New(r.Node, r.Links, disk, r.Clock, &r.Limits)
	r.OnTick = r.Tick
	r.OnEvent = func(e *paxos.Event) {
		if e.Kind == paxos.Undated {
			r.Doubt(e.Slot)
		}
	}
	r.others = [2]*parttest.Peer{r.Connect(2), r.Connect(3)}
	r.slot = r.Found(0, 1, 2, 3)
	r.Node.Date.Stored = time.Hour
	r.Node.Moments = func([]byte) (latest, prior moment.Moment) { return granted, prior }
	r.take(leases)
	return r
}

func (r *rig) take(leases int) {
	for i := range leases {
		ballot := table.Ballot{Epoch: 2, Seq: uint64(i + 1)}
		state := table.Change{Key: fmt.Append(nil, "u", i), Ballot: ballot, FirstBallot: ballot, Head: []byte("lease"), Timed: true}
		if err := r.Node.Step(r.others[0].Peer, msg.Envelope{Epoch: 2}, &msg.Repair{Page: msg.Page{State: msg.State{Change: state}}}); err != nil {
			r.Fatal(err)
		}
	}
	r.Dispatch()
}

func (r *rig) questions(p *parttest.Peer) []parttest.Message {
	r.Pass(time.Second)
	return p.Take(msg.KindAges)
}

// answer has a peer give its book.
func (r *rig) answer(p *parttest.Peer, question parttest.Message, age table.Age) {
	var book moment.Book
	book.Hold(granted, table.When{Exact: age.Exact})
	if err := r.OnAges(&frame.Inbound{From: p.Peer}, question.Envelope, &msg.Ages{Answer: true, Dates: book.Append(nil, age.Duration)}); err != nil {
		r.Fatal(err)
	}
}

// settle has a peer answer, and lets the slot get the time of day if that was the last.
func (r *rig) settle(p *parttest.Peer, question parttest.Message, age time.Duration) {
	r.answer(p, question, table.Age{Duration: age})
	r.Node.Date.Stored += time.Microsecond
	r.Pass(time.Second)
}

func TestASlotTakesOneQuestionAndIsLostOnlyWhenAllHaveAnswered(t *testing.T) {
	r := newRig(t, 100)
	r.Limits.PageRecords = 20
	for i, p := range r.others {
		questions := r.questions(p)
		if age := r.slot.Dates().Age(granted, r.Node.Date.Stored); len(questions) != 1 || age.Lost || !r.Doubtful(r.slot) {
			t.Fatalf("member %d has %d questions, and the age is %+v", i, len(questions), age)
		}
		r.settle(p, questions[0], time.Duration(5-i)*time.Second)
	}
	if age := r.slot.Dates().Age(granted, r.Node.Date.Stored); !age.Lost || age.Round(time.Second) != 5*time.Second || r.Doubtful(r.slot) {
		t.Errorf("the age is %+v, and the slot is doubtful: %t", age, r.Doubtful(r.slot))
	}
}

func TestAJammedMemberHoldsUpNoQuestionForABook(t *testing.T) {
	r := newRig(t, 1)
	free, jammed := r.others[0], r.others[1]
	r.SetJams([]quorum.NodeID{jammed.ID})
	for _, question := range r.questions(free) {
		r.settle(free, question, time.Minute)
	}
	age := r.slot.Dates().Age(granted, r.Node.Date.Stored)
	if intoJam := len(r.questions(jammed)); age.Lost || age.Round(time.Second) != time.Minute || intoJam > 0 {
		t.Errorf("the age is %+v, and %d questions go into the jam", age, intoJam)
	}
	if again := len(r.questions(free)); again > 0 {
		t.Errorf("%d questions are repeated", again)
	}
	r.Disconnect(free)
	free = r.Connect(2)
	if r.PeerRegained(free.Peer); len(r.questions(free)) == 0 {
		t.Error("a member that returns is not asked")
	}
}

func TestRelease7GetsAnAnswerAboutOldHeads(t *testing.T) {
	r := newRig(t, 0)
	asker := r.others[0]
	for _, m := range []*msg.Ages{{OfOldHeads: true}, {OfOldHeads: true, Answer: true}} {
		if err := r.OnAges(&frame.Inbound{From: asker.Peer}, msg.Envelope{Epoch: 7}, m); err != nil {
			t.Fatal(err)
		}
	}
	answers := r.questions(asker)
	if len(answers) != 1 || answers[0].Epoch != 7 || !reflect.DeepEqual(answers[0].Body, &msg.Ages{OfOldHeads: true, Answer: true}) {
		t.Errorf("it gets %+v", answers)
	}
}

func TestAMemberThatWasAwayIsAskedWhenItReturns(t *testing.T) {
	r := newRig(t, 1)
	r.Disconnect(r.others[1])
	early := r.questions(r.others[0])[0]
	if r.answer(r.others[0], early, table.Age{}); !r.Doubtful(r.slot) {
		t.Fatal("the member that is away is taken to know nothing")
	}
	r.others[1] = r.Connect(3)
	r.PeerRegained(r.others[1].Peer)
	r.answer(r.others[0], r.questions(r.others[0])[0], table.Age{})
	if r.answer(r.others[0], early, table.Age{}); !r.Doubtful(r.slot) {
		t.Fatal("an answer to an earlier question is taken for that member's")
	}
	if r.settle(r.others[1], r.questions(r.others[1])[0], 0); r.Doubtful(r.slot) {
		t.Error("the slot stays doubtful")
	}
}

func TestAMemberWhoseAnswersAreSlowIsAskedAgainAfterARest(t *testing.T) {
	r := newRig(t, 1)
	for _, p := range r.others {
		r.answer(p, r.questions(p)[0], table.Age{Exact: true}) // The rig's frames are not prompt.
	}
	if early := r.questions(r.others[0]); len(early) > 0 || !r.Doubtful(r.slot) {
		t.Fatalf("%d questions follow at once, and the slot is doubtful: %t", len(early), r.Doubtful(r.slot))
	}
	if r.Node.Date.Stored += askAgainAfter; len(r.questions(r.others[0])) != 1 {
		t.Error("the member is not asked again")
	}
}

func TestAnAnswerToAQuestionAheadEndsNoDoubt(t *testing.T) {
	r := newRig(t, 1)
	free, jammed := r.others[0], r.others[1]
	r.SetJams([]quorum.NodeID{jammed.ID})
	r.Elected(r.slot)
	r.SetJams(nil)
	questions := r.questions(free)
	if len(questions) != 2 {
		t.Fatalf("there are %d questions, and should be the new owner's and the look's", len(questions))
	}
	for _, question := range questions {
		if r.answer(free, question, table.Age{}); !r.Doubtful(r.slot) {
			t.Fatal("the member that was jammed is taken to know nothing")
		}
	}
	if r.settle(jammed, r.questions(jammed)[0], 0); r.Doubtful(r.slot) {
		t.Error("the slot stays doubtful")
	}
}
