package front

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxEvents bounds a batch, and so the time for which finished requests wait.
	maxEvents = 256
	// busyEvents is the batch size from which the loop is unlikely to sleep next.
	busyEvents = 8
)

// epoller watches all of a loop's sockets with one level-triggered epoll
// instance. A request then costs one read and one write, and no goroutine.
type epoller struct {
	fd   int
	bell *bell
	// pollOrListen is bound once, since a method value allocates.
	pollOrListen func(uintptr) bool

	sockets []*epollSocket // by file descriptor
	events  [maxEvents]unix.EpollEvent
	count   int
	buf     [readSize]byte
}

func newPlatformPoller(*loop) (poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &epoller{fd: fd}
	if p.bell, err = newBell(fd); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	p.pollOrListen = func(uintptr) (ready bool) { return p.poll() || !p.bell.listen(true) }
	return p, nil
}

func (p *epoller) close() {
	p.bell.file.Close()
	_ = unix.Close(p.fd) // nothing to lose
}

func (p *epoller) wait(maySleep bool) {
	if !maySleep || !p.bell.sleepUntil(p.pollOrListen) {
		p.poll()
	}
	if p.count >= busyEvents {
		p.bell.listen(false)
	}
}

func (p *epoller) wake() { p.bell.ring() }

// poll gathers events without waiting, and reports whether it is worth going on.
func (p *epoller) poll() bool {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), maxEvents, 0, 0, 0)
	if p.count = int(n); errno != 0 {
		p.count = 0
	}
	return n != 0
}

func (p *epoller) dispatch() {
	for _, event := range p.events[:p.count] {
		// Since wait, the descriptor may have been closed, and even used again.
		if e := p.sockets[event.Fd]; e != nil && e.serial == event.Pad {
			e.handle(event.Events)
		}
	}
}

// adopt moves the socket out of the runtime's poller, which would otherwise be
// woken for each request too.
func (p *epoller) adopt(conn net.Conn, s *session) (socket, error) {
	defer conn.Close()
	fd, err := duplicate(conn)
	if err != nil {
		return nil, err
	}
	e := &epollSocket{poller: p, session: s, fd: int32(fd), serial: int32(s.id)}
	if err := e.control(unix.EPOLL_CTL_ADD, unix.EPOLLIN); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	for len(p.sockets) <= fd {
		p.sockets = append(p.sockets, nil)
	}
	p.sockets[fd] = e
	return e, nil
}

func duplicate(conn net.Conn) (fd int, err error) {
	source, ok := conn.(syscall.Conn)
	if !ok {
		return 0, fmt.Errorf("a %T is not a socket", conn)
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return 0, err
	}
	var dupErr error
	err = raw.Control(func(original uintptr) { fd, dupErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(err, dupErr)
}
