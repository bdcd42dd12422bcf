package forward

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/elect"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/liveness"
	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// rig is a router on node 1, and the members of slot 0, which are the nodes 2 to 4.
type rig struct {
	*parttest.Rig
	router  *Router
	members []*parttest.Peer
}

func newRig(t *testing.T) *rig {
	r := &rig{Rig: parttest.New(t)}
	placement := func(uint16) []quorum.NodeID { return []quorum.NodeID{2, 3, 4} }
	r.router = New(Parts{
		Node: r.Node, Links: r.Links, Searching: new(Spell), Elections: elect.New(r.Links, r.Clock, &r.Limits, r.Random, placement),
		Clock: r.Clock, Limits: &r.Limits, Random: r.Random, Placement: placement, FirstLane: 1 << 50,
	})
	r.OnTick = r.router.Tick
	r.OnStep = func() {
		r.router.Pump()
		r.Clock.TickBy(r.Clock.Awake + timing.BusyTick)
	}
	r.OnLinkEvent = func(e liveness.Event) {
		if e.Kind == liveness.Broken {
			r.router.LinkBroken(e.Peer)
		}
		r.router.StirAll()
	}
	for _, id := range placement(0) {
		r.members = append(r.members, r.Connect(id))
	}
	r.Pass(parttest.Step)
	return r
}

// elect has a member say that it owns the slot.
func (r *rig) elect(member int, epoch uint32) *parttest.Peer {
	p := r.members[member]
	r.router.OnOwns(p.Peer, 0, epoch, p.Peer)
	return p
}

func newRequest(kind Kind) *Request {
	return &Request{Kind: kind, Key: []byte("uk"), Op: (&op.Op{Code: op.Add, Number: 1}).Append(nil), Session: 1}
}

func (r *rig) submit(req *Request) *Request {
	r.router.Submit(req, table.HashOf(req.Key))
	return req
}

// forwards waits until a peer has been sent some, and returns them.
func (r *rig) forwards(to *parttest.Peer) (list []*msg.Forward, took time.Duration) {
	r.Helper()
	took = r.Until("a request is forwarded", func() bool {
		for _, m := range to.Take(msg.KindForward) {
			list = append(list, m.Body.(*msg.Forward))
		}
		return len(list) > 0
	})
	return list, took
}

func (r *rig) expectDone(req *Request, status Status) {
	r.Helper()
	if done := r.router.Done; len(done) != 1 || done[0] != req || req.Status != status {
		r.Fatalf("%d requests are done, and this one has the status %d, not %d", len(done), req.Status, status)
	}
	r.router.Done = nil
}

func TestOnlyTheAnswerToTheLatestTryCounts(t *testing.T) {
	r := newRig(t)
	former := r.elect(0, 1)
	req := r.submit(newRequest(WriteOnce))
	first, _ := r.forwards(former)
	r.Disconnect(former)
	owner := r.elect(1, 2)
	second, _ := r.forwards(owner)
	if first[0].ResentBy != 0 || second[0].ResentBy != req.Session {
		t.Errorf("the tries are marked as resent by %d and %d", first[0].ResentBy, second[0].ResentBy)
	}
	r.router.OnReply(former.Peer, &msg.Reply{Ticket: first[0].Ticket, Outcome: msg.Answered, Reply: []byte("old")})
	r.router.OnReply(owner.Peer, &msg.Reply{Ticket: second[0].Ticket, Outcome: msg.Answered, Reply: []byte("new")})
	if r.expectDone(req, OK); string(req.Reply) != "new" {
		t.Errorf("the reply is %q", req.Reply)
	}
}

func TestAWriteThatMayHaveRunIsNeverReportedAsRefused(t *testing.T) {
	for kind, status := range map[Kind]Status{WriteOnce: Unknown, Read: Overloaded} {
		r := newRig(t)
		former := r.elect(0, 1)
		req := r.submit(newRequest(kind))
		r.Disconnect(former)
		owner := r.elect(1, 2)
		tries, _ := r.forwards(owner)
		r.router.OnReply(owner.Peer, &msg.Reply{Ticket: tries[0].Ticket, Outcome: msg.Refused})
		r.expectDone(req, status)
	}
}

