package courier

import (
	"errors"
	"net"
	"net/netip"
	"strconv"
	"syscall"
)

// askForBounces has the kernel queue the errors of ICMP, which it otherwise tells only to a connected socket.
func askForBounces(conn *net.UDPConn) {
	control(conn, func(fd int) { // They are only hints, and a socket without IPv6 refuses the second.
		_ = syscall.SetsockoptInt(fd, syscall.SOL_IP, syscall.IP_RECVERR, 1)
		_ = syscall.SetsockoptInt(fd, syscall.SOL_IPV6, syscall.IPV6_RECVERR, 1)
	})
}

// takeBounces empties that queue, and counts its entries. Each has the address to which a packet was sent.
func takeBounces(conn *net.UDPConn, bounced func(to netip.AddrPort)) (count int) {
	control(conn, func(fd int) {
		for ; ; count++ {
			_, _, _, to, err := syscall.Recvmsg(fd, nil, nil, syscall.MSG_ERRQUEUE|syscall.MSG_DONTWAIT)
			if err != nil {
				return
			}
			switch to := to.(type) {
			case *syscall.SockaddrInet4:
				bounced(netip.AddrPortFrom(netip.AddrFrom4(to.Addr), uint16(to.Port)))
			case *syscall.SockaddrInet6:
				bounced(netip.AddrPortFrom(netip.AddrFrom16(to.Addr).Unmap(), uint16(to.Port)))
			}
		}
	})
	return count
}

// control does nothing with a socket that is closed.
func control(conn *net.UDPConn, f func(fd int)) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}

// outlet sends one packet at a time, with no allocation after the first. The library's own write would wait for room in the socket's
// buffer, which packets for a dead link can fill for seconds. The zero value is ready.
type outlet struct {
	conn  *net.UDPConn
	raw   syscall.RawConn
	write func(fd uintptr)

	packet []byte
	to     syscall.Sockaddr
	v4     syscall.SockaddrInet4
	v6     syscall.SockaddrInet6
	err    error
}

// send takes a full queue on this machine for a loss on the way. That says nothing of the node.
func (o *outlet) send(conn *net.UDPConn, l Letter) error {
	if o.conn != conn {
		raw, err := conn.SyscallConn()
		if err != nil {
			return err
		}
		o.conn, o.raw = conn, raw
		o.write = func(fd uintptr) { o.err = syscall.Sendto(int(fd), o.packet, syscall.MSG_DONTWAIT, o.to) }
	}
	o.packet, o.to = l.Packet, o.addressOf(l.To)
	if err := o.raw.Control(o.write); err != nil || errors.Is(o.err, syscall.EAGAIN) || errors.Is(o.err, syscall.ENOBUFS) {
		return err
	}
	return o.err
}

// addressOf relies on Linux, where a socket for both families also takes the addresses of IPv4.
func (o *outlet) addressOf(to netip.AddrPort) syscall.Sockaddr {
	ip := to.Addr()
	if ip.Is4() {
		o.v4 = syscall.SockaddrInet4{Port: int(to.Port()), Addr: ip.As4()}
		return &o.v4
	}
	o.v6 = syscall.SockaddrInet6{Port: int(to.Port()), Addr: ip.As16()}
	if ip.Zone() != "" {
		index, _ := strconv.Atoi(ip.Zone()) // It is a number or a name.
		if link, err := net.InterfaceByName(ip.Zone()); err == nil {
			index = link.Index
		}
		o.v6.ZoneId = uint32(index)
	}
	return &o.v6
}
