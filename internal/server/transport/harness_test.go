package transport

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/release"
)

// patience is how long a test waits for what should take milliseconds.
const patience = 30 * time.Second

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type directory struct {
	cluster uint64
	banned  engine.NodeID
	addrs   sync.Map
	// behind is by how many versions the cluster is.
	behind atomic.Uint32
}

func (d *directory) Version() release.Version {
	return release.Current - release.Version(d.behind.Load())
}
func (d *directory) ClusterID() uint64                                { return d.cluster }
func (d *directory) MayLink(id engine.NodeID, _ release.Version) bool { return id != d.banned }

func (d *directory) PeerAddr(id engine.NodeID) (string, bool) {
	addr, _ := d.addrs.Load(id)
	text, ok := addr.(string)
	return text, ok
}

// end is a transport with a Handler that checks the session contract. The test
// is its driver, and counts silence for it too, so that no clock ends a link.
type end struct {
	*Transport
	*Port
	t        testing.TB
	worker   *poll.Worker
	runs     map[engine.NodeID]uint64
	downs    int
	received [][]byte
	// holds has it keep the frames themselves, as a shard does that has yet to step.
	holds bool
	held  []hub.Hold
}

func newEnd(t testing.TB, config Config) *end {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	config.Incarnation, config.Run = 1, max(config.Run, 1)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	config.Poller, err = poll.New()
	must(t, err)
	t.Cleanup(config.Poller.Close)
	e := &end{Transport: New(config, listener), t: t, worker: config.Poller.NewWorker(64 << 10), runs: map[engine.NodeID]uint64{}}
	e.Port = e.Transport.Port()
	config.Directory.(*directory).addrs.Store(config.ID, e.addr())
	e.workers.Go(e.acceptAll)
	t.Cleanup(e.Close)
	return e
}

func (e *end) Send(to engine.NodeID, frame []byte) {
	e.Port.Send(to, frame)
	e.Post()
}

func (e *end) addr() string { return e.listener.Addr().String() }

func (e *end) Up(id engine.NodeID, _, run uint64) {
	if e.runs[id] != 0 {
		e.t.Errorf("Up(%d) without Down", id)
	}
	e.runs[id] = run
}

func (e *end) Down(id engine.NodeID) {
	if e.runs[id] == 0 {
		e.t.Errorf("Down(%d) without Up", id)
	}
	delete(e.runs, id)
	e.downs++
}

func (e *end) Receive(from engine.NodeID, frame []byte, hold hub.Hold) error {
	if e.runs[from] == 0 {
		e.t.Errorf("a frame from %d outside a session", from)
	}
	if string(frame) == "bad" {
		return errors.New("bad")
	}
	if e.holds {
		hold.Keep()
		e.held = append(e.held, hold)
	} else {
		frame = bytes.Clone(frame)
	}
	e.received = append(e.received, frame)
	return nil
}

// until drives the ends until done is true.
func until(t testing.TB, done func() bool, ends ...*end) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(100 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting")
		}
		for _, e := range ends {
			e.serve()
			e.Take()
			e.Deliver(e)
		}
	}
}

// serve reads and writes the sockets, without waiting.
func (e *end) serve() {
	e.config.Poller.Wake()
	e.worker.Wait()
	e.worker.Turn()
}

func connect(t testing.TB, from, to *end) {
	t.Helper()
	until(t, func() bool {
		from.Dial(to.config.ID)
		return from.runs[to.config.ID] == to.config.Run && to.runs[from.config.ID] == from.config.Run
	}, from, to)
}

func newPair(t testing.TB, secure func() *tls.Config) (a, b *end) {
	d := &directory{cluster: 7}
	return newEnd(t, Config{ID: 1, Directory: d, TLS: secure}), newEnd(t, Config{ID: 2, Directory: d, TLS: secure})
}

func peerTLS(t testing.TB) func() *tls.Config {
	dir := t.TempDir()
	must(t, creds.Create(dir, nil))
	bundle, err := creds.Load(dir)
	must(t, err)
	return bundle.PeerTLS
}

func plainAndTLS(t *testing.T, test func(t *testing.T, a, b *end)) {
	for name, secure := range map[string]func() *tls.Config{"plain": nil, "tls": peerTLS(t)} {
		t.Run(name, func(t *testing.T) {
			a, b := newPair(t, secure)
			test(t, a, b)
		})
	}
}

// tryLink makes one attempt at a link, and returns why it failed.
func (e *end) tryLink(id engine.NodeID) error { return e.open(id, &dial{}) }

func always(config *tls.Config) func() *tls.Config { return func() *tls.Config { return config } }
