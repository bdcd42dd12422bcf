package client

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// request is a command as a fake node received it.
type request struct {
	node int
	id   string   // from ONCE
	args []string // without ONCE and the id
}

// Special answers of a script.
const (
	hangUp = "hang up"
	freeze = "freeze"
)

// fakes is a set of nodes that answer as a script says. They deal with PING
// and CLUSTER ROUTES themselves.
type fakes struct {
	addrs  []string
	script func(request) string
	ended  chan struct{}
	// detours are off unless a test wants them, since a busy machine makes any node late.
	detours bool
	// keyring, if set, issues tickets.
	keyring *datagram.Keyring
	// delay is how long each answer is under way.
	delay atomic.Int64

	mu    sync.Mutex
	owner func(slot int) int
	// ids are the answers to CLUSTER ID, where they are not the usual one.
	ids   map[int]string
	log   []request
	conns int
	// loads go with the news. If it is nil, the nodes have none, as those of release 5.
	loads *routing.Loads
	// refreshes counts the other questions for routes.
	refreshes int
}

func startFakes(t testing.TB, nodes int, script func(request) string) *fakes {
	f := &fakes{script: script, owner: func(int) int { return 0 }, ended: make(chan struct{}), ids: map[int]string{}}
	t.Cleanup(func() { close(f.ended) })
	var listeners []net.Listener
	for range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { listener.Close() })
		listeners, f.addrs = append(listeners, listener), append(f.addrs, listener.Addr().String())
	}
	for node, listener := range listeners {
		go f.accept(node, listener)
	}
	return f
}

// inTurn is a script that gives the answers in order, and then repeats the last.
func inTurn(answers ...string) func(request) string {
	var mu sync.Mutex
	return func(request) string {
		mu.Lock()
		defer mu.Unlock()
		answer := answers[0]
		if len(answers) > 1 {
			answers = answers[1:]
		}
		return answer
	}
}

// dial never suspects a node unless the test sets Silence, since a busy machine
// would otherwise add attempts that the script does not expect.
func (f *fakes) dial(t testing.TB, config Config) *Client {
	config.Addrs, config.NoDetours = f.addrs[:1], !f.detours
	if config.Silence == 0 {
		config.Silence = time.Minute
	}
	c, err := Dial(t.Context(), config)
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func (f *fakes) accept(node int, listener net.Listener) {
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		f.mu.Lock()
		f.conns++
		f.mu.Unlock()
		go f.serve(node, socket)
	}
}

func (f *fakes) serve(node int, socket net.Conn) {
	defer socket.Close()
	last := make(chan struct{})
	close(last)
	for reader := resp.NewReader(socket); ; {
		command, err := reader.Read()
		if err != nil {
			return
		}
		r := request{node: node}
		for _, arg := range command.Elems {
			r.args = append(r.args, string(arg.Bytes))
		}
		switch answer := f.answer(r); answer {
		case hangUp:
			return
		case freeze:
			<-f.ended
			return
		default:
			write := func() { _, _ = socket.Write([]byte(answer + "\r\n")) } // the next read fails too
			if delay := time.Duration(f.delay.Load()); delay > 0 {
				earlier, written := last, make(chan struct{})
				last = written
				time.AfterFunc(delay, func() { <-earlier; write(); close(written) })
			} else {
				write()
			}
		}
	}
}

func (f *fakes) answer(r request) string {
	switch r.args[0] {
	case "PING":
		return "+PONG"
	case "COMMAND":
		return array(array(bulk("getdel"), integer(2), array("+write"), integer(1), integer(1), integer(1)))
	case "CLIENT":
		if r.args[1] == "TICKET" && f.keyring != nil {
			return bulk(string(f.keyring.Issue(datagram.Login{})))
		}
		return "-ERR unknown subcommand 'CAPA' for 'client'"
	case "CLUSTER":
		if r.args[1] == "ID" {
			return f.clusterOf(r.node)
		}
		return f.routes(r.args[2], len(r.args) > 3)
	case "ONCE":
		r.id, r.args = r.args[1], r.args[2:]
	}
	f.mu.Lock()
	f.log = append(f.log, r)
	f.mu.Unlock()
	return f.script(r)
}

// routes names an owner for each 256 slots, and the next node as the other member.
func (f *fakes) routes(tag string, news bool) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var t routing.Table
	for _, addr := range f.addrs {
		t.Nodes = append(t.Nodes, routing.Node{Addr: addr})
	}
	for slot := 0; slot < 16384; slot += 256 {
		t.Runs = append(t.Runs, routing.Run{Last: slot + 255, Nodes: []int{f.owner(slot), f.member(slot)}})
	}
	reply := t.Encode()
	if t.Tag == tag {
		reply = resp.AppendNull(nil, false)
	}
	switch {
	case !news:
		f.refreshes++
	case f.loads == nil:
		return "-ERR syntax error"
	default:
		reply = routing.AppendNews(nil, reply, *f.loads)
	}
	return strings.TrimSuffix(string(reply), "\r\n")
}

func (f *fakes) clusterOf(node int) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return cmp.Or(f.ids[node], bulk("ours"))
}

func (f *fakes) setCluster(node int, answer string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ids[node] = answer
}

func (f *fakes) member(slot int) int { return (f.owner(slot) + 1) % len(f.addrs) }

func (f *fakes) setOwner(owner func(slot int) int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.owner = owner
}

func (f *fakes) requests() []request {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.log)
}

func (f *fakes) count(name string) (n int) {
	for _, r := range f.requests() {
		if r.args[0] == name {
			n++
		}
	}
	return n
}

func integer(n int) string { return ":" + strconv.Itoa(n) }

func bulk(s string) string { return fmt.Sprintf("$%d\r\n%s", len(s), s) }

func array(elems ...string) string {
	return strings.Join(append([]string{"*" + strconv.Itoa(len(elems))}, elems...), "\r\n")
}

func integers(numbers ...int) string {
	var elems []string
	for _, n := range numbers {
		elems = append(elems, integer(n))
	}
	return array(elems...)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits for a condition. Its limit only keeps a failure from hanging.
func eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for start := time.Now(); !condition(); time.Sleep(time.Millisecond) {
		if time.Since(start) > 30*time.Second {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func parallel(n int, work func(int)) {
	var group sync.WaitGroup
	for i := range n {
		group.Go(func() { work(i) })
	}
	group.Wait()
}
