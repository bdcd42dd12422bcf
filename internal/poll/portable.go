package poll

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/wait"
)

// portableWatcher has a goroutine wait in the runtime's poller for each thing that
// a socket is not ready for. These only report; reads and writes are as with epoll.
type portableWatcher struct {
	poller *Poller
	woken  chan struct{}
	timer  *time.Timer
}

func newPortableWatcher(p *Poller) (watcher, error) {
	w := &portableWatcher{poller: p, woken: make(chan struct{}, 1), timer: time.AfterFunc(time.Hour, p.Wake)}
	w.timer.Stop()
	return w, nil
}

func (p *portableWatcher) add(s *Socket) error {
	if s.task != nil {
		return errors.ErrUnsupported
	}
	s.file = os.NewFile(uintptr(s.fd), "socket")
	return nil
}

func (p *portableWatcher) await(s *Socket, over events) {
	raw, _ := s.file.SyscallConn() // fails only for a nil file
	if over&readable != 0 {
		go p.report(raw.Read, unix.POLLIN, s, readable)
	}
	if over&writable != 0 {
		go p.report(raw.Write, unix.POLLOUT, s, writable)
	}
}

// report asks the kernel first, because the runtime tells only of changes.
func (p *portableWatcher) report(until func(func(uintptr) bool) error, flag int16, s *Socket, news events) {
	err := until(func(fd uintptr) bool {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: flag}}, 0)
		return n != 0
	})
	if err != nil {
		news |= broken
	}
	p.poller.report(s, news)
	p.poller.rouse()
}

func (p *portableWatcher) remove(s *Socket) { s.file.Close() }

func (p *portableWatcher) gather(_ *Worker, block bool) {
	if block {
		<-p.woken
	}
}

func (p *portableWatcher) wake()                        { wait.Signal(p.woken) }
func (p *portableWatcher) setAlarm(after time.Duration) { p.timer.Reset(after) }
func (p *portableWatcher) close()                       { p.timer.Stop() }
