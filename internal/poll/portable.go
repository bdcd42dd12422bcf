package poll

import (
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// portableWatcher has a goroutine wait in the runtime's poller for each thing that
// a socket is watched for. These only report; reads and writes are as with epoll.
type portableWatcher struct {
	watches map[*Socket]*watch
	taken   []report
	woken   chan struct{}

	mu      sync.Mutex
	reports []report
}

type watch struct {
	file *os.File
	raw  syscall.RawConn
	// armed are the events for which a goroutine waits, or has reported.
	armed events
}

type report struct {
	socket *Socket
	ready  events
}

func newPortableWatcher() *portableWatcher {
	return &portableWatcher{watches: map[*Socket]*watch{}, woken: make(chan struct{}, 1)}
}

func (p *portableWatcher) add(s *Socket) error {
	w := &watch{file: os.NewFile(uintptr(s.fd), "socket")}
	w.raw, _ = w.file.SyscallConn() // fails only for a nil file
	p.watches[s] = w
	return p.change(s)
}

func (p *portableWatcher) change(s *Socket) error {
	w := p.watches[s]
	missing := s.wanted &^ w.armed
	if missing&readable != 0 {
		go p.await(w.raw.Read, unix.POLLIN, report{s, readable})
	}
	if missing&writable != 0 {
		go p.await(w.raw.Write, unix.POLLOUT, report{s, writable})
	}
	w.armed |= missing
	return nil
}

// await asks the kernel first, because the runtime tells only of changes.
func (p *portableWatcher) await(until func(func(uintptr) bool) error, flag int16, r report) {
	err := until(func(fd uintptr) bool {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: flag}}, 0)
		return n != 0
	})
	if err != nil {
		r.ready = broken
	}
	p.mu.Lock()
	p.reports = append(p.reports, r)
	p.mu.Unlock()
	p.wake()
}

func (p *portableWatcher) remove(s *Socket) {
	p.watches[s].file.Close()
	delete(p.watches, s)
}

func (p *portableWatcher) gather(handle func(*Socket, events, int)) {
	p.take()
	for _, r := range p.taken {
		if !r.socket.closed {
			handle(r.socket, r.ready&(r.socket.wanted|broken), len(p.taken))
		}
		if w := p.watches[r.socket]; w != nil {
			w.armed &^= r.ready
			_ = p.change(r.socket) // never fails
		}
	}
	clear(p.taken)
}

func (p *portableWatcher) take() {
	p.mu.Lock()
	defer p.mu.Unlock()
	count := min(len(p.reports), maxEvents)
	p.taken = append(p.taken[:0], p.reports[:count]...)
	if p.reports = slices.Delete(p.reports, 0, count); len(p.reports) > 0 {
		p.wake()
	}
}

func (p *portableWatcher) sleep(until time.Time) {
	var due <-chan time.Time
	if !until.IsZero() {
		due = time.After(time.Until(until))
	}
	select {
	case <-p.woken:
	case <-due:
	}
}

func (p *portableWatcher) wake() {
	select {
	case p.woken <- struct{}{}:
	default:
	}
}

func (p *portableWatcher) close() {}
