package link_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/liveness"
	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/paxos/msg"
)

// withNeighbours returns a node that shares a slot with two peers, and has heard them for a while.
func withNeighbours(t *testing.T) (r *parttest.Rig, a, b *parttest.Peer) {
	r = parttest.New(t)
	a, b = r.Connect(2), r.Connect(3)
	r.Found(0, 1, 2, 3)
	r.Pass(time.Second)
	return r, a, b
}

func countSuspicions(r *parttest.Rig) *int {
	count := new(int)
	r.OnLinkEvent = func(e liveness.Event) {
		if e.Kind == liveness.Suspected {
			*count++
		}
	}
	return count
}

// fillQueue makes the links busy, and adds to their round trips a delay that varies as a queue's does.
func fillQueue(r *parttest.Rig, queue time.Duration, peers ...*parttest.Peer) {
	r.OnStep = func() {
		for _, p := range peers {
			p.RoundTrip = queue + queue/2*(r.Clock.Now/(100*time.Millisecond)%2)
			r.Links.Send(p.Peer, 0, 0, &msg.Who{})
		}
	}
	r.Pass(time.Second)
}

func TestAFrozenPeerIsSuspectedOnTime(t *testing.T) {
	for phase := range time.Duration(5) {
		r, frozen, _ := withNeighbours(t)
		frozen.Flags = frame.Brisk
		r.Pass((10 + phase) * parttest.Step)
		frozen.Silent = true
		if took := r.Until("it is suspected", func() bool { return frozen.Suspect }); took != r.Limits.Suspicion {
			t.Errorf("it is suspected after %v", took)
		}
	}
}

func TestHeartbeatsThatAreOnTimeEarnPatienceOnlyWhileTheyAreAllThatComes(t *testing.T) {
	const heartbeat, longestGap = 10 * time.Millisecond, 15 * time.Millisecond
	for busyFor, extra := range map[time.Duration]time.Duration{0: heartbeat, 20 * parttest.Step: 0} {
		r, peer, _ := withNeighbours(t)
		suspicions := countSuspicions(r)
		peer.Flags = frame.Brisk
		for range 200 {
			peer.Silent = true
			r.Pass(longestGap - parttest.Step)
			peer.Silent = false
			r.Pass(parttest.Step)
		}
		r.Pass(busyFor)
		peer.Silent = true
		if took := r.Until("it is suspected", func() bool { return peer.Suspect }); took != r.Limits.Suspicion+extra || *suspicions != 1 {
			t.Errorf("after a busy spell of %v it is suspected in %v, and was so %d times", busyFor, took, *suspicions)
		}
	}
}

func TestOneMessageMakesALinkOfASmallClusterBrisk(t *testing.T) {
	r, peer, _ := withNeighbours(t)
	r.Links.Send(peer.Peer, 0, 0, &msg.Who{})
	r.Pass(parttest.Step)
	if !peer.Told.Has(frame.Brisk) {
		t.Error("the peer would wait long to suspect this node")
	}
}

func TestAPeerThatKeepsPausingIsSuspectedOnlyOnce(t *testing.T) {
	r, peer, _ := withNeighbours(t)
	suspicions := countSuspicions(r)
	peer.Flags = frame.Brisk
	for range 10 {
		r.Pass(100 * time.Millisecond)
		peer.Silent = true
		r.Pass(2 * r.Limits.Suspicion)
		peer.Silent = false
	}
	if *suspicions != 1 {
		t.Errorf("it was suspected %d times", *suspicions)
	}
}

// A full queue drops packets, and TCP sends one again only after 200 ms or more.
func TestAPacketThatIsLostInAQueueIsNoFailure(t *testing.T) {
	r, peer, other := withNeighbours(t)
	suspicions := countSuspicions(r)
	fillQueue(r, 50*time.Millisecond, peer, other)
	peer.Silent = true
	r.Pass(300 * time.Millisecond)
	if *suspicions != 0 {
		t.Error("the peer is suspected")
	}
}

func TestOnlyOnACalmNetworkIsASilentLinkTakenForACutOne(t *testing.T) {
	for queue, knocks := range map[time.Duration]bool{time.Millisecond: true, 50 * time.Millisecond: false} {
		r, silent, relay := withNeighbours(t)
		fillQueue(r, queue, silent, relay)
		silent.Silent = true
		r.Pass(time.Second)
		if sent := len(relay.Take(msg.KindRelay)); sent > 0 != knocks {
			t.Errorf("%d knocks have joined a queue of %v", sent, queue)
		}
	}
}

func TestAHopelessLinkIsRacedEvenBehindAQueue(t *testing.T) {
	r, late, relay := withNeighbours(t)
	fillQueue(r, 50*time.Millisecond, late, relay)
	fill := r.OnStep
	r.OnStep = func() {
		fill()
		late.RoundTrip *= 30
	}
	r.Pass(3 * time.Second)
	if len(relay.Take(msg.KindRelay)) == 0 {
		t.Error("no relay was tried")
	}
}

