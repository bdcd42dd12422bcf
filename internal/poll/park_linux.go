package poll

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// parking lets an idle worker wait for an epoll instance in Go's own poller, where it
// keeps no thread or processor. The runtime watches outer, a second instance that holds
// only the first. That link is on only while a worker is parked, or every event would
// wake a thread of the runtime's as well.
type parking struct {
	source, outer int
	file          *os.File
	raw           syscall.RawConn
}

func newParking(source int) (*parking, error) {
	outer, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	// The runtime takes on a new file only if it is non-blocking, and setting a
	// deadline fails unless it has.
	err = errors.Join(unix.SetNonblock(outer, true), unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, source, new(unix.EpollEvent)))
	p := &parking{source: source, outer: outer, file: os.NewFile(uintptr(outer), "epoll")}
	p.raw, _ = p.file.SyscallConn() // fails only for a nil file
	if err = errors.Join(err, p.file.SetReadDeadline(time.Time{})); err != nil {
		p.file.Close()
		return nil, err
	}
	return p, nil
}

// waiter returns a function that calls found whenever the source may have events, until
// that is true. The runtime lets one caller at a time read a file, so the others wait behind it.
func (p *parking) waiter(found func() bool) (wait func()) {
	linked := false
	check := func(uintptr) bool {
		if !linked {
			p.link(unix.EPOLLIN)
		}
		linked = !found()
		if !linked {
			p.link(0)
		}
		return !linked
	}
	return func() { _ = p.raw.Read(check) } // fails only once closed
}

func (p *parking) link(events uint32) {
	_ = unix.EpollCtl(p.outer, unix.EPOLL_CTL_MOD, p.source, &unix.EpollEvent{Events: events}) // needs no memory, so it cannot fail
}
