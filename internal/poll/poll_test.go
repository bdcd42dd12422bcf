package poll

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/wait"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eachPoller(t *testing.T, test func(*testing.T, *Poller)) {
	for name, newPoller := range map[string]func() (*Poller, error){"native": New, "portable": NewPortable} {
		t.Run(name, func(t *testing.T) {
			p, err := newPoller()
			must(t, err)
			t.Cleanup(p.Close)
			test(t, p)
		})
	}
}

// echo sends back all that it receives.
type echo struct {
	socket *Socket
	owed   []byte
	full   bool
	err    error
}

func (e *echo) Begin(*Worker) {}
func (e *echo) End()          {}

func (e *echo) Received(data []byte) {
	e.owed = append(e.owed, data...)
	if !e.full {
		e.Writable()
	}
}

func (e *echo) Writable() {
	n, full, err := e.socket.Write(e.owed)
	e.owed, e.full = e.owed[n:], full
	e.err = errors.Join(e.err, err)
	e.socket.Watch(e.err == nil, full)
}

func (e *echo) Ended(err error) {
	e.err = err
	e.socket.Watch(false, e.full)
}

// serve adds an echo to p, and returns the other end, which has sent first already.
func serve(t *testing.T, p *Poller, config *tls.Config, first []byte) (*echo, Conn) {
	socket, far := connect(t, config, first)
	e := &echo{socket: socket}
	must(t, p.Add(socket, e))
	return e, far
}

func connect(t *testing.T, config *tls.Config, first []byte) (*Socket, Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	accepted, err := listener.Accept()
	must(t, err)
	near, far, sent := Wrap(accepted, tls.Server, config), Wrap(dialled, tls.Client, config), make(chan error)
	t.Cleanup(far.Drop)
	go func() {
		_, err := far.Write(first)
		sent <- err
	}()
	must(t, errors.Join(near.Handshake(t.Context()), <-sent))
	socket, err := near.Detach(0)
	must(t, err)
	t.Cleanup(func() { socket.Do(socket.Close) })
	return socket, far
}

// The other end reads nothing until it has written all, so the socket fills up.
func TestStreamSurvivesAFullSocketAndAHalfClose(t *testing.T) {
	dir := t.TempDir()
	must(t, creds.Create(dir, nil))
	bundle, err := creds.Load(dir)
	must(t, err)
	sent := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	eachPoller(t, func(t *testing.T, p *Poller) {
		for _, config := range []*tls.Config{nil, bundle.PeerTLS()} {
			e, far := serve(t, p, config, sent[:5])
			back := make(chan []byte)
			go func() {
				_, _ = far.Write(sent[5:]) // any failure shows in what comes back
				_ = far.Conn.(interface{ CloseWrite() error }).CloseWrite()
				all, _ := io.ReadAll(far)
				back <- all
			}()
			for w := p.NewWorker(64 << 10); e.err == nil || e.full; {
				w.Wait()
				w.Turn()
			}
			e.socket.CloseWrite()
			if got := <-back; !errors.Is(e.err, io.EOF) || !bytes.Equal(got, sent) {
				t.Errorf("%d bytes came back, and the input ended with %v", len(got), e.err)
			}
		}
	})
}

// patience only ends a test that would otherwise hang.
const patience = 30 * time.Second

// funcs is a Machine.
type funcs struct{ step, finish func() }

func (f funcs) Step(*Worker) time.Time {
	f.step()
	return time.Now().Add(time.Hour)
}

func (f funcs) Finish(*Worker) { f.finish() }

// eachPool tests with two workers, which divide their work by kind, and with more.
func eachPool(t *testing.T, test func(t *testing.T, p *Poller, workers int)) {
	for name, workers := range map[string]int{"a pair": 2, "three": 3} {
		t.Run(name, func(t *testing.T) {
			eachPoller(t, func(t *testing.T, p *Poller) { test(t, p, workers) })
		})
	}
}

func runPool(t *testing.T, p *Poller, workers int, m Machine) {
	var running sync.WaitGroup
	running.Go(func() { p.Run(t.Context(), workers, m) })
	t.Cleanup(running.Wait)
}

// ticker is a Machine that wants a step every millisecond.
type ticker chan struct{}

func (c ticker) Step(*Worker) time.Time {
	wait.Signal(c)
	return time.Now().Add(time.Millisecond)
}

func (ticker) Finish(*Worker) {}

