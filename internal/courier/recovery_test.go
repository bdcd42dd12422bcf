package courier

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/routing"
)

// callInVain makes a call in each gap for so long, and keeps trying each for its patience, as a client would. No call is answered, but
// probes are if probesPass is set. It returns the number of calls, and stops early if one is sent to TCP.
func (f *quietFleet) callInVain(t *testing.T, gap, patience, length time.Duration, probesPass bool) (calls int, byTCP bool) {
	var open []*Call
	for began := f.now; f.now < began+length; f.now += time.Millisecond {
		if (f.now-began)%gap == 0 {
			calls, open = calls+1, append(open, &Call{Command: []byte("a command"), Deadline: f.now + patience})
		}
		open = slices.DeleteFunc(open, func(call *Call) bool {
			next, over, err := f.Advance(call, nil, f.now)
			if f.bytes += len(next.Packet); over {
				f.Forget(call)
				*call = Call{Command: call.Command, Deadline: call.Deadline, Avoid: call.Node, Past: call.Past}
				byTCP = byTCP || errors.Is(err, ErrNeedsTCP)
			}
			return over && f.now >= call.Deadline
		})
		if byTCP {
			break
		}
		for place := range f.probes {
			if probesPass {
				f.answerProbe(t, place)
				delete(f.probes, place)
			}
		}
	}
	return calls, byTCP
}

func TestRecoveryCostsNoMoreThanTheLoad(t *testing.T) {
	const length = 30 * time.Second
	for _, nodes := range []int{5, 18} {
		for _, gap := range []time.Duration{2500 * time.Millisecond, 100 * time.Millisecond} {
			f := newQuietFleet(t, nodes)
			calls, _ := f.callInVain(t, gap, 10*time.Second, length, false)
			if most := 2*calls*datagram.UsualSize + routing.RecoverySavings + routing.RecoveryFloor*int(length/time.Second); f.bytes > most {
				t.Errorf("among %d nodes, %d calls took %d bytes, not at most %d", nodes, calls, f.bytes, most)
			}
		}
	}
}

// No reply is prompt, so only those that a repeat has brought can pay for the next.
func TestABurstOfSlowWritesDrainsAfterABlip(t *testing.T) {
	const blip, took, limit = 500 * time.Millisecond, 45 * time.Millisecond, 5 * time.Second
	f := newQuietFleet(t, 5)
	for _, p := range f.view.peers {
		p.fastest = time.Millisecond
	}
	var open []*Call
	for range 200 {
		open = append(open, &Call{Command: []byte("a command")})
	}
	due := map[time.Duration][][]byte{}
	for began := f.now; len(open) > 0; f.now += time.Millisecond {
		if f.now > began+limit {
			t.Fatalf("%d calls are left", len(open))
		}
		for _, packet := range due[f.now] {
			f.answer(t, packet, datagram.Answered)
		}
		for place := range f.probes {
			if f.now >= began+blip {
				f.answerProbe(t, place)
			}
			delete(f.probes, place)
		}
		open = slices.DeleteFunc(open, func(call *Call) bool {
			next, over, err := f.Advance(call, nil, f.now)
			if next.Packet != nil && f.now >= began+blip {
				due[f.now+took] = append(due[f.now+took], next.Packet)
			}
			if over {
				f.Forget(call)
				*call = Call{Command: call.Command, Avoid: call.Node, Past: call.Past}
			}
			if over && err == nil {
				f.rules.Budget.Recovery.Earn(routing.CallShare)
			}
			return over && err == nil
		})
	}
}

func TestASmallBudgetGoesRoundAllMembers(t *testing.T) {
	f := newQuietFleet(t, 5)
	f.callInVain(t, time.Minute, time.Minute, 30*time.Second, false)
	last := slices.Clone(f.probed[len(f.probed)-5:])
	if slices.Sort(last); !slices.Equal(last, quietMembers) {
		t.Errorf("the probes went to %v", f.probed)
	}
}

func TestCallsThatAreGivenUpEarlyLeadToAVerdict(t *testing.T) {
	f := newQuietFleet(t, 5)
	f.callInVain(t, 5*time.Second, 100*time.Millisecond, 5*time.Second+time.Millisecond, false)
	same(t, f.wantsVerdict(f.view.peers[0], f.now), true)
}

func TestSeldomCallsLeadToAVerdictOnOneNode(t *testing.T) {
	f := newQuietFleet(t, 5)
	owner := f.view.peers[0]
	for f.shut(owner, f.now); len(f.probed) < 2; f.now += time.Hour {
		f.choose(0, nil, f.now)
	}
	same(t, f.wantsVerdict(owner, owner.exam.lastAt), true)
}

func TestLossesAddUpOverCalls(t *testing.T) {
	const patience = 2 * routing.LongestPatience
	if calls, byTCP := newQuietFleet(t, 5).callInVain(t, patience, patience, time.Minute, true); !byTCP || calls > mostLosses+1 {
		t.Errorf("after %d calls, TCP is used: %v", calls, byTCP)
	}
}

func TestASlowTCPCheckProvesNothingByItself(t *testing.T) {
	const took = 300 * time.Millisecond
	for _, oneReply := range []bool{false, true} {
		f := newQuietFleet(t, 5)
		f.shutAll(f.now)
		owner, began := f.view.peers[0], f.now
		for ; owner.state == shut; f.now += time.Second {
			f.examine(owner, f.now)
			same(t, f.checked(owner, took, f.now), false)
			if oneReply && f.now == began+lateVerdict/2 {
				f.examine(f.view.peers[1], f.now)
				f.answerProbe(t, 1)
				began = f.now
			}
			if oneReply = oneReply && f.view.peers[1].state == shut; f.now > began+time.Minute {
				t.Fatal("there is no verdict")
			}
		}
		if f.now < began+lateVerdict {
			t.Errorf("the verdict came after %v of silence", f.now-began)
		}
	}
}

func TestAFilterOfSmallPacketsIsFoundOut(t *testing.T) {
	t.Parallel()
	f := start(t, 3, routing.Silence)
	f.with(func() { f.network = losing(func(p packet) bool { return p.size < 1000 }) })
	f.awaitStanding(t, Blocked)
}
