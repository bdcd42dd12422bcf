package courier

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// packet is one on its way to a fake node, or from it.
type packet struct {
	node, size int
	isReply    bool
	port       uint16
}

// network returns the delay of each copy of a packet that arrives.
type network func(packet) []time.Duration

var atOnce = []time.Duration{0}

// losing passes all packets but those.
func losing(lost func(packet) bool) network {
	return func(p packet) []time.Duration {
		if lost(p) {
			return nil
		}
		return atOnce
	}
}

// script answers a command, which has been taken once.
type script func(node int, args []string) datagram.Reply

func says(text string) datagram.Reply { return datagram.Reply{Body: []byte(text + "\r\n")} }

func echo(_ int, args []string) datagram.Reply {
	return datagram.Reply{Body: resp.AppendBulk(nil, args[1])}
}

// fakes is a cluster whose nodes have the real format and filter. The first owns every slot.
type fakes struct {
	*Courier
	nodes     []*fakeNode
	ended     context.Context
	stop      context.CancelCauseFunc
	tcpChecks atomic.Int64

	mu      sync.Mutex
	network network
	script  script
	keyring *datagram.Keyring
	// login is that of new tickets, and the only valid one. Without tickets, noTicket is the refusal.
	login    datagram.Login
	noTicket error
	logins   int
	hints    datagram.Hints
	events   map[Event]int
	// seen has the commands' packets that have reached a node.
	seen []packet
}

type fakeNode struct {
	addr   string
	tcp    net.Listener
	udp    *net.UDPConn
	filter *datagram.Filter
	// frozen leaves TCP checks unanswered. The network sees to the packets.
	frozen atomic.Bool
	// lag is how long it takes to answer one.
	lag atomic.Int64
}

// patient keeps a busy machine from adding attempts.
const patient = time.Minute

func newKeyring(t testing.TB) *datagram.Keyring {
	keyring, err := datagram.NewKeyring(datagram.NewSecret(), datagram.NewSecret())
	must(t, err)
	return keyring
}

// layOut returns fakes whose courier has yet to be used.
func layOut(t testing.TB, host string, nodes int, silence time.Duration) *fakes {
	f := &fakes{script: echo, network: losing(func(packet) bool { return false }), keyring: newKeyring(t), events: map[Event]int{}}
	f.ended, f.stop = context.WithCancelCause(t.Context())
	table := &routing.Table{Runs: []routing.Run{{Last: keyslot.Count - 1}}}
	f.Courier = New(f.ended, Config{Ticket: f.ticket, Notify: f.notify, Born: time.Now(), Rules: Rules{Budget: new(routing.Budget), Silence: silence}})
	for i := range nodes {
		n := listen(t, host)
		f.nodes, table.Nodes, table.Runs[0].Nodes = append(f.nodes, n), append(table.Nodes, routing.Node{Addr: n.addr}), append(table.Runs[0].Nodes, i)
	}
	for i := range nodes {
		go f.serve(i)
		go f.accept(f.nodes[i])
	}
	f.SetTable(table)
	return f
}

func start(t testing.TB, nodes int, silence time.Duration) *fakes {
	f := layOut(t, "127.0.0.1", nodes, silence)
	f.Start(t.Context())
	f.awaitOpen(t)
	return f
}

// awaitOpen stands in for the calls that would have the peers examined.
func (f *fakes) awaitOpen(t testing.TB) {
	eventually(t, "all peers are open", func() bool {
		f.Courier.mu.Lock()
		defer f.Courier.mu.Unlock()
		f.clerk.examineSome(f.now())
		return f.clerk.inState[open] == len(f.nodes)
	})
}

// listen finds a port that is free for both protocols.
func listen(t testing.TB, host string) *fakeNode {
	for {
		tcp, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
		must(t, err)
		t.Cleanup(func() { tcp.Close() })
		bound := tcp.Addr().(*net.TCPAddr)
		udp, err := net.ListenUDP("udp", &net.UDPAddr{IP: bound.IP, Port: bound.Port})
		if err == nil {
			t.Cleanup(func() { udp.Close() })
			_, port, _ := net.SplitHostPort(bound.String())
			return &fakeNode{addr: net.JoinHostPort(host, port), tcp: tcp, udp: udp, filter: datagram.NewFilter(1 << 20)}
		}
	}
}

