//go:build !linux

package courier

import (
	"net"
	"net/netip"
)

// Elsewhere than on Linux, a killed node shows by its silence.

func askForBounces(*net.UDPConn) {}

func takeBounces(*net.UDPConn, func(netip.AddrPort)) int { return 0 }

type outlet struct{}

func (*outlet) send(conn *net.UDPConn, l Letter) error {
	_, err := conn.WriteToUDPAddrPort(l.Packet, l.To)
	return err
}
