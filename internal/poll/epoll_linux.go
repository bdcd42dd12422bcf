package poll

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epoller watches all sockets with one level-triggered epoll instance. A message
// then costs one read or one write, and no goroutine.
type epoller struct {
	*bell
	fd      int
	sockets map[int32]*Socket
	events  [maxEvents]unix.EpollEvent
}

func newNativeWatcher() (watcher, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	b, err := newBell(fd)
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return &epoller{bell: b, fd: fd, sockets: map[int32]*Socket{}}, nil
}

func (p *epoller) close() {
	p.bell.close()
	_ = unix.Close(p.fd) // nothing to lose
}

func (p *epoller) add(s *Socket) error {
	err := p.control(unix.EPOLL_CTL_ADD, s)
	if err == nil {
		p.sockets[int32(s.fd)] = s
	}
	return err
}

func (p *epoller) change(s *Socket) error { return p.control(unix.EPOLL_CTL_MOD, s) }

// remove does not leave it to close, because a child process between fork and exec
// would keep the socket in epoll. Failures leave nothing to do.
func (p *epoller) remove(s *Socket) {
	delete(p.sockets, int32(s.fd))
	_ = p.control(unix.EPOLL_CTL_DEL, s)
	_ = unix.Close(s.fd)
}

func (p *epoller) control(action int, s *Socket) error {
	event := unix.EpollEvent{Fd: int32(s.fd)}
	if s.wanted&readable != 0 {
		event.Events |= unix.EPOLLIN
	}
	if s.wanted&writable != 0 {
		event.Events |= unix.EPOLLOUT
	}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.fd, action, s.fd, &event))
}

func (p *epoller) gather(handle func(*Socket, events, int)) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), maxEvents, 0, 0, 0)
	if errno != 0 {
		return
	}
	for _, event := range p.events[:n] {
		// An earlier handler may have closed this socket.
		if s := p.sockets[event.Fd]; s != nil {
			handle(s, translate(event.Events), int(n))
		}
	}
}

func translate(flags uint32) (ready events) {
	if flags&unix.EPOLLIN != 0 {
		ready |= readable
	}
	if flags&unix.EPOLLOUT != 0 {
		ready |= writable
	}
	if flags&(unix.EPOLLERR|unix.EPOLLHUP) != 0 {
		ready |= broken
	}
	return ready
}

func receive(fd int, p []byte) (int, unix.Errno) { return transfer(unix.SYS_RECVFROM, fd, p) }
func send(fd int, p []byte) (int, unix.Errno)    { return transfer(unix.SYS_SENDTO, fd, p) }

// transfer cannot block, so the scheduler is not told of the call. Telling it wakes
// its monitor thread, which would take a slow call for a blocked one and wake another.
func transfer(call uintptr, fd int, p []byte) (int, unix.Errno) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}
