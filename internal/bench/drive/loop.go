//go:build linux

package drive

import (
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/bench/work"
	"github.com/regrid/regrid/internal/remote"
)

const (
	// maxEvents keeps a turn of the loop short, so that sending stays punctual.
	maxEvents = 64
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
	now       time.Duration
	nextTick  time.Duration
	postponed queue[*task]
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
		ids: newIDs(cfg.IDs == IDsUUID, cfg.share(worker, cfg.Lanes)), reports: reports,
		epoll: epoll, scratch: make([]byte, readSize), dialed: make(chan dialed, maxDials*len(target.Addrs)),
	}
	l.depth, l.arrivals = cfg.Pipeline, rand.New(rand.NewPCG(^plan.Seed, uint64(worker)))
	conns, nodes := cfg.share(worker, cfg.Conns), len(target.Addrs)
	for i, addr := range target.Addrs {
		// Workers give their odd connections to different nodes.
		l.nodes = append(l.nodes, &node{addr: addr, want: max((conns+(i+worker)%nodes)/nodes, 1)})
	}
	return l, nil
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
func (l *loop) poll() error {
	if wait := min(l.nextTick, l.nextWork()) - Now(); wait > 0 {
		// The timeout of epoll_wait is in milliseconds, which is too coarse.
		timeout := unix.NsecToTimespec(int64(wait))
		fds := [...]unix.PollFd{{Fd: int32(l.epoll), Events: unix.POLLIN}}
		if n, err := unix.Ppoll(fds[:], &timeout, nil); n <= 0 {
			return unlessBlocked(err)
		}
	}
	n, err := unix.EpollWait(l.epoll, l.events[:], 0)
	if err != nil {
		return unlessBlocked(err)
	}
	for _, e := range l.events[:n] {
		if c := l.conns[e.Fd]; c != nil {
			l.ready(c, e.Events)
		}
	}
	return nil
}
