package courier

import (
	"net"
	"net/netip"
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
