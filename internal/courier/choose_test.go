package courier

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/routing"
)

// quietFleet is a Clerk among many nodes, which answer only when told to. Its clock is the test's.
type quietFleet struct {
	Clerk
	now     time.Duration
	keyring *datagram.Keyring
	// probed lists the peers in turn, and probes has the last packet for each.
	probed []int
	probes map[int][]byte
	// bytes counts all that has been sent.
	bytes int
}

var quietMembers = []int{0, 1, 2, 3, 4}

func newQuietFleet(t *testing.T, nodes int) *quietFleet {
	f := &quietFleet{now: time.Minute, keyring: newKeyring(t), probes: map[int][]byte{}}
	table := &routing.Table{Runs: []routing.Run{{Last: keyslot.Count - 1, Nodes: quietMembers}}}
	for i := range nodes {
		table.Nodes = append(table.Nodes, routing.Node{Addr: fmt.Sprint("node:", i)})
	}
	ticket, err := datagram.ParseTicket(f.keyring.Issue(datagram.Login{}))
	must(t, err)
	f.Init(f, Rules{Budget: new(routing.Budget), Silence: routing.Silence})
	f.SetIndex(routing.NewIndex(table), f.now)
	f.tickets.gotAt = f.now
	f.Resume(ticket, make([]netip.AddrPort, nodes), f.now)
	return f
}

func (*quietFleet) Notify(Event)     {}
func (*quietFleet) AskTicket(string) {}
func (*quietFleet) Changed()         {}

func (f *quietFleet) Examine(p *Peer, now time.Duration) (stop func()) {
	f.probed = append(f.probed, p.place)
	f.probes[p.place] = f.ProbeOnce(p, p.addr, now)[0].Packet
	f.bytes += len(f.probes[p.place])
	return nil
}

func (f *quietFleet) shutAll(now time.Duration) {
	for _, p := range f.view.peers {
		f.shut(p, now)
	}
}

// firstStranger makes an attempt every millisecond, and returns how long it takes until one goes to no member.
func (f *quietFleet) firstStranger(t *testing.T) time.Duration {
	for began := f.now; f.now < began+time.Minute; f.now += time.Millisecond {
		p, found := f.choose(0, nil, f.now)
		switch {
		case found == notYet:
		case found != byDatagram:
			t.Fatalf("the attempt goes by way %d", found)
		case !slices.Contains(quietMembers, p.place):
			return f.now - began
		default:
			f.sender.Unanswered(p.place, f.now, f.now)
		}
	}
	t.Fatal("no other node is ever tried")
	return 0
}

func TestAmongManyNodesSlowMembersKeepTheirCalls(t *testing.T) {
	if took := newQuietFleet(t, 100).firstStranger(t); took < probeLife || took > 2*probeLife {
		t.Errorf("among many, another node got a call after %v", took)
	}
	if took := newQuietFleet(t, 16).firstStranger(t); took > routing.Silence {
		t.Errorf("among few, another node got a call only after %v", took)
	}
}

func TestAmongManyNodesACallAwaitsTheFirstProbeOfItsOwner(t *testing.T) {
	f := newQuietFleet(t, 100)
	for _, member := range quietMembers {
		f.shut(f.view.peers[member], time.Second)
	}
	if _, found := f.choose(0, nil, f.now); found != notYet || !slices.Equal(f.probed, quietMembers[:1]) {
		t.Fatalf("it goes by way %d, after probes of %v", found, f.probed)
	}
	f.now += routing.Silence
	if _, found := f.choose(0, nil, f.now); found != notYet || !slices.Equal(f.probed, quietMembers) {
		t.Fatalf("with the owner late, it goes by way %d, after probes of %v", found, f.probed)
	}
	f.setState(f.view.peers[3], open, f.now)
	if p, _ := f.choose(0, nil, f.now); p != f.view.peers[3] {
		t.Errorf("it does not go to the member that has answered")
	}
}

// answerProbe has a peer answer its last one now.
func (f *quietFleet) answerProbe(t *testing.T, place int) {
	f.answer(t, f.probes[place], datagram.Probed)
}

func (f *quietFleet) answer(t *testing.T, packet []byte, status datagram.Status) {
	var request datagram.Request
	must(t, f.keyring.OpenRequest(packet, &request))
	reply := seal(&request, &datagram.Reply{Status: status}, len(packet))
	f.Receive(reply, new(datagram.Reply), f.now)
}

func TestOneReplyEndsTheDoubtThatOneLateCallHasCastOnManyNodes(t *testing.T) {
	f := newQuietFleet(t, 100)
	f.shut(f.view.peers[99], f.now)
	call := &Call{Command: []byte("a command")}
	for began := f.now; f.inState[open] > 0 && f.now < began+time.Second; f.now += time.Millisecond {
		_, _, err := f.Advance(call, nil, f.now)
		must(t, err)
	}
	f.choose(0, nil, f.now)
	if f.inState[open] > 0 {
		t.Fatalf("after a second of silence, %d peers are open", f.inState[open])
	}
	f.answerProbe(t, 0)
	if open := f.inState[open]; open < 99-len(quietMembers) || f.view.peers[99].state != shut {
		t.Errorf("%d peers are open again, and the one that was shut before is in state %d", open, f.view.peers[99].state)
	}
}

func TestAmongManyNodesOnlyRepliesPayForManyProbes(t *testing.T) {
	f := newQuietFleet(t, 100)
	f.shutAll(f.now)
	const length = 10 * time.Second
	for end := f.now + length; f.now < end; f.now += time.Millisecond {
		f.choose(0, nil, f.now)
	}
	if most := (routing.RecoverySavings+routing.RecoveryFloor*int(length/time.Second))/datagram.MinSize + 1; len(f.probed) > most || len(f.probed) < most-1 {
		t.Fatalf("%d probes have gone unanswered in %v", len(f.probed), length)
	}
	for before := len(f.probed); ; f.now += time.Millisecond { // The last probe is too old for a prompt reply.
		if f.choose(0, nil, f.now); len(f.probed) > before {
			break
		}
	}
	for range 50 {
		f.answerProbe(t, f.probed[len(f.probed)-1])
		before := len(f.probed)
		for _, p := range f.view.peers {
			f.examine(p, f.now)
		}
		if len(f.probed) == before {
			t.Fatal("a reply has earned no probe")
		}
	}
}
