package poll

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// wantedBuffer lets a socket hold about 3,000 small packets, which is what comes in a pause of 50 ms. The kernel
// gives no more than net.core.rmem_max and wmem_max allow.
const wantedBuffer = 2 << 20

// ListenPackets opens so many UDP sockets on one address, among which the kernel divides the senders. It fills in a port of zero.
func ListenPackets(addr *net.UDPAddr, count int) ([]*Socket, error) {
	return listenWithOutlets("udp", addr, count, connectToSelf)
}

// listenWithOutlets gives each socket a second one by which to send. Linux tells a socket's watchers of each packet that has left it,
// under a lock that arriving packets take too. An outlet has no watcher, and gets no packets, since it is connected to itself.
// That takes a route to the address, which a floating one may not have yet. The socket then sends its own packets.
func listenWithOutlets(network string, addr *net.UDPAddr, count int, connect func(fd int) error) (sockets []*Socket, err error) {
	for err == nil && len(sockets) < count {
		var s *Socket
		if s, err = listenPackets(network, addr); err == nil {
			sockets = append(sockets, s)
			s.outlet, err = listenPackets(network, addr)
		}
	}
	for i := 0; err == nil && i < count; i++ { // A socket that is bound after this would get all senders.
		if s := sockets[i]; connect(s.outlet.fd) != nil {
			s.outlet.Close()
			s.outlet = nil
		}
	}
	if err != nil {
		for _, s := range sockets {
			s.Close()
		}
		return nil, err
	}
	return sockets, nil
}

func connectToSelf(fd int) error {
	self, err := unix.Getsockname(fd)
	if err != nil {
		return err
	}
	// The kernel would take this for ::1, which a host may lack.
	if all, ok := self.(*unix.SockaddrInet6); ok && all.Addr == [16]byte{} {
		all.Addr = netip.AddrFrom4([4]byte{127, 0, 0, 1}).As16()
	}
	return unix.Connect(fd, self)
}

func listenPackets(network string, addr *net.UDPAddr) (*Socket, error) {
	config := net.ListenConfig{Control: func(network, _ string, raw syscall.RawConn) (err error) {
		return errors.Join(raw.Control(func(fd uintptr) { err = setPacketOptions(int(fd), network, addr) }), err)
	}}
	conn, err := config.ListenPacket(context.Background(), network, addr.String())
	if err != nil {
		return nil, err
	}
	addr.Port = conn.LocalAddr().(*net.UDPAddr).Port
	return Wrap(conn.(*net.UDPConn), nil, nil).Detach(0)
}

func setPacketOptions(fd int, network string, addr *net.UDPAddr) error {
	set := func(level, option, value int) error { return unix.SetsockoptInt(fd, level, option, value) }
	err := errors.Join(set(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1), set(unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		set(unix.SOL_SOCKET, unix.SO_RCVBUF, wantedBuffer), set(unix.SOL_SOCKET, unix.SO_SNDBUF, wantedBuffer))
	// A socket on all addresses must answer from the one that was asked, or firewalls drop the answer.
	switch {
	case addr.IP != nil && !addr.IP.IsUnspecified():
		return err
	case network == "udp4":
		return errors.Join(err, set(unix.IPPROTO_IP, unix.IP_PKTINFO, 1))
	}
	return errors.Join(err, set(unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)) // It covers IPv4 too.
}

// ReceiveBuffer returns the bytes that the kernel lets a socket's unread input take.
func (s *Socket) ReceiveBuffer() int {
	bytes, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF) // a closed socket has none
	return bytes
}

// Path is the two ends of a packet.
type Path struct {
	// remote has room for either family.
	remote unix.RawSockaddrInet6
	// local is known only to a socket on all addresses. An IPv4 socket's takes the first four bytes.
	local    [16]byte
	hasLocal bool
}

// String returns the remote address.
func (p *Path) String() string {
	addr := netip.AddrFrom16(p.remote.Addr).Unmap()
	if p.remote.Family == unix.AF_INET {
		addr = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&p.remote)).Addr)
	}
	port := (*[2]byte)(unsafe.Pointer(&p.remote.Port))
	return netip.AddrPortFrom(addr, uint16(port[0])<<8|uint16(port[1])).String()
}

// Hash stands for the remote address.
func (p *Path) Hash() uint32 {
	size := unix.SizeofSockaddrInet6
	if p.remote.Family == unix.AF_INET {
		size = unix.SizeofSockaddrInet4
	}
	return uint32(xxh3.Hash(unsafe.Slice((*byte)(unsafe.Pointer(&p.remote)), size)))
}

// HostHash stands for the remote address without its port.
func (p *Path) HostHash() uint32 {
	if p.remote.Family == unix.AF_INET {
		return uint32(xxh3.Hash((*unix.RawSockaddrInet4)(unsafe.Pointer(&p.remote)).Addr[:]))
	}
	return uint32(xxh3.Hash(p.remote.Addr[:]))
}

