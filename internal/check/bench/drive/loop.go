//go:build linux

package drive

import (
	"fmt"
	"math/rand/v2"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/check/bench/work"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/routing"
)

const (
	// maxEvents keeps a turn of the loop short, so that sending stays punctual.
	maxEvents = 256
	// tick is the longest sleep, and the period of the slow chores.
	tick = time.Millisecond
)

// loop is a worker's whole state. One goroutine uses it.
type loop struct {
	cfg     Config
	target  remote.Target
	worker  int
	plan    *work.Plan
	source  *work.Source
	routes  *Routes
	ids     *ids
	reports chan<- Report

	epoll   int
	events  [maxEvents]unix.EpollEvent
	scratch []byte
	// conns is indexed by file descriptor.
	conns     []*conn
	dirty     []*conn
	nodes     []*node
	turn      int
	dialed    chan dialed
	dialError string

	// now is read again after anything that takes time.
	now      time.Duration
	nextTick time.Duration
	paused   paused
	budget   routing.Budget
	// goClients is nil unless they carry the load.
	goClients *goClients
	// turnBegan is when the loop last stopped waiting.
	turnBegan time.Duration
	idle      []*task
	// open counts the tasks that have not ended.
	open int
	schedule
}

func newLoop(cfg Config, worker int, plan *work.Plan, shared *Shared, reports chan<- Report) (*loop, error) {
	target, err := cfg.Remote.Target()
	if err != nil {
		return nil, err
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("making an epoll: %w", err)
	}
	l := &loop{
		cfg: cfg, target: target, worker: worker, plan: plan, source: work.NewSource(plan, shared.ledger, worker), routes: shared.Routes,
		ids: newIDs(cfg.IDs, cfg.share(worker, cfg.Lanes)), reports: reports,
		epoll: epoll, scratch: make([]byte, readSize), dialed: make(chan dialed, maxDials*len(target.Addrs)),
	}
	l.depth, l.arrivals = cfg.Pipeline, rand.New(rand.NewPCG(^plan.Seed, uint64(worker)))
	conns, nodes := cfg.share(worker, cfg.Conns), len(target.Addrs)
	for i, addr := range target.Addrs {
		// Workers give their odd connections to different nodes.
		l.nodes = append(l.nodes, &node{addr: addr, want: max((conns+(i+worker)%nodes)/nodes, 1)})
	}
	if cfg.Clients > 0 {
		l.goClients, err = dialGoClients(&cfg, target, cfg.share(worker, cfg.Clients), l.source)
	}
	return l, err
}

// run returns only if the kernel refuses to poll.
func (l *loop) run(phases <-chan Phase) error {
	l.begin(<-phases)
	for {
		if err := l.poll(); err != nil {
			return fmt.Errorf("polling: %w", err)
		}
		l.now = Now()
		if l.now >= l.nextTick {
			l.nextTick = l.now + tick
			l.chores(phases)
		}
		for len(l.dialed) > 0 {
			d := <-l.dialed
			l.adopt(d)
			l.replenish(d.node)
		}
		l.collectCalls()
		l.dispatch()
		l.generate()
		l.flush()
	}
}

func (l *loop) chores(phases <-chan Phase) {
	for _, n := range l.nodes {
		l.watch(n)
		l.replenish(n)
	}
	l.losePatience()
	if l.active {
		l.report()
		return
	}
	select {
	case p := <-phases:
		l.begin(p)
	default:
	}
}

// poll waits for replies, but not beyond the next thing to do.
//
// Under an open loop it first sleeps out the turn without watching the sockets. A reply
// then wakes no one, which on loopback would be the server's work too.
func (l *loop) poll() error {
	wait := min(l.nextTick, l.nextWork()) - Now()
	if l.phase.Rate > 0 || l.viaGoClients() {
		l.sleep(l.turnBegan + l.cfg.Gather - Now())
		wait = min(l.nextTick, l.nextWork()) - Now()
	}
	if l.viaGoClients() {
		wait = 0
	}
	n, err := waitForEvents(l.epoll, l.events[:], wait)
	l.turnBegan = Now()
	for _, e := range l.events[:n] {
		if c := l.conns[e.Fd]; c != nil {
			l.ready(c, e.Events)
		}
	}
	return unlessBlocked(err)
}

// sleep is finer than Go's timers. It gives up its processor only if callers need it.
func (l *loop) sleep(d time.Duration) {
	switch t := unix.NsecToTimespec(int64(d)); {
	case d <= 0:
	case l.goClients != nil:
		_ = unix.Nanosleep(&t, nil) // A signal only makes the turn early.
	default:
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&t)), 0, 0)
	}
}

// waitForEvents is epoll_wait with a timeout finer than a millisecond. It hides
// the wait, at most a tick, from Go's scheduler, which would otherwise wake other
// threads to take over from this one thousands of times a second.
func waitForEvents(epoll int, events []unix.EpollEvent, wait time.Duration) (int, error) {
	if wait > 0 {
		timeout, fd := unix.NsecToTimespec(int64(wait)), unix.PollFd{Fd: int32(epoll), Events: unix.POLLIN}
		ready, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fd)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if n, err := result(ready, errno); n == 0 {
			return 0, err
		}
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return result(n, errno)
}