func TestARefusalSaysWhetherItWasAnotherNodes(t *testing.T) {
	run := newRequest(WriteOnce)
	run.Join(newRequest(WriteOnce).Op)
	for _, req := range []*Request{newRequest(Write), run} {
		r := newRig(t)
		owner := r.elect(0, 1)
		r.submit(req)
		tries, _ := r.forwards(owner)
		for _, try := range tries {
			r.router.OnReply(owner.Peer, &msg.Reply{Ticket: try.Ticket, Outcome: msg.Refused})
		}
		if r.expectDone(req, Overloaded); !req.RefusedElsewhere {
			t.Errorf("the owner's refusal of %d writes passes for this node's", len(tries))
		}
		req.Queued = time.Minute
		if r.expectDone(r.submit(req), Overloaded); req.RefusedElsewhere {
			t.Error("this node's refusal passes for the owner's")
		}
	}
}

func TestAnOwnerThatDoesNotKnowAWriteSaysNothingOfEarlierTries(t *testing.T) {
	r := newRig(t)
	former := r.elect(0, 1)
	req := r.submit(newRequest(WriteOnce))
	r.Disconnect(former)
	owner := r.elect(1, 2)
	tries, _ := r.forwards(owner)
	r.router.OnReply(owner.Peer, &msg.Reply{Ticket: tries[0].Ticket, Outcome: msg.Answered, Reply: op.AppendFault(nil, op.Malformed)})
	r.expectDone(req, Unknown)
}

func TestAWriteIsLentAnIDUnlessTheOwnerIsShortOfRoom(t *testing.T) {
	for flags, kind := range map[frame.Flags]Kind{0: Lent, frame.Short: Write} {
		r := newRig(t)
		owner := r.elect(0, 1)
		owner.Flags = flags
		r.Pass(parttest.Step)
		req := r.submit(newRequest(Write))
		if tries, _ := r.forwards(owner); Kind(tries[0].RequestKind) != kind {
			t.Errorf("it leaves as kind %d, not %d", tries[0].RequestKind, kind)
		}
		r.Disconnect(owner)
		successor := r.elect(1, 2)
		if kind == Write {
			r.Pass(parttest.Step)
			r.expectDone(req, Unknown)
		} else if tries, _ := r.forwards(successor); Kind(tries[0].RequestKind) != LentAgain {
			t.Errorf("it is sent again as kind %d", tries[0].RequestKind)
		}
	}
}

func TestGrowthThatIsOvertakenAfterItsRefusalEndsWithThat(t *testing.T) {
	for code, status := range map[op.Code]Status{op.Set: OK, op.Delete: Overloaded} {
		r := newRig(t)
		owner := r.elect(0, 1)
		r.Pass(parttest.Step)
		first, full := newRequest(Write), op.AppendFault(nil, op.MemoryFull)
		first.Op = (&op.Op{Code: code}).Append(nil)
		r.submit(first)
		second := r.submit(newRequest(Write))
		tries, _ := r.forwards(owner)
		r.router.OnReply(owner.Peer, &msg.Reply{Ticket: tries[0].Ticket, Reply: full})
		r.router.OnReply(owner.Peer, &msg.Reply{Ticket: tries[1].Ticket, Reply: op.AppendOK(nil)})
		r.expectDone(second, OK)
		r.Pass(parttest.Step)
		if r.expectDone(first, status); status == OK && !op.IsFault(first.Reply, op.MemoryFull) {
			t.Errorf("the reply is %q", first.Reply)
		}
	}
}

func TestARequestWithLittleTimeLeftIsRefusedAndNotSent(t *testing.T) {
	r := newRig(t)
	r.elect(0, 1)
	req := newRequest(Write)
	req.Queued = timing.AnswerWithin - 10*time.Millisecond
	r.expectDone(r.submit(req), Overloaded)
}

// The former owner is still heard, but may be deaf.
func TestAFormerOwnersAnswersAreAwaitedOnlyBriefly(t *testing.T) {
	r := newRig(t)
	r.elect(0, 1)
	r.submit(newRequest(Read))
	if _, took := r.forwards(r.elect(1, 2)); took < lastAnswersWithin || took > 2*lastAnswersWithin {
		t.Errorf("the request goes to the new owner after %v", took)
	}
}

