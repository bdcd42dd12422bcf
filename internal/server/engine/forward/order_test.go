package forward

import (
	"fmt"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/paxos/msg"
)

func (r *rig) answer(owner *parttest.Peer, try *msg.Forward, how msg.Outcome) {
	r.router.OnReply(owner.Peer, &msg.Reply{Ticket: try.Ticket, Outcome: how})
}

// An owner gives any answers in any order, and loses some. The requests' operations are their numbers.
func TestExactlyThoseAreSentAgainThatNoLaterRequestOfTheirStreamHasPassed(t *testing.T) {
	r := newRig(t)
	for epoch := uint32(1); epoch < 2000; epoch += 2 {
		owner := r.elect(0, epoch)
		var requests []*Request
		for i := range 8 {
			req := &Request{Kind: Read, Key: fmt.Append(nil, "u", r.Random.IntN(2)), Op: []byte{byte(i)}, Session: r.Random.Uint64N(3)}
			requests = append(requests, r.submit(req))
		}
		tries, _ := r.forwards(owner)
		outcomes := make([]msg.Outcome, len(tries))
		for _, i := range r.Random.Perm(len(tries)) {
			outcomes[i] = msg.Outcome(r.Random.IntN(int(msg.Interrupted) + 1))
			if outcomes[i] != msg.Interrupted || r.Random.IntN(2) == 0 {
				r.answer(owner, tries[i], outcomes[i])
			}
		}
		var want, got []byte
		for i, req := range requests {
			again := outcomes[i] >= msg.Misdirected
			for j := i + 1; j < len(requests) && req.Session != 0; j++ {
				sameStream := requests[j].Session == req.Session && slices.Equal(requests[j].Key, req.Key)
				again = again && (outcomes[j] != msg.Answered || !sameStream)
			}
			if again {
				want = append(want, byte(i))
			}
		}
		r.router.LinkBroken(owner.Peer)
		successor := r.elect(1, epoch+1)
		r.Pass(parttest.Step)
		for _, m := range successor.Take(msg.KindForward) {
			try := m.Body.(*msg.Forward)
			got = append(got, try.Op[0])
			r.answer(successor, try, msg.Answered)
		}
		if !slices.Equal(got, want) || r.router.Pending() != 0 || r.router.route(0).passed != nil {
			t.Fatalf("after %v, %v are sent again, not %v; %v stay listed", outcomes, got, want, r.router.route(0).passed)
		}
	}
}

func TestAnOvertakenWriteIsRefusedUnlessItMayHaveRun(t *testing.T) {
	for outcome, status := range map[msg.Outcome]Status{msg.Misdirected: Overloaded, msg.Interrupted: Unknown} {
		r := newRig(t)
		owner := r.elect(0, 1)
		first, second := r.submit(newRequest(WriteOnce)), r.submit(newRequest(Read))
		tries, _ := r.forwards(owner)
		r.answer(owner, tries[0], outcome)
		r.answer(owner, tries[1], msg.Answered)
		r.expectDone(second, OK)
		r.Pass(parttest.Step)
		r.expectDone(first, status)
	}
}
