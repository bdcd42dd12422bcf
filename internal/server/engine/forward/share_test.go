package forward

import (
	"bytes"
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/msg"
)

func (r *rig) submitReads(count int) (reads []*Request) {
	for i := range count {
		req := newRequest(Read)
		req.Session = uint64(100 + i)
		reads = append(reads, r.submit(req))
	}
	return reads
}

func TestACrowdSharesOneTryThroughAFailover(t *testing.T) {
	for _, outcome := range []msg.Outcome{msg.Answered, msg.Refused, msg.Misdirected} {
		r := newRig(t)
		owner := r.elect(0, 1)
		value, reads := bytes.Repeat([]byte("v"), r.Limits.LargeChange), r.submitReads(20)
		sent, _ := r.forwards(owner)
		if outcome == msg.Misdirected {
			r.router.OnReply(owner.Peer, &msg.Reply{Ticket: sent[0].Ticket, Outcome: outcome})
			owner, outcome = r.elect(1, 2), msg.Answered
			sent, _ = r.forwards(owner)
		}
		r.router.OnReply(owner.Peer, &msg.Reply{Ticket: sent[0].Ticket, Outcome: outcome, Reply: value})
		if len(sent) != 1 || len(r.router.Done) != len(reads) || r.router.Pending() > 0 {
			t.Fatalf("%d tries were sent, and their answer ended %d reads", len(sent), len(r.router.Done))
		}
		for _, req := range reads {
			if served := req.Status == OK && bytes.Equal(req.Reply, value); served != (outcome == msg.Answered) {
				t.Fatalf("after the outcome %d, a read has the status %d and %d bytes", outcome, req.Status, len(req.Reply))
			}
		}
	}
}

func TestAReadSharesNoTryThatCouldMissAWrite(t *testing.T) {
	other := func(change func(*Request)) func(*rig) {
		return func(r *rig) {
			req := newRequest(Read)
			change(req)
			r.submit(req)
		}
	}
	for name, c := range map[string]struct {
		between func(*rig)
		tries   int
	}{
		"the end of a batch": {func(r *rig) { r.router.LetGo() }, 2},
		"a write":            {other(func(req *Request) { req.Kind = WriteOnce }), 3},
		"another key":        {other(func(req *Request) { req.Key = []byte("uother") }), 3},
		"another read":       {other(func(req *Request) { req.Op = append(req.Op, 0) }), 3},
	} {
		r := newRig(t)
		owner := r.elect(0, 1)
		r.submitReads(1)
		c.between(r)
		r.submitReads(1)
		if sent, _ := r.forwards(owner); len(sent) != c.tries {
			t.Errorf("with %s between two reads, %d tries were sent", name, len(sent))
		}
	}
}

func TestReadsOfASmallValueAllReachItsOwner(t *testing.T) {
	r := newRig(t)
	owner := r.elect(0, 1)
	for _, wave := range []struct{ tries, reply int }{{1, 8}, {10, r.Limits.LargeChange}, {1, 8}} {
		r.submitReads(10)
		sent, _ := r.forwards(owner)
		if len(sent) != wave.tries {
			t.Fatalf("%d tries were sent, want %d", len(sent), wave.tries)
		}
		for _, m := range sent {
			r.router.OnReply(owner.Peer, &msg.Reply{Ticket: m.Ticket, Outcome: msg.Answered, Reply: make([]byte, wave.reply)})
		}
	}
}

func TestTheCopiesOfASharedReplyFitTheRoomForRequests(t *testing.T) {
	r := newRig(t)
	owner := r.elect(0, 1)
	r.Limits.PendingBytes = 4 * r.Limits.CostlyWindow
	r.submitReads(20)
	if sent, _ := r.forwards(owner); len(sent) != 5 {
		t.Errorf("%d tries were sent", len(sent))
	}
}
