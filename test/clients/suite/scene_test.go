package suite

import (
	"cmp"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/test/clients/proxy"
)

const (
	// A client has its default timeout, unless a case outlasts that and gives it enough, or wants it to give up.
	enough = 30 * time.Second
	brief  = 1500 * time.Millisecond

	down = "CLUSTERDOWN no majority"
)

// scene is one case with one client: a key, and a proxy before each node.
type scene struct {
	*testing.T
	driver    *driver
	kind, key string
	// host is a loopback address of the scene's own. Ports are used again at once, and the client of
	// a scene that has ended may go on dialling them.
	host    string
	nodes   []string
	proxies []*proxy.Proxy
	// direct is a client without proxies.
	direct *client.Client
	// ended releases what a script holds for good.
	ended chan struct{}
	began time.Time

	// mu is held while the script runs, so that may keep state.
	mu     sync.Mutex
	script proxy.Script
	// advertised is what the cluster's replies give as its nodes' addresses.
	advertised []string
	// ids are those of the key's writes, as they arrived.
	ids []string

	ops      []history.Op
	unknowns map[string]history.Op
	batches  uint32
}

func newScene(t *testing.T, nodes []string, d *driver, kind string) *scene {
	s := &scene{T: t, driver: d, kind: kind, key: rand.Text(), nodes: nodes, ended: make(chan struct{}), began: time.Now()}
	s.unknowns, s.host = map[string]history.Op{}, newHost()
	t.Cleanup(func() { close(s.ended) })
	for _, node := range nodes {
		p := s.startProxy(node, s.act)
		s.proxies, s.advertised = append(s.proxies, p), append(s.advertised, p.Addr)
	}
	var err error
	s.direct, err = client.Dial(t.Context(), client.Config{Addrs: nodes})
	must(t, err)
	t.Cleanup(s.direct.Close)
	return s
}

// hosts starts at random, since several suites run side by side.
var hosts, firstHost = new(atomic.Uint32), mathrand.Uint32N(1 << 20)

func newHost() string {
	n := firstHost + hosts.Add(1)
	return fmt.Sprintf("127.%d.%d.%d", 1+n>>14, n>>7&127, 1+n&127)
}

func (s *scene) startProxy(node string, script proxy.Script) *proxy.Proxy {
	p, err := proxy.Start(s.host, node, script)
	must(s.T, err)
	s.Cleanup(p.Close)
	return p
}

func (s *scene) act(c *proxy.Conn, command proxy.Command) (a proxy.Action) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isWrite(command) {
		s.ids = append(s.ids, command[1])
	}
	if s.script != nil {
		a = s.script(c, command)
	}
	if command.Is("CLUSTER") && !command.Is("CLUSTER", "ID") {
		a.Edit = s.readdress(s.advertised)
	}
	return a
}

var wholeAddress = regexp.MustCompile(`\$\d+\r\n127\.[.\d]+:\d+\r\n`)

// readdress gives the advertised addresses. Ports all have five digits, and lie above the numbers of slots.
func (s *scene) readdress(advertised []string) func(reply string) string {
	const own = "127.0.0.1"
	pairs := []string{string(resp.AppendBulk(nil, own)), string(resp.AppendBulk(nil, s.host)), own, s.host}
	for i, node := range s.nodes {
		_, from, _ := net.SplitHostPort(node)
		_, to, _ := net.SplitHostPort(advertised[i])
		pairs = append(pairs, ":"+from, ":"+to)
	}
	return func(reply string) string {
		reply = strings.NewReplacer(pairs...).Replace(reply)
		reply = wholeAddress.ReplaceAllStringFunc(reply, func(bulk string) string {
			return string(resp.AppendBulk(nil, strings.Fields(bulk)[1]))
		})
		if strings.HasPrefix(reply, "$") || strings.HasPrefix(reply, "=") { // a text, whose length has changed
			_, text, _ := strings.Cut(reply, "\r\n")
			return fmt.Sprint(reply[:1], len(text)-2, "\r\n", text)
		}
		return reply
	}
}

// routes reports whether the client runs on the Go client's engine, which calls each key's owner and hedges. Any other has a node of its own.
func (s *scene) routes() bool {
	return strings.HasPrefix(s.kind, "go") || strings.HasPrefix(s.kind, "agent")
}

// isWrite allows for a transaction, whose EXEC does not name the key. A scene writes no other but a lease's line.
func (s *scene) isWrite(command proxy.Command) bool { return command.Is("ONCE") }

func (s *scene) concernsKey(command proxy.Command) bool {
	return s.isWrite(command) || slices.Contains(command, s.key)
}

func (s *scene) play(script proxy.Script) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.script = script
}

// inTurn does the actions to the next writes, and then last to all that concerns the key.
func (s *scene) inTurn(last proxy.Action, actions ...proxy.Action) {
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if len(actions) > 0 && s.isWrite(command) {
			a, actions = actions[0], actions[1:]
		} else if len(actions) == 0 && s.concernsKey(command) {
			a = last
		}
		return a
	})
}

// locked reads what scripts write.
func locked[T any](s *scene, read func() T) T {
	s.mu.Lock()
	defer s.mu.Unlock()
	return read()
}

func (s *scene) start(r request) <-chan []result {
	r.Client, r.Key = s.key, s.key
	return s.driver.start(r)
}

func (s *scene) next(answers <-chan []result) []result {
	s.Helper()
	select {
	case results := <-answers:
		return results
	case <-time.After(patience):
		s.Fatal("the driver gave no answer")
		return nil
	}
}

// do wants a request to succeed.
func (s *scene) do(r request) {
	s.Helper()
	s.want(s.next(s.start(r)), "ok")
}

// open makes a client that has connected, and has learned of the nodes.
func (s *scene) open(r request) {
	s.Helper()
	if *byDatagram {
		s.openByDatagram(r)
	} else {
		s.openAsGiven(r)
	}
}

func (s *scene) openAsGiven(r request) {
	s.Helper()
	r.Op, r.Kind, r.Addr = "open", s.kind, cmp.Or(r.Addr, s.proxies[0].Addr)
	s.do(r)
	s.Cleanup(func() { s.next(s.start(request{Op: "close"})) })
	s.eventually("the client reads", func() bool {
		return s.next(s.start(request{Op: "send", Commands: [][]string{s.get()}}))[0].Error == ""
	})
}

func (s *scene) eventually(what string, done func() bool) {
	s.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatal("it never happened that", what)
		}
	}
}

func (s *scene) get() []string          { return []string{"REG.GET", s.key} }
func (s *scene) add() []string          { return []string{"REG.ADD", s.key, "1"} }
func (s *scene) set(value int) []string { return []string{"REG.SET", s.key, fmt.Sprint(value)} }

func (r result) class() string {
	switch {
	case r.ID != "":
		return "unknown"
	case r.Error != "":
		return "refused"
	case r.Value == false:
		return "not-run"
	}
	return "ok"
}

// want takes the class of each result, or several with | between.
func (s *scene) want(results []result, classes ...string) {
	s.Helper()
	if !slices.EqualFunc(results, classes, func(r result, want string) bool { return slices.Contains(strings.Split(want, "|"), r.class()) }) {
		s.Fatalf("got %+v, want %v", results, classes)
	}
}

func (s *scene) wantValue(want string) {
	s.Helper()
	value, err := s.direct.Get(s.Context(), s.key)
	must(s.T, err)
	if string(value.Data) != want {
		s.Errorf("the value is %q, want %q", value.Data, want)
	}
}