func TestAnIdleMachineGetsTheStepsThatAreDue(t *testing.T) {
	eachPool(t, func(t *testing.T, p *Poller, workers int) {
		steps := make(ticker, 1)
		runPool(t, p, workers, steps)
		p.Wake()
		for i := range 50 {
			select {
			case <-steps:
			case <-time.After(patience):
				t.Fatalf("step %d never came", i)
			}
		}
	})
}

// The pauses let the workers block.
func TestNoWakeIsLost(t *testing.T) {
	eachPool(t, func(t *testing.T, p *Poller, workers int) {
		var wanted atomic.Bool
		seen := make(chan struct{}, 1)
		steps := 0 // The race detector would see two at once.
		runPool(t, p, workers, funcs{func() {
			steps++
			if wanted.Swap(false) {
				seen <- struct{}{}
			}
		}, func() {}})
		for round := range 2000 {
			if round%100 == 0 {
				time.Sleep(time.Millisecond)
			}
			wanted.Store(true)
			p.Wake()
			select {
			case <-seen:
			case <-time.After(patience):
				t.Fatalf("no step followed wake number %d", round)
			}
		}
	})
}

// Under the race detector this also shows that one worker at a time has a socket.
func TestOthersServeAndStepWhileTheDriverIsStuck(t *testing.T) {
	eachPool(t, func(t *testing.T, p *Poller, workers int) {
		var first atomic.Bool
		stuck := make(chan struct{})
		var steps atomic.Int64
		runPool(t, p, workers, funcs{func() { steps.Add(1) }, func() {
			if !first.Swap(true) {
				close(stuck)
				<-t.Context().Done()
			}
		}})
		p.Wake()
		<-stuck
		time.Sleep(absentAfter)
		p.Wake()
		var clients sync.WaitGroup
		defer func() {
			clients.Wait()
			if steps.Load() < 2 {
				t.Error("no other worker took over the steps")
			}
		}()
		for seed := range byte(8) {
			sent := make([]byte, 1<<20)
			_, _ = rand.NewChaCha8([32]byte{seed}).Read(sent)
			_, far := serve(t, p, nil, sent[:1])
			must(t, far.SetDeadline(time.Now().Add(patience)))
			clients.Go(func() {
				for piece := range slices.Chunk(sent[1:], 1000) {
					_, _ = far.Write(piece) // any failure shows in what comes back
				}
				got := make([]byte, len(sent))
				if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, sent) {
					t.Errorf("the echo differs: %v", err)
				}
			})
		}
	})
}

func TestAnOnlyWorkerThatBlocksHasAStandIn(t *testing.T) {
	eachPoller(t, func(t *testing.T, p *Poller) {
		var first atomic.Bool
		stuck, free, steps := make(chan struct{}), make(chan struct{}), make(chan struct{}, 1)
		runPool(t, p, 1, funcs{func() { wait.Signal(steps) }, func() {
			if !first.Swap(true) {
				p.MayBlock(func() {
					<-steps
					close(stuck)
					select {
					case <-free:
					case <-t.Context().Done():
					}
				})
			}
		}})
		p.Wake()
		<-stuck
		serves := func(when string) {
			_, far := serve(t, p, nil, []byte("x"))
			must(t, far.SetDeadline(time.Now().Add(patience)))
			if _, err := far.Read(make([]byte, 1)); err != nil {
				t.Fatalf("no echo %s: %v", when, err)
			}
			for range 2 { // The first may be an old one.
				p.Wake()
				select {
				case <-steps:
				case <-time.After(patience):
					t.Fatalf("no step %s", when)
				}
			}
		}
		serves("meanwhile")
		close(free)
		time.Sleep(2 * standInAfter)
		serves("afterwards")
	})
}

// recorder notes its turns.
type recorder struct {
	echo
	name  string
	order *[]string
}

func (r *recorder) End() { *r.order = append(*r.order, r.name) }

func TestWorkUnderWayComesBeforeNewWork(t *testing.T) {
	eachPoller(t, func(t *testing.T, p *Poller) {
		var order []string
		add := func(name string, add func(*Socket, Handler) error) *Socket {
			socket, _ := connect(t, nil, nil)
			must(t, add(socket, &recorder{echo{socket: socket}, name, &order}))
			return socket
		}
		add("new", p.Add)
		p.Schedule(add("scheduled", p.Add))
		add("urgent", p.AddUrgent)
		for w := p.NewWorker(1); len(order) < 3; {
			w.Turn()
		}
		if want := []string{"urgent", "scheduled", "new"}; !slices.Equal(order, want) {
			t.Errorf("served in the order %v", order)
		}
	})
}

