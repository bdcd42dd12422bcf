package dating

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/engine/persist"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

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

// answer has a peer give one age for all the states of a question.
func (r *rig) answer(p *parttest.Peer, question parttest.Message, age table.Age) {
	answer := &msg.Ages{Answer: true}
	for states := wire.NewReader(question.Body.(*msg.Ages).States); states.Len() > 0; {
		state := msg.ReadStateAge(&states)
		state.Age = age
		answer.States = state.Append(answer.States)
	}
	if err := r.OnAges(&frame.Inbound{From: p.Peer}, question.Envelope, answer); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) age() table.Age { return r.slot.Registers().Get([]byte("u0")).Age(r.Node.Date.Stored) }

func TestASlotIsDoubtfulUntilAllHaveAnsweredAndTheOldestAgeCounts(t *testing.T) {
	r := newRig(t, 1)
	for i, age := range []time.Duration{5 * time.Second, 2 * time.Second} {
		questions := r.questions(r.others[i])
		if len(questions) != 1 || !r.Doubtful(r.slot) {
			t.Fatalf("member %d has %d questions, and the slot is doubtful: %t", i, len(questions), r.Doubtful(r.slot))
		}
		r.answer(r.others[i], questions[0], table.Age{Duration: age})
	}
	if age := r.age(); r.Doubtful(r.slot) || age.Round(time.Second) != 5*time.Second {
		t.Errorf("the age is %+v, and the slot is doubtful: %t", age, r.Doubtful(r.slot))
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
	if r.answer(r.others[1], r.questions(r.others[1])[0], table.Age{}); r.Doubtful(r.slot) {
		t.Error("the slot stays doubtful")
	}
}

func TestALargeSlotIsAskedAboutInPages(t *testing.T) {
	r := newRig(t, 100)
	r.Limits.PageRecords = 20
	if pages := len(r.questions(r.others[0])); pages < 5 || r.Busy() {
		t.Errorf("%d pages were sent, and more are due: %t", pages, r.Busy())
	}
}

func TestOnlyAnAgeThatIsBetterKnownHereIsGivenInAnswer(t *testing.T) {
	r := newRig(t, 1)
	asker := r.others[0]
	r.answer(asker, r.questions(asker)[0], table.Age{Duration: 5 * time.Second})
	for theirs, told := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		state := r.ageOf(r.slot.Registers().Get([]byte("u0")))
		state.Age = table.Age{Duration: theirs}
		if err := r.OnAges(&frame.Inbound{From: asker.Peer}, msg.Envelope{Epoch: 7}, &msg.Ages{States: state.Append(nil)}); err != nil {
			t.Fatal(err)
		}
		answers := r.questions(asker)
		if len(answers) != 1 || answers[0].Epoch != 7 || len(answers[0].Body.(*msg.Ages).States) > 0 != told {
			t.Errorf("a member that knows of %v gets %+v", theirs, answers)
		}
	}
}

// One member has dated a write. The other may have restarted since it took that, and forgotten what it knew before.
func TestAnOutageLiesAboveAllThatAnyMemberHasLoaded(t *testing.T) {
	before, write := table.Ballot{Epoch: 2, Seq: 1}, table.Ballot{Epoch: 3, Seq: 1}
	for loaded, outage := range map[table.Ballot]bool{before: true, write: false} {
		r := newRig(t, 1)
		for i, recall := range []msg.Recall{{Loaded: before, Dated: write}, {Loaded: loaded}} {
			answer := &msg.Ages{Answer: true, Recall: recall}
			if err := r.OnAges(&frame.Inbound{From: r.others[i].Peer}, r.questions(r.others[i])[0].Envelope, answer); err != nil {
				t.Fatal(err)
			}
		}
		if shown := r.mayShowOutage(r.slot); shown != outage {
			t.Errorf("a member has loaded %v, and there was an outage: %t", loaded, shown)
		}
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

func TestAJammedMemberHoldsUpNoQuestionToTheOthers(t *testing.T) {
	r := newRig(t, 100)
	free, jammed := r.others[0], r.others[1]
	r.Limits.PageRecords = 20
	r.SetJams([]quorum.NodeID{jammed.ID})
	for _, question := range r.questions(free) {
		r.answer(free, question, table.Age{Duration: time.Minute})
	}
	for i := range 100 {
		if age := r.ageOf(r.slot.Registers().Get(fmt.Append(nil, "u", i))).Age; age.Round(time.Second) != time.Minute {
			t.Fatalf("lease %d has the age %+v", i, age)
		}
	}
	if again, intoJam := len(r.questions(free)), len(r.questions(jammed)); again > 0 || intoJam > 0 {
		t.Errorf("%d questions are repeated, and %d go into the jam", again, intoJam)
	}
	r.Disconnect(free)
	free = r.Connect(2)
	if r.PeerRegained(free.Peer); len(r.questions(free)) == 0 {
		t.Error("a member that returns is not asked")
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
	if r.answer(jammed, r.questions(jammed)[0], table.Age{}); r.Doubtful(r.slot) {
		t.Error("the slot stays doubtful")
	}
}
