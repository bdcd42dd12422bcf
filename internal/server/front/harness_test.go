package front

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
	"github.com/regrid/regrid/internal/server/front/topology"
	"github.com/regrid/regrid/internal/wire"
)

// patience only ends a test that would otherwise hang.
const patience = 30 * time.Second

// fakeBackend answers each request with its key, unless a test says otherwise.
type fakeBackend struct {
	server   *Server
	topology atomic.Pointer[topology.Topology]

	mu     sync.Mutex
	answer func(*engine.Request)
	// withhold, if set, reports whether it has taken a request, to answer it later.
	withhold func(*engine.Request) bool
	holding  bool
	held     []*engine.Request
	// scriptsStatus is that of the loaded scripts' register.
	scriptsStatus engine.Status
}

func answerWithKey(req *engine.Request) {
	req.Reply = op.AppendText(req.Reply, op.Bulk, req.Key[min(1, len(req.Key)):])
}

var scriptsKey = append([]byte{engine.SystemSpace}, "scripts"...)

// answerWithNoScripts gives nil for each step of a transaction.
func answerWithNoScripts(req *engine.Request) {
	var o op.Op
	var steps []byte
	count := 0
	o.Decode(req.Op)
	for items := wire.NewReader(o.Items); items.Len() > 0; items.Bytes() {
		steps, count = op.AppendNil(steps), count+1
	}
	req.Reply = append(op.AppendArray(req.Reply, count), steps...)
}

func (b *fakeBackend) Submit(reqs []*engine.Request) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.holding {
		b.held = append(b.held, reqs...)
	} else {
		b.complete(reqs)
	}
}

func (b *fakeBackend) complete(reqs []*engine.Request) {
	if b.withhold != nil {
		reqs = slices.DeleteFunc(slices.Clone(reqs), b.withhold)
	}
	for _, req := range reqs {
		req.Status, req.Reply = engine.OK, req.Reply[:0]
		if bytes.Equal(req.Key, scriptsKey) {
			answerWithNoScripts(req)
			req.Status = b.scriptsStatus
		} else {
			b.answer(req)
		}
	}
	b.server.Complete(reqs)
	b.server.poller.Wake()
}

func (b *fakeBackend) Topology() *topology.Topology { return b.topology.Load() }

func (*fakeBackend) Distance() time.Duration { return 0 }

func (b *fakeBackend) Admin(_ context.Context, verb string, body []byte) ([]byte, error) {
	if verb == "fail" {
		return nil, errors.New("two\r\nlines")
	}
	return fmt.Appendf(nil, "%s %s", verb, body), nil
}

// locked runs f while no request is being answered.
func (b *fakeBackend) locked(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

func (b *fakeBackend) answerWith(answer func(*engine.Request)) {
	b.locked(func() { b.answer = answer })
}

// hold keeps requests unanswered until release.
func (b *fakeBackend) hold() { b.locked(func() { b.holding = true }) }

func (b *fakeBackend) heldCount() (n int) {
	b.locked(func() { n = len(b.held) })
	return n
}

// release answers the held requests, the last one first.
func (b *fakeBackend) release() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := len(b.held) - 1; i >= 0; i-- {
		b.complete(b.held[i : i+1])
	}
	b.holding, b.held = false, nil
}

type noMachine struct{}

func (noMachine) Step(*poll.Worker) time.Time { return time.Now().Add(time.Hour) }
func (noMachine) Finish(*poll.Worker)         {}

// rig is a running server.
type rig struct {
	*fakeBackend
	t         testing.TB
	addr      string
	clientTLS *tls.Config
}

// variant is one way for bytes to reach a session.
type variant struct {
	name      string
	newPoller func() (*poll.Poller, error)
	tls       bool
}

var variants = []variant{
	{"native", poll.New, false},
	{"native-tls", poll.New, true},
	{"portable", poll.NewPortable, false},
	{"portable-tls", poll.NewPortable, true},
}

func eachVariant(t *testing.T, config Config, test func(*testing.T, *rig)) {
	for _, v := range variants {
		t.Run(v.name, func(t *testing.T) { test(t, v.start(t, config)) })
	}
}

func startRig(t testing.TB, config Config) *rig { return variants[0].start(t, config) }