// The neighbour probably waits for the same CPU.
func TestACrowdedNodeMakesNoMoreWorkForASilentNeighbour(t *testing.T) {
	r, silent, relay := withNeighbours(t)
	r.Limits.Mesh = 2
	r.SetRoster(1, 2, 3)
	for i := range 20 {
		r.Pause(250 * time.Millisecond)
		r.Pass(50 * time.Millisecond)
		silent.Silent = i > 2
	}
	if knocks := len(relay.Take(msg.KindRelay)); knocks > 0 || !relay.Told.Has(frame.Resting) || silent.Heard() {
		t.Errorf("it has knocked %d times; it rests: %t; it hears the silent one: %t", knocks, relay.Told.Has(frame.Resting), silent.Heard())
	}
	r.Until("it knocks, now that it has a CPU", func() bool { return len(relay.Take(msg.KindRelay)) > 0 && !relay.Told.Has(frame.Resting) })
}

func TestAPacedLinkPromisesNoBriskHeartbeats(t *testing.T) {
	r, peer, other := withNeighbours(t)
	fillQueue(r, 50*time.Millisecond, peer, other)
	if peer.Told.Has(frame.Brisk) {
		t.Error("a frame promises the next soon")
	}
}

func TestANodeThatHearsFewOfItsNeighboursAsksForNoSlots(t *testing.T) {
	r := parttest.New(t)
	peer := r.Connect(2)
	r.Found(0, 1, 2, 3, 4, 5)
	r.Pass(200 * time.Millisecond)
	if !peer.Told.Has(frame.Unfit) {
		t.Error("it would take a slot, which it could not serve")
	}
	r.Connect(3)
	r.Until("it is fit", func() bool { return !peer.Told.Has(frame.Unfit) })
}

func TestManyRequestsAskForOneDial(t *testing.T) {
	r := parttest.New(t)
	for period := range time.Duration(1000) {
		r.Links.NeedFor(r.Links.Peer(2), time.Second+period)
	}
	if r.Pass(parttest.Step); r.Dials != 1 {
		t.Errorf("%d dials", r.Dials)
	}
}

func TestANeighbourThatIsSlowToDialGetsNoTunnel(t *testing.T) {
	r := parttest.New(t)
	relay := r.Connect(2)
	r.Found(0, 1, 2, 3)
	if took := r.Until("it knocks", func() bool { return len(relay.Take(msg.KindRelay)) > 0 }); took < 400*time.Millisecond {
		t.Errorf("it knocks after %v", took)
	}
}

func TestADeadTunnelIsGivenUpThoughItsRequestsFailFirst(t *testing.T) {
	const welcome, brief = 1, 20 * time.Millisecond
	r, relay, _ := withNeighbours(t)
	far := r.Links.Peer(9)
	r.OnStep = func() { r.Links.NeedFor(far, brief) }
	var knocks []parttest.Message
	r.Until("it knocks", func() bool {
		knocks = relay.Take(msg.KindRelay)
		return len(knocks) > 0
	})
	tunnel := knocks[0].Body.(*msg.Relay).Data[1:9]
	r.Hear(relay, &msg.Relayed{Packet: msg.Packet{Far: far.ID, Data: slices.Concat([]byte{welcome}, tunnel, make([]byte, 16))}})
	r.Until("the far node is suspected", func() bool { return far.Suspect })
	r.OnStep = func() {}
	r.Pass(time.Second)
	if r.Links.NeedFor(far, brief); far.Alive {
		t.Error("the next request would go into the same tunnel")
	}
}

// A knock goes through several relays at once, and the copies may arrive far apart.
func TestALateCopyOfAKnockReopensNoTunnel(t *testing.T) {
	const knock, welcome, far = 0, 1, 9
	r, relay, _ := withNeighbours(t)
	opens := func(kind byte, tunnel uint64) bool {
		packet := binary.LittleEndian.AppendUint64([]byte{kind}, tunnel)
		opened := false
		r.OnLinkEvent = func(e liveness.Event) { opened = opened || e.Kind == liveness.Connected && e.Peer.ID == far }
		r.Hear(relay, &msg.Relayed{Packet: msg.Packet{Far: far, Data: append(packet, make([]byte, 16)...)}})
		r.Pass(parttest.Step)
		return opened
	}
	r.Links.NeedFor(r.Links.Peer(far), time.Second)
	var knocks []parttest.Message
	r.Until("it knocks", func() bool {
		knocks = relay.Take(msg.KindRelay)
		return len(knocks) > 0
	})
	ours, theirs := binary.LittleEndian.Uint64(knocks[0].Body.(*msg.Relay).Data[1:]), uint64(7)
	if !opens(knock, theirs) || !opens(welcome, ours) {
		t.Fatal("of two knocks that cross, the lower node's does not win")
	}
	if opens(knock, theirs) {
		t.Error("the tunnel that both ends have given up is open again")
	}
}

// Requests that are refused at once need their owner only briefly, so its silence never adds up.
func TestAPeerThatIsNeededOffAndOnIsSoughtThroughItsGuide(t *testing.T) {
	r := parttest.New(t)
	r.Limits.Mesh = 1
	r.SetRoster(1, 2, 3, 4, 5, 6, 7, 8, 9) // The corners toward 5 are 2 and 4, which never answer.
	guide, far := r.Connect(3), r.Links.Peer(5)
	for range 5 {
		r.Links.NeedFor(guide.Peer, time.Second)
		r.Links.Introduce(far, guide.Peer)
		r.Links.NeedFor(far, 20*time.Millisecond)
		r.Pass(100 * time.Millisecond)
	}
	if len(guide.Take(msg.KindRelay)) == 0 {
		t.Error("only the corners are tried")
	}
}
