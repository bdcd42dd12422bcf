package front

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEvents bounds a batch, and so the time for which finished requests wait.
const maxEvents = 256

// epoller watches all of a loop's sockets with one level-triggered epoll
// instance. A request then costs one read and one write, and no goroutine.
type epoller struct {
	fd      int
	wakeFD  int
	file    *os.File
	parking syscall.RawConn
	// pollFunc is bound once, since a method value allocates.
	pollFunc func(uintptr) bool

	parkFD, timerFD int
	timer           syscall.RawConn
	timerFile       *os.File
	armed           bool
	sockets         []*epollSocket // by file descriptor
	events          [maxEvents]unix.EpollEvent
	count           int
	buf             [readSize]byte
}

// Experiments, to be removed once measured.
var (
	expBlocking, expCooked, expDeadline, expOneShot, expTimerFD, expYield bool
	expPause                                                              time.Duration
)

func newPlatformPoller(*loop) (poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &epoller{fd: fd, wakeFD: -1}
	p.pollFunc = p.poll
	if err := p.open(); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *epoller) open() (err error) {
	// The runtime polls a new file only if it is non-blocking.
	p.parkFD = p.fd
	if expOneShot {
		p.parkFD, _ = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		_ = unix.EpollCtl(p.parkFD, unix.EPOLL_CTL_ADD, p.fd, &unix.EpollEvent{})
	}
	p.timerFD, _ = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	p.timerFile = os.NewFile(uintptr(p.timerFD), "timer")
	p.timer, _ = p.timerFile.SyscallConn()
	if !expBlocking {
		err = unix.SetNonblock(p.parkFD, true)
	}
	p.file = os.NewFile(uintptr(p.parkFD), "epoll")
	if err != nil {
		return err
	}
	if p.parking, err = p.file.SyscallConn(); err != nil {
		return err
	}
	if p.wakeFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return os.NewSyscallError("eventfd", err)
	}
	// Each write is an edge, so the counter need never be read.
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, p.wakeFD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: -1})
}

func (p *epoller) close() {
	p.file.Close()
	_ = unix.Close(p.wakeFD) // nothing to lose
}

func (p *epoller) wait(maySleep bool) {
	if expYield {
		runtime.Gosched()
	}
	switch {
	case expTimerFD:
		if p.count == maxEvents {
			p.poll(0)
			return
		}
		p.armed = false
		_ = p.timer.Read(func(uintptr) bool {
			if p.armed {
				return true
			}
			spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(expPause))}
			_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timerFD), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
			p.armed = true
			return false
		})
		p.poll(0)
	case expPause > 0:
		ts := unix.NsecToTimespec(int64(expPause))
		if expCooked {
			_ = unix.Nanosleep(&ts, nil)
		} else {
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0)
		}
		p.poll(0)
	case !maySleep:
		p.poll(0)
	case expBlocking:
		n, _ := unix.EpollWait(p.fd, p.events[:], -1)
		p.count = max(n, 0)
	case expOneShot:
		if p.poll(0) {
			return
		}
		p.armed = false
		event := unix.EpollEvent{Events: unix.EPOLLIN}
		_ = p.parking.Read(func(uintptr) bool {
			if p.armed {
				return true
			}
			_ = unix.EpollCtl(p.parkFD, unix.EPOLL_CTL_MOD, p.fd, &event)
			p.armed = true
			return false
		})
		event.Events = 0
		_ = unix.EpollCtl(p.parkFD, unix.EPOLL_CTL_MOD, p.fd, &event)
		p.poll(0)
	default:
		p.count = 0
		if err := p.parking.Read(p.pollFunc); err != nil {
			_ = p.file.SetReadDeadline(time.Time{})
			p.poll(0)
		}
	}
}

func (p *epoller) poll(uintptr) (ready bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), maxEvents, 0, 0, 0)
	if p.count = int(n); errno != 0 {
		p.count = 0
	}
	return n != 0
}

func (p *epoller) wake() {
	if expPause > 0 {
		return
	}
	if expDeadline {
		_ = p.file.SetReadDeadline(time.Unix(1, 0))
		return
	}
	var one [8]byte
	binary.NativeEndian.PutUint64(one[:], 1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeFD), uintptr(unsafe.Pointer(&one)), 8)
}

func (p *epoller) dispatch() {
	for _, event := range p.events[:p.count] {
		if event.Fd < 0 {
			continue
		}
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
