//go:build linux

package drive

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/datagram"
)

// socketsPerAddress keeps the search for a free port short. Linux has 28,000 for each address.
const socketsPerAddress = 4096

// mostReady is how many sockets are read together.
const mostReady = 32

// udpSockets is a worker's UDP sockets, one for each client. Package poll is made for a few busy ones,
// and these are thousands that each get a packet now and then.
//
// Go's scheduler is not told of the system calls, which take a tick at most.
type udpSockets struct {
	epoll  int
	family int
	// loopback says that the nodes are on this machine, whose many addresses the sockets then share out.
	loopback bool
	worker   int
	opened   int
	// events have a socket's descriptor in Fd and its number in Pad. Each has its place in buffers.
	events  [mostReady]unix.EpollEvent
	buffers [mostReady][datagram.MaxSize]byte
}

func resolve(addr string) (netip.AddrPort, error) {
	found, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), found.AddrPort().Port()), nil
}

// newUDPSockets makes sockets that can reach nodes like the given one.
func newUDPSockets(node string, worker int) (*udpSockets, error) {
	addr, err := resolve(node)
	if err != nil {
		return nil, err
	}
	s := &udpSockets{family: unix.AF_INET6, worker: worker}
	if addr.Addr().Is4() {
		s.family, s.loopback = unix.AF_INET, addr.Addr().IsLoopback()
	}
	s.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return s, os.NewSyscallError("epoll_create", err)
}

// open returns a new socket. Its events bear the number of those opened before it.
func (s *udpSockets) open() (fd int, err error) {
	fd, err = unix.Socket(s.family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	var local unix.Sockaddr = &unix.SockaddrInet6{}
	if s.loopback {
		local = &unix.SockaddrInet4{Addr: [4]byte{127, 1, byte(s.worker), byte(1 + s.opened/socketsPerAddress)}}
	} else if s.family == unix.AF_INET {
		local = &unix.SockaddrInet4{}
	}
	// Events are by level, so one read for each is enough.
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd), Pad: int32(s.opened)}
	s.opened++
	return fd, errors.Join(os.NewSyscallError("bind", unix.Bind(fd, local)), os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, fd, &event)))
}

// await returns once a socket has a packet, after d, or after a signal.
func (s *udpSockets) await(d time.Duration) {
	watched, timeout := unix.PollFd{Fd: int32(s.epoll), Events: unix.POLLIN}, unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&watched)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
}

// ready lists some sockets that have packets. It never waits.
func (s *udpSockets) ready() []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.epoll), uintptr(unsafe.Pointer(&s.events)), uintptr(len(s.events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return s.events[:n]
}

// receive returns the next packet of the i-th socket that is ready, or nil.
func (s *udpSockets) receive(i int) []byte {
	fd, buffer := s.events[i].Fd, &s.buffers[i]
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(buffer)), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:n]
}

// send fails for an address that these sockets cannot reach.
func (s *udpSockets) send(fd int, packet []byte, to netip.AddrPort) unix.Errno {
	var raw unix.RawSockaddrInet6 // There is room for either family.
	switch {
	case s.family == unix.AF_INET6 && to.IsValid():
		raw.Family, raw.Addr = unix.AF_INET6, to.Addr().As16()
	case to.Addr().Is4():
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&raw)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Addr().As4()}
	}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&raw.Port))[:], to.Port())
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&packet[0])), uintptr(len(packet)), 0, uintptr(unsafe.Pointer(&raw)), unsafe.Sizeof(raw))
	return errno
}