func TestAPoolReadsFirstUnlessRepliesPileUp(t *testing.T) {
	p, err := New()
	must(t, err)
	t.Cleanup(p.Close)
	var order []string
	add := func(name string) *Socket {
		socket, _ := connect(t, nil, nil)
		must(t, p.Add(socket, &recorder{echo{socket: socket}, name, &order}))
		return socket
	}
	w, replies := p.NewWorker(1), make([]*Socket, mostDeferred+1)
	for i := range replies {
		replies[i] = add("reply")
	}
	for waiting, want := range map[int]string{mostDeferred: "input", mostDeferred + 1: "reply"} {
		for p.queues.length.Load() > 0 {
			w.Turn()
		}
		p.Schedule(replies[:waiting]...)
		add("input")
		order = nil
		w.serveInput(timeSlice)
		if order[0] != want {
			t.Errorf("with %d replies waiting, the first served was %s", waiting, order[0])
		}
	}
}

func TestSocketsThatWaitedBehindALongStepGetTheirTurn(t *testing.T) {
	p, err := New()
	must(t, err)
	t.Cleanup(p.Close)
	var order []string
	socket, _ := connect(t, nil, nil)
	must(t, p.Add(socket, &recorder{echo{socket: socket}, "input", &order}))
	w := p.NewWorker(1)
	for _, step := range []time.Duration{longStep - 1, longStep} {
		w.now = time.Now()
		w.makeUp(w.now.Add(-step))
		if served := len(order) > 0; served != (step == longStep) {
			t.Errorf("after a step of %v it served %v", step, order)
		}
	}
}

// restless always has more to do.
type restless struct {
	recorder
	poller *Poller
}

func (r *restless) End() {
	r.recorder.End()
	r.poller.Schedule(r.socket)
}

func TestNudgedSocketGoesLastButDoesNotStarve(t *testing.T) {
	eachPoller(t, func(t *testing.T, p *Poller) {
		var order []string
		w := p.NewWorker(1)
		quiet, _ := connect(t, nil, nil)
		must(t, p.Add(quiet, &recorder{echo{socket: quiet}, "nudged", &order}))
		w.Turn()
		order = nil
		p.Nudge(quiet)
		busy, _ := connect(t, nil, nil)
		must(t, p.Add(busy, &restless{recorder{echo{socket: busy}, "busy", &order}, p}))
		w.Turn()
		if slices.Index(order, "nudged") != len(order)-1 {
			t.Errorf("served as number %d of %d", slices.Index(order, "nudged")+1, len(order))
		}
	})
}

func TestIdleSocketLetsAWaitLastUntilItsTime(t *testing.T) {
	eachPoller(t, func(t *testing.T, p *Poller) {
		serve(t, p, nil, []byte("hello"))
		w, waits := p.NewWorker(64), 0
		for until := time.Now().Add(100 * time.Millisecond); time.Now().Before(until); waits++ {
			p.WakeAt(until)
			w.Wait()
			w.Turn()
		}
		if waits > 20 {
			t.Errorf("it woke %d times", waits)
		}
	})
}

func TestRestsFollowTheLoad(t *testing.T) {
	var workers [4]Worker
	p := pool{Poller: new(Poller), size: len(workers), driver: &workers[0]}
	// One caller, whose every event takes a short turn.
	now := time.Duration(0)
	for ; now < time.Second; now += 150 * time.Microsecond {
		ended := now + 30*time.Microsecond
		if next, _, _ := p.plan(&workers[1], now, ended, false); next > ended {
			t.Fatalf("a rest of %v at a light load", next-ended)
		}
	}
	// A crowd has kept every worker busy.
	p.load, p.loadAt = 2*float64(len(workers)), now
	for i, halves := range []time.Duration{2, 1, 2, 3} {
		if next, _, _ := p.plan(&workers[i], now, now, false); next != now+halves*longestGap/2 {
			t.Errorf("worker %d rests for %v", i, next-now)
		}
	}
	for waiting, want := range map[int32]time.Duration{backlog: longestGap / 3, backlog + 1: timeSlice} {
		p.queues.length.Store(waiting)
		if _, _, slice := p.plan(&workers[0], now, now, false); slice != want {
			t.Errorf("with %d sockets waiting, the driver serves them for %v", waiting, slice)
		}
	}
	if next, _, slice := p.plan(&workers[0], now, now, true); next != now || slice != 0 {
		t.Errorf("a driver that is behind rests for %v, and serves clients for %v", next-now, slice)
	}
}