func (v variant) start(t testing.TB, config Config) *rig {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	r := &rig{fakeBackend: &fakeBackend{answer: answerWithKey}, t: t, addr: listener.Addr().String()}
	if v.tls {
		config.TLS, r.clientTLS = selfSigned(t)
	}
	poller, err := v.newPoller()
	must(t, err)
	config.Workers = 2
	r.server = New(config, r.fakeBackend, poller)
	r.server.admission.MaxWait = patience
	working, stopWorking := context.WithCancel(context.Background())
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 4)) // the workers keep two
	var workers sync.WaitGroup
	workers.Go(func() { poller.Run(working, config.Workers, noMachine{}) })
	t.Cleanup(func() {
		stopWorking()
		workers.Wait()
		poller.Close()
	})
	served := make(chan error)
	go func() { served <- r.server.Serve(listener, ClientPort) }()
	t.Cleanup(func() {
		r.release()
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		must(t, r.server.Shutdown(ctx))
		if err := <-served; !errors.Is(err, ErrClosed) {
			t.Errorf("Serve returned %v", err)
		}
		r.await("all memory to be returned", func(s stats.Stats) bool { return s.Clients == 0 && (s.BufferedBytes == 0 || s.InFlight > 0) })
	})
	return r
}

func selfSigned(t testing.TB) (server, client *tls.Config) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	certificate, err := x509.ParseCertificate(der)
	must(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}},
		&tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// await polls the server's counters until they satisfy ok.
func (r *rig) await(what string, ok func(stats.Stats) bool) {
	r.t.Helper()
	for deadline := time.Now().Add(patience); !ok(r.server.Stats()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("gave up waiting for %s: %+v", what, r.server.Stats())
		}
	}
}

// awaitInput returns once so many bytes have been read, and the requests that they started have been submitted.
// A worker counts the bytes before that, but holds the session until after it.
func (r *rig) awaitInput(bytes uint64) {
	r.t.Helper()
	r.await("the input", func(s stats.Stats) bool { return s.BytesRead == bytes })
	r.server.eachSession(func(*session) {})
}

func (r *rig) awaitHeld(n int) {
	r.t.Helper()
	r.await(fmt.Sprint(n, " held requests"), func(stats.Stats) bool { return r.heldCount() == n })
}

type testClient struct {
	net.Conn
	t      testing.TB
	reader *resp.Reader
}

func (r *rig) dial() *testClient {
	conn, err := net.Dial("tcp", r.addr)
	must(r.t, err)
	r.t.Cleanup(func() { conn.Close() })
	must(r.t, conn.SetDeadline(time.Now().Add(patience)))
	c := &testClient{Conn: conn, t: r.t}
	if r.clientTLS != nil {
		c.Conn = tls.Client(conn, r.clientTLS)
	}
	c.reader = resp.NewReader(c.Conn)
	return c
}

func (c *testClient) sendRaw(text string) {
	c.t.Helper()
	_, err := io.WriteString(c, text)
	must(c.t, err)
}

func encode(line string) string { return string(resp.AppendCommand(nil, strings.Fields(line)...)) }

func (c *testClient) read() resp.Value {
	c.t.Helper()
	v, err := c.reader.Read()
	must(c.t, err)
	return v
}

func (c *testClient) do(line string) resp.Value {
	c.t.Helper()
	c.sendRaw(encode(line))
	return c.read()
}

// expect reads a reply for each of want. One that ends in "..." is a prefix.
func (c *testClient) expect(want ...string) {
	c.t.Helper()
	for _, w := range want {
		got := c.read().String()
		if prefix, ok := strings.CutSuffix(w, "..."); got != w && (!ok || !strings.HasPrefix(got, prefix)) {
			c.t.Fatalf("got %.200s, want %.200s", got, w)
		}
	}
}

// converse sends all the commands of a script at once, and checks the replies. Each
// line is "command -> reply".
func (c *testClient) converse(script string) {
	c.t.Helper()
	var commands string
	var replies []string
	for line := range strings.Lines(strings.TrimSpace(script)) {
		command, reply, _ := strings.Cut(line, "->")
		commands, replies = commands+encode(command), append(replies, strings.TrimSpace(reply))
	}
	c.sendRaw(commands)
	c.expect(replies...)
}

// takeTurns is converse, but awaits each reply. So no write is sent blindly behind a refusal.
func (c *testClient) takeTurns(script string) {
	c.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		c.converse(line)
	}
}

func (c *testClient) expectEnd() {
	c.t.Helper()
	if v, err := c.reader.Read(); !errors.Is(err, io.EOF) {
		c.t.Fatalf("got %v, %v, want the end of the stream", v, err)
	}
}
