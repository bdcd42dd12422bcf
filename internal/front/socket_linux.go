package front

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

type epollSocket struct {
	poller     *epoller
	session    *session
	fd, serial int32
}

func (e *epollSocket) handle(events uint32) {
	switch {
	case events&unix.EPOLLIN != 0:
		e.read()
	case events&(unix.EPOLLERR|unix.EPOLLHUP) != 0:
		e.session.close()
	}
	if events&unix.EPOLLOUT != 0 {
		e.session.writable()
	}
}

// read reads once. If more is waiting, epoll says so again, after the other
// sockets have had their turn.
func (e *epollSocket) read() {
	buf := e.poller.buf[:]
	switch n, errno := e.transfer(unix.SYS_RECVFROM, buf); {
	case n > 0:
		e.session.received(buf[:n])
	case errno == 0:
		e.session.ended()
	case errno != unix.EAGAIN:
		e.session.close()
	}
}

func (e *epollSocket) write(p []byte) (n int, full bool, err error) {
	if len(p) == 0 {
		return 0, false, nil
	}
	n, errno := e.transfer(unix.SYS_SENDTO, p)
	if errno != 0 && errno != unix.EAGAIN {
		return 0, false, errno
	}
	return n, n < len(p), nil
}

// transfer cannot block, so the scheduler is not told of the call: it would take
// a slow one for a blocked one, and wake another thread.
func (e *epollSocket) transfer(call uintptr, p []byte) (int, unix.Errno) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	n, _, errno := unix.RawSyscall6(call, uintptr(e.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

func (e *epollSocket) watch(input, writable bool) error {
	var events uint32
	if input {
		events |= unix.EPOLLIN
	}
	if writable {
		events |= unix.EPOLLOUT
	}
	return e.control(unix.EPOLL_CTL_MOD, events)
}

func (e *epollSocket) control(action int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: e.fd, Pad: e.serial}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(e.poller.fd, action, int(e.fd), &event))
}

func (e *epollSocket) closeWrite() {
	_ = unix.Shutdown(int(e.fd), unix.SHUT_WR) // if it fails, the next read fails too
}

// close removes the socket from epoll itself, because a child process between fork
// and exec would keep it there. Failures leave nothing to do.
func (e *epollSocket) close() {
	e.poller.sockets[e.fd] = nil
	_ = e.control(unix.EPOLL_CTL_DEL, 0)
	_ = unix.Close(int(e.fd))
}