func TestOneMemberIsAskedFirstAndThenAll(t *testing.T) {
	r := newRig(t)
	r.submit(newRequest(Read))
	asked := func() (count int) {
		for _, p := range r.members {
			count += min(len(p.Take(msg.KindWho)), 1)
		}
		return count
	}
	r.Pass(askEvery / 2)
	first := asked()
	r.Pass(2 * askEvery)
	if later := asked(); first != 1 || later != len(r.members) {
		t.Errorf("%d members are asked at first, and then %d", first, later)
	}
}

func TestAQuestionIsAnsweredOnceThereIsAnOwner(t *testing.T) {
	r := newRig(t)
	r.Found(0, 1, 2, 3)
	asker := r.members[2]
	r.router.OnWho(asker.Peer, 0)
	r.Pass(askEvery)
	owner := r.elect(0, 1)
	r.Pass(parttest.Step)
	if answers := asker.Take(msg.KindOwns); len(answers) != 1 || answers[0].Body.(*msg.Owns).Owner != owner.ID {
		t.Errorf("the answers are %v", answers)
	}
}

// refuser is an executor that has lost the slot.
type refuser struct {
	router *Router
	tries  []uint64
}

func (x *refuser) Execute(o *Operation) {
	x.tries = append(x.tries, o.From.Ticket>>msg.PlaceBits)
	x.router.Reply(o.From, msg.Misdirected, nil)
}

func (*refuser) Heed(*quorum.Peer, uint16, uint32, *msg.Warning) {}

func TestRequestsThatThisNodeTurnsAwayGoOnInOrder(t *testing.T) {
	r := newRig(t)
	r.router.LearnOwner(0, r.Links.Self(), 1, r.Links.Self())
	for _, key := range []string{"ua", "ub", "uc"} {
		req := newRequest(WriteOnce)
		req.Key = []byte(key)
		r.submit(req)
	}
	x := &refuser{router: r.router}
	r.router.RunLocal(x)
	tries, _ := r.forwards(r.elect(0, 2))
	keys := ""
	for _, try := range tries {
		keys += string(try.Key[1:])
	}
	if len(x.tries) != 3 || keys != "abc" || tries[0].ResentBy != 0 {
		t.Errorf("%d ran here, and then %q were forwarded, resent by %d", len(x.tries), keys, tries[0].ResentBy)
	}
}

func TestATryThatWasTurnedAwayHeedsALaterWriteThatMayHaveRun(t *testing.T) {
	r := newRig(t)
	former := r.elect(0, 1)
	first := r.submit(newRequest(Read))
	r.submit(newRequest(WriteOnce))
	tries, _ := r.forwards(former)
	r.router.OnReply(former.Peer, &msg.Reply{Ticket: tries[0].Ticket, Outcome: msg.Misdirected})
	r.Disconnect(former)
	if tries, _ = r.forwards(r.elect(1, 2)); len(tries) != 2 || tries[0].ResentBy != first.Session {
		t.Errorf("the owner would run the read behind the write: %d are sent again, the first by %d", len(tries), tries[0].ResentBy)
	}
}

func TestAWatchThatIsParkedLateEndsWithinASecondOfItsHold(t *testing.T) {
	const hold = MaxHold + time.Millisecond
	r := newRig(t)
	owner, req := r.elect(0, 1), newRequest(Watch)
	req.Hold = hold
	began := r.Clock.Now
	r.submit(req)
	tries, _ := r.forwards(owner)
	r.Pass(began + timing.AnswerWithin - 2*timing.BusyTick - r.Clock.Now)
	r.router.OnReply(owner.Peer, &msg.Reply{Ticket: tries[0].Ticket, Outcome: msg.Answered})
	r.forwards(owner) // The read that takes its place is never answered.
	r.Until("the watch ends", func() bool { return len(r.router.Done) > 0 })
	if took := r.Clock.Now - began; took > hold+time.Second {
		t.Errorf("it took %v", took)
	}
}
