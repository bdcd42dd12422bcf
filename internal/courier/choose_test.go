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

// quietFleet is a Clerk among many nodes, none of which answers. Its clock is the test's.
type quietFleet struct {
	Clerk
	now    time.Duration
	probed []int
}

var quietMembers = []int{0, 1, 2, 3, 4}

func newQuietFleet(t *testing.T, nodes int) *quietFleet {
	f := &quietFleet{now: time.Minute}
	table := &routing.Table{Runs: []routing.Run{{Last: keyslot.Count - 1, Nodes: quietMembers}}}
	for i := range nodes {
		table.Nodes = append(table.Nodes, routing.Node{Addr: fmt.Sprint("node:", i)})
	}
	ticket, err := datagram.ParseTicket(newKeyring(t).Issue(datagram.Login{}))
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
	f.ProbeOnce(p, p.addr, now)
	return nil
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
