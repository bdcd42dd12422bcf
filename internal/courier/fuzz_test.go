package courier

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/routing"
)

// story puts a Clerk through the events that its input spells: anything that a Courier can do to it, in any order.
type story struct {
	Clerk
	t       *testing.T
	input   []byte
	now     time.Duration
	keyring *datagram.Keyring
	open    []*Call
	// sent has every packet, each of which may be answered at any time and any number of times.
	sent []Letter
	// examined has the peers whose examinations are running.
	examined []*Peer
}

func (*story) Notify(Event)     {}
func (*story) AskTicket(string) {}
func (*story) Changed()         {}

func (s *story) Examine(p *Peer, _ time.Duration) (stop func()) {
	p.exam.addrs = []netip.AddrPort{netip.MustParseAddrPort(p.name)}
	s.examined = append(s.examined, p)
	return func() { s.examined = slices.DeleteFunc(s.examined, func(other *Peer) bool { return other == p }) }
}

// draw returns a number below n.
func (s *story) draw(n int) int {
	if len(s.input) == 0 {
		return 0
	}
	b := s.input[0]
	s.input = s.input[1:]
	return int(b) % n
}

func oneOf[T any](s *story, choices ...T) T { return choices[s.draw(len(choices))] }

func storyAddr(node int) string { return fmt.Sprint("127.0.0.1:", 1+node) }

func (s *story) newTable() {
	table, first := new(routing.Table), s.draw(3)
	for i := range oneOf(s, 1, 2, 2, 3, 5, 20) {
		table.Nodes = append(table.Nodes, routing.Node{Addr: storyAddr(first + i)})
	}
	if s.draw(8) == 0 {
		table.Nodes = append(table.Nodes, table.Nodes[0])
	}
	for _, last := range []int{0, keyslot.Count - 1} {
		run, owner := routing.Run{First: min(last, 1), Last: last}, s.draw(len(table.Nodes))
		for i := range min(len(table.Nodes), 3) {
			run.Nodes = append(run.Nodes, (owner+i)%len(table.Nodes))
		}
		table.Runs = append(table.Runs, run)
	}
	s.SetIndex(routing.NewIndex(table), s.now)
}

func (s *story) newCall() {
	call := &Call{Command: make([]byte, oneOf(s, 20, 20, datagram.MaxCommand)), Slot: uint16(s.draw(2)), Avoid: oneOf(s, "", "", storyAddr(1))}
	s.open = append(s.open, call)
	s.advance(call)
}

func (s *story) advance(call *Call) {
	next, over, err := s.Advance(call, nil, s.now)
	switch {
	case over && err == nil && !call.decided:
		s.t.Fatal("a call has ended with neither a reply nor an error")
	case over:
		s.forget(call)
	case next.Wait <= 0:
		s.t.Fatalf("a call is to wait for %v", next.Wait)
	case next.Packet != nil:
		s.sent = append(s.sent, next.Letter)
	}
}

func (s *story) forget(call *Call) {
	s.Forget(call)
	s.open = slices.DeleteFunc(s.open, func(other *Call) bool { return other == call })
}

func (s *story) recent() Letter { return s.sent[len(s.sent)-1-s.draw(min(len(s.sent), 6))] }

func (s *story) reply() {
	var request datagram.Request
	must(s.t, s.keyring.OpenRequest(slices.Clone(s.recent().Packet), &request))
	reply := datagram.Reply{
		Status: datagram.Status(s.draw(int(datagram.BadTicket) + 1)), Stamp: datagram.Stamp{Run: uint64(s.draw(3)), Millis: oneOf[uint64](s, 0, 5000, 1<<63)},
		Body: oneOf(s, []byte("+OK\r\n"), []byte("-TRYAGAIN\r\n"), []byte("-OOM\r\n"), []byte("-"), nil, make([]byte, 600), make([]byte, 5000)),
	}
	if len(request.Command) == 0 && s.draw(4) > 0 {
		reply.Status = datagram.Probed
	}
	if name := datagram.NodeName(storyAddr(s.draw(4))); s.draw(4) == 0 {
		reply.Hints = datagram.Hints{Shed: uint8(s.draw(256)), Renew: s.draw(2) == 0, Roster: datagram.Name(s.draw(2))}
		reply.Hints.Route = datagram.Route{Node: name, First: uint16(s.draw(2)), Last: oneOf[uint16](s, 0, 9, 1<<16-1), Hot: s.draw(2) == 0}
	} else if s.draw(4) == 0 {
		reply.Hints.Away[0] = name
	}
	packet := datagram.AppendNotice(nil, &request.Nonce)
	if reply.Status != datagram.BadTicket {
		packet = seal(&request, &reply, datagram.UsualSize)
	}
	if call := s.Receive(packet, new(datagram.Reply), s.now); call != nil && s.draw(4) > 0 {
		s.advance(call)
	}
}