// message is the kernel's mmsghdr.
type message struct {
	header unix.Msghdr
	length uint32
}

// control has room for a time stamp and a local address, and the alignment of their headers.
type control [10]uint64

func (c *control) bytes() []byte { return (*[unsafe.Sizeof(*c)]byte)(unsafe.Pointer(c))[:] }

// batch is the arguments of one system call.
type batch struct {
	messages [MostPackets]message
	vectors  [MostPackets]unix.Iovec
	controls [MostPackets]control
}

// prepare describes one packet to the kernel.
func (b *batch) prepare(i int, data []byte, path *Path, controlSize int) {
	b.vectors[i].Base = unsafe.SliceData(data)
	b.vectors[i].SetLen(len(data))
	header := &b.messages[i].header
	*header = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&path.remote)), Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[i], Iovlen: 1}
	if controlSize > 0 {
		header.Control = &b.controls[i].bytes()[0]
		header.SetControllen(controlSize)
	}
}

// Packets is one goroutine's buffers for receiving and sending.
type Packets struct {
	in, out  batch
	received [MostPackets]Packet
	// used is how many of the messages for input the kernel has changed.
	used int
	size int
	data []byte
}

// NewPackets returns buffers for packets of up to size bytes. Longer ones are received as empty.
func NewPackets(size int) *Packets {
	return &Packets{used: MostPackets, size: size, data: make([]byte, MostPackets*size)}
}

// Receive returns the packets that wait, up to MostPackets. They last until the next call.
func (p *Packets) Receive(s *Socket) []Packet {
	for i := range p.used {
		p.in.prepare(i, p.data[i*p.size:][:p.size], &p.received[i].Path, len(p.in.controls[i].bytes()))
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&p.in.messages)), MostPackets, unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 { // Mostly there is no packet. Any other error has cost one at most.
		p.used = 0
		return nil
	}
	p.used = int(count)
	now := time.Now().UnixNano()
	for i := range p.used {
		m, packet := &p.in.messages[i], &p.received[i]
		packet.Data = p.data[i*p.size:][:m.length]
		if m.header.Flags&unix.MSG_TRUNC != 0 {
			packet.Data = nil
		}
		packet.readControl(p.in.controls[i].bytes()[:m.header.Controllen], now)
	}
	return p.received[:p.used]
}

func (p *Packet) readControl(rest []byte, now int64) {
	p.Waited, p.Path.hasLocal = 0, false
	for len(rest) >= unix.SizeofCmsghdr {
		header, data, after, err := unix.ParseOneSocketControlMessage(rest)
		if err != nil {
			return
		}
		rest = after
		switch value := unsafe.Pointer(unsafe.SliceData(data)); {
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS:
			p.Waited = time.Duration(max(now-(*unix.Timespec)(value).Nano(), 0))
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO:
			// The kernel sends nothing from a broadcast address. With Spec_dst, every node of a subnet would answer one packet.
			copy(p.Path.local[:], (*unix.Inet4Pktinfo)(value).Addr[:])
			p.Path.hasLocal = true
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO:
			p.Path.local, p.Path.hasLocal = (*unix.Inet6Pktinfo)(value).Addr, true
		}
	}
}

// writeSource makes a control message that sends a packet from the path's local address, and returns its size.
func (c *control) writeSource(path *Path) int {
	if !path.hasLocal {
		return 0
	}
	header, value := (*unix.Cmsghdr)(unsafe.Pointer(c)), unsafe.Pointer(&c.bytes()[unix.CmsgLen(0)])
	size := unix.SizeofInet6Pktinfo
	if path.remote.Family == unix.AF_INET {
		header.Level, header.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo
		*(*unix.Inet4Pktinfo)(value) = unix.Inet4Pktinfo{Spec_dst: [4]byte(path.local[:])}
	} else {
		header.Level, header.Type = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO
		*(*unix.Inet6Pktinfo)(value) = unix.Inet6Pktinfo{Addr: path.local}
	}
	header.SetLen(unix.CmsgLen(size))
	return unix.CmsgSpace(size)
}

// Send passes up to MostPackets to the kernel, and returns how many it would not take. Those are lost, as they could be on the way.
func (p *Packets) Send(s *Socket, packets []Packet) (lost int) {
	for i := range packets {
		path := &packets[i].Path
		p.out.prepare(i, packets[i].Data, path, p.out.controls[i].writeSource(path))
	}
	for next := 0; next < len(packets); {
		first := unsafe.Pointer(&p.out.messages[next])
		sent, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(cmp.Or(s.outlet, s).fd), uintptr(first), uintptr(len(packets)-next), unix.MSG_DONTWAIT, 0, 0)
		if errno != 0 { // The error is that of the first alone.
			sent = 1
			lost++
		}
		next += int(sent)
	}
	return lost
}