// with changes the fakes' settings, or reads their records.
func (f *fakes) with(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fakes) ticket(context.Context, string) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.logins++
	return f.keyring.Issue(f.login), f.noTicket
}

func (f *fakes) notify(e Event) { f.with(func() { f.events[e]++ }) }

func (f *fakes) accept(n *fakeNode) {
	for {
		conn, err := n.tcp.Accept()
		if err != nil {
			return
		}
		f.tcpChecks.Add(1)
		go func() {
			defer conn.Close()
			_, _ = io.Copy(io.Discard, conn)
			time.Sleep(time.Duration(n.lag.Load()))
			if n.frozen.Load() {
				<-f.ended.Done()
			}
		}()
	}
}

func (f *fakes) serve(node int) {
	buffer := make([]byte, datagram.MaxSize)
	for {
		size, from, err := f.nodes[node].udp.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		f.pass(packet{node: node, size: size, port: from.Port()}, buffer[:size], func(request []byte) { f.answer(node, request, from) })
	}
}

func (f *fakes) pass(p packet, data []byte, arrive func([]byte)) {
	var delays []time.Duration
	f.with(func() { delays = f.network(p) })
	for _, delay := range delays {
		if data := slices.Clone(data); delay == 0 {
			arrive(data)
		} else {
			time.AfterFunc(delay, func() { arrive(data) })
		}
	}
}

func (f *fakes) answer(node int, request []byte, from netip.AddrPort) {
	if reply := f.replyTo(node, request); reply != nil {
		f.pass(packet{node, len(reply), true, from.Port()}, reply, func(reply []byte) {
			_, _ = f.nodes[node].udp.WriteToUDPAddrPort(reply, from) // as if it were lost
		})
	}
}

func (f *fakes) replyTo(node int, data []byte) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	var request datagram.Request
	if err := f.keyring.OpenRequest(data, &request); err != nil {
		return datagram.AppendNotice(nil, &request.Nonce)
	}
	var reply datagram.Reply
	filter := f.nodes[node].filter
	if len(request.Command) > 0 {
		f.seen = append(f.seen, packet{node: node, size: len(data)})
	}
	switch verdict := filter.Take(&request, f.now()); {
	case verdict == datagram.Repeated:
		return nil
	case request.Login() != f.login:
		reply.Status = datagram.LoggedOut
	case len(request.Command) == 0:
		reply.Status = datagram.Probed
	case verdict == datagram.Stale:
		reply.Status = datagram.Restamp
	default:
		command, _, _ := new(resp.Decoder).Decode(request.Command)
		var args []string
		for _, arg := range command.Elems {
			args = append(args, string(arg.Bytes))
		}
		reply = f.script(node, args)
	}
	reply.Stamp, reply.Hints = filter.Stamp(f.now()), f.hints
	return seal(&request, &reply, len(data))
}

func seal(request *datagram.Request, reply *datagram.Reply, room int) []byte {
	sealed := datagram.AppendReply(nil, &request.Nonce, reply, room)
	new(datagram.Sealer).Seal([]datagram.Unsealed{{Packet: sealed, Key: *request.ReplyKey()}})
	return sealed
}

// outcome is that of one Exchange.
type outcome struct {
	reply   string
	err     error
	inDoubt bool
}

func (f *fakes) exchange(ctx context.Context, name, key string) outcome {
	call := NewCall()
	defer call.Free()
	call.Command, call.Shape = resp.AppendCommand(call.Command, name, key), ShapeOf([]byte(name), key)
	reply, err := f.Exchange(ctx, call)
	return outcome{string(reply.Bytes), err, call.InDoubt}
}

// persist repeats a call that gets no answer, as a client would.
func (f *fakes) persist(t testing.TB, name, key string) (o outcome) {
	eventually(t, "a call has an outcome", func() bool {
		o = f.exchange(t.Context(), name, key)
		return !errors.Is(o.err, ErrSilent) && !errors.Is(o.err, ErrNoNode)
	})
	return o
}

// takeSeen also forgets them.
func (f *fakes) takeSeen() (seen []packet) {
	f.with(func() { seen, f.seen = f.seen, nil })
	return seen
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func same[T comparable](t testing.TB, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// eventually waits for a condition. Its limit only keeps a failure from hanging.
func eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for start := time.Now(); !condition(); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
