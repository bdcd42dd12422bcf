package front

// This file measures the ways of driving sockets against each other. Build it with
// go test -c, and run TestMeasureServer and TestMeasureLoad on separate cores.

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/paxos"
	"github.com/regrid/regrid/internal/resp"
)

var (
	measureAddr  = flag.String("addr", "", "address to serve or load")
	measureMode  = flag.String("mode", "", "goroutines, or empty for epoll")
	measureLoops = flag.Int("loops", 0, "event loops")
	measureRound = flag.Duration("round", 0, "how long the backend takes for a batch")
	measureConns = flag.Int("conns", 8000, "connections")
	measureRate  = flag.Int("rate", 60000, "requests a second, for depth 0")
	measureDepth = flag.Int("depth", 0, "requests in flight on each connection; 0 is an open loop")
	measureProf  = flag.String("prof", "", "CPU profile")
)

const measureTime = 3 * time.Second

type batchingBackend struct {
	fakeBackend
	mu    sync.Mutex
	queue []*paxos.Request
	woken chan struct{}
}

func (b *batchingBackend) Submit(reqs []*paxos.Request) {
	b.mu.Lock()
	b.queue = append(b.queue, reqs...)
	b.mu.Unlock()
	select {
	case b.woken <- struct{}{}:
	default:
	}
}

func (b *batchingBackend) run() {
	var batch []*paxos.Request
	for range b.woken {
		b.mu.Lock()
		batch, b.queue = b.queue, batch[:0]
		b.mu.Unlock()
		if *measureRound > 0 && len(batch) > 0 {
			wait := unix.NsecToTimespec(int64(*measureRound))
			_ = unix.Nanosleep(&wait, nil)
		}
		for _, req := range batch {
			req.Reply = op.AppendInt(op.AppendInt(op.AppendInt(op.AppendArray(req.Reply[:0], 3), 1), 123456), 42)
		}
		b.server.Complete(batch)
	}
}

func cpuTime() (time.Duration, int64) {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Nvcsw
}

func TestMeasureServer(t *testing.T) {
	if *measureAddr == "" {
		t.Skip("needs -addr")
	}
	has := func(word string) bool { return strings.Contains(*measureMode, word) }
	b := &batchingBackend{woken: make(chan struct{}, 1)}
	if b.server = New(Config{Loops: *measureLoops}, b); has("goroutines") {
		b.server.newPoller = newGoroutinePoller
	}
	listener, err := net.Listen("tcp", *measureAddr)
	must(t, err)
	go b.run()
	go func() { _ = b.server.Serve(listener) }()
	for b.server.Stats().Commands == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(measureTime / 6)
	if *measureProf != "" {
		file, err := os.Create(*measureProf)
		must(t, err)
		must(t, pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	before := b.server.Stats()
	cpuBefore, switchesBefore := cpuTime()
	time.Sleep(measureTime * 2 / 3)
	cpu, switches := cpuTime()
	n := float64(b.server.Stats().Commands - before.Commands)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	fmt.Printf("cpu %5.2f us/req, sleeps %.3f/req, %5d B/conn\n", float64((cpu-cpuBefore).Microseconds())/n,
		float64(switches-switchesBefore)/n, int(memory.HeapAlloc+memory.StackInuse)/before.Clients)
	time.Sleep(measureTime / 4)
}

// TestMeasureLoad spins, so that its own wake-ups are not part of the latency.
func TestMeasureLoad(t *testing.T) {
	if *measureAddr == "" {
		t.Skip("needs -addr")
	}
	const replySize = len("*3\r\n:1\r\n:123456\r\n:42\r\n")
	request := resp.AppendCommand(nil, "ONCE", "pay-7f3a:1799152840123456", "REG.ADD", "promo:1234567", "1", "MAX", "1000000")
	many := slices.Repeat(request, max(*measureDepth, 1))
	poll, err := unix.EpollCreate1(0)
	must(t, err)
	type conn struct {
		fd, partial int
		sent        []time.Duration
	}
	conns := make([]conn, *measureConns)
	for i := range conns {
		c, err := net.Dial("tcp", *measureAddr)
		must(t, err)
		conns[i].fd, err = duplicate(c)
		must(t, err)
		c.Close()
		must(t, unix.EpollCtl(poll, unix.EPOLL_CTL_ADD, conns[i].fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(i)}))
	}
	time.Sleep(300 * time.Millisecond)
	start := time.Now()
	send := func(c *conn, n int) {
		for now := time.Since(start); len(c.sent) < max(*measureDepth, 1); {
			c.sent = append(c.sent, now)
		}
		if written, _ := unix.Write(c.fd, many[:n*len(request)]); written != n*len(request) {
			t.Fatal("short write")
		}
	}
	for i := 0; i < len(conns) && *measureDepth > 0; i++ {
		send(&conns[i], *measureDepth)
	}
	events, buf, latencies := make([]unix.EpollEvent, 64), make([]byte, 1<<18), make([]time.Duration, 0, 2e7)
	for next := time.Duration(0); time.Since(start) < measureTime; {
		for burst := 0; *measureDepth == 0 && burst < 4 && next < time.Since(start); burst++ {
			if c := &conns[rand.IntN(len(conns))]; len(c.sent) == 0 {
				send(c, 1)
				next += time.Duration(rand.ExpFloat64() * 1e9 / float64(*measureRate))
			}
		}
		ready, _ := unix.EpollWait(poll, events, 0)
		for _, event := range events[:max(ready, 0)] {
			c := &conns[event.Fd]
			size, _ := unix.Read(c.fd, buf)
			n, now := (c.partial+size)/replySize, time.Since(start)
			for _, sent := range c.sent[:n] {
				latencies = append(latencies, now-sent)
			}
			c.partial, c.sent = (c.partial+size)%replySize, slices.Delete(c.sent, 0, n)
			if *measureDepth > 0 && n > 0 {
				send(c, n)
			}
		}
	}
	time.Sleep(200 * time.Millisecond)
	total := len(latencies)
	latencies = latencies[total/6:]
	slices.Sort(latencies)
	at := func(q float64) int64 { return latencies[int(q*float64(len(latencies)))].Microseconds() }
	fmt.Printf("%8.0f/s p50 %4d p99 %5d p99.9 %5d us\n", float64(total)/measureTime.Seconds(), at(.5), at(.99), at(.999))
}