func (s *story) giveTicket() {
	ticket, err := datagram.ParseTicket(s.keyring.Issue(datagram.Login{}))
	must(s.t, err)
	s.tookTicket(oneOf(s, ticket, nil), s.now)
}

func (s *story) endAnExam() {
	p := oneOf(s, s.examined...)
	p.exam.stop()
	s.endExam(p, oneOf(s, undecided, undecided, absent, deaf), s.now)
}

func (s *story) step() {
	switch event := s.draw(32); {
	case event < 4:
		s.newCall()
	case event < 7 && len(s.open) > 0:
		s.advance(oneOf(s, s.open...))
	case event < 18 && len(s.sent) > 0:
		s.reply()
	case event < 23 && len(s.examined) > 0:
		s.sent = append(s.sent, s.sealProbes(oneOf(s, s.examined...), s.now)...)
	case event < 26 && s.tickets.asking:
		s.giveTicket()
	case event == 26 && len(s.examined) > 0:
		s.endAnExam()
	case event == 30 && len(s.examined) > 0:
		s.checked(oneOf(s, s.examined...), oneOf(s, time.Millisecond, time.Second), s.now)
	case event == 27 && len(s.sent) > 0:
		s.bounced(s.recent().To, s.now)
	case event == 28 && len(s.open) > 0:
		s.forget(oneOf(s, s.open...))
	case event == 29 && s.draw(4) == 0:
		s.newTable()
	default:
		s.now += oneOf[time.Duration](s, 1, 1, 20, 20, 50, 200, 200, 3000) * time.Millisecond
	}
}

func (s *story) check() {
	var inState [states]int
	awaited, calls := map[*Peer]int{}, 0
	for i, f := range s.inFlight {
		if a := f.attempt; int(a.place) != i || !a.awaited {
			s.t.Fatalf("flight %d is %+v", i, a)
		} else if a.call != nil {
			awaited[a.peer]++
		}
	}
	for _, p := range s.view.peers {
		inState[p.state]++
		same(s.t, p.awaited, awaited[p])
	}
	for _, call := range s.open {
		calls += min(call.sent, 1)
	}
	same(s.t, inState, s.inState)
	same(s.t, calls, s.calls)
	if s.tickets.current == nil && (inState[open] > 0 || s.begun) {
		s.t.Fatal("datagrams count as passing, with no ticket")
	}
}

func tell(t *testing.T, keyring *datagram.Keyring, input []byte) {
	s := &story{t: t, input: input, now: time.Second, keyring: keyring}
	s.Init(s, Rules{Budget: new(routing.Budget), Silence: routing.Silence})
	for s.newTable(); len(s.input) > 0 && !t.Failed(); s.check() {
		s.step()
	}
}

func FuzzClerk(f *testing.F) {
	keyring, random := newKeyring(f), rand.NewChaCha8([32]byte{})
	for range 300 {
		input := make([]byte, 3000)
		_, _ = random.Read(input) // It never fails.
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) { tell(t, keyring, input) })
}

func TestAReplyThatAsksForARepeatFindsTheTicketGone(t *testing.T) {
	f := newQuietFleet(t, 5)
	call := &Call{Command: []byte("a command")}
	first, _, _ := f.Advance(call, nil, f.now)
	f.shutAll(f.now)
	f.examine(f.view.peers[0], f.now)
	f.tickets.refused = true
	f.tookTicket(nil, f.now)
	f.answerProbe(t, 0)
	f.answer(t, first.Packet, datagram.Restamp)
	_, _, err := f.Advance(call, nil, f.now)
	same(t, err, ErrNeedsTCP)
}
