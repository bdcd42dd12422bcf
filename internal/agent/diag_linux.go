package agent

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file asks the kernel about another program's TCP socket, as sock_diag(7) describes. That needs no privilege.

const (
	// diagInfo is INET_DIAG_INFO, the attribute that holds a tcp_info, and receivedAt where that counts the bytes that have come.
	diagInfo   = 2
	receivedAt = unix.SizeofNlAttr + int(unsafe.Offsetof(unix.TCPInfo{}.Bytes_received))
)

// diagID is struct inet_diag_sockid. Its ports and addresses are in the network's order.
type diagID struct {
	OwnPort, PeerPort [2]byte
	Own, Peer         [16]byte
	Interface         uint32
	Cookie            [2]uint32
}

// diagRequest is a message with struct inet_diag_req_v2.
type diagRequest struct {
	Header                          unix.NlMsghdr
	Family, Protocol, Attributes, _ uint8
	States                          uint32
	ID                              diagID
}

// diagReply is one with struct inet_diag_msg. Attributes follow.
type diagReply struct {
	Header unix.NlMsghdr
	_      uint8
	State  uint8
	_      [2]uint8
	_      diagID
	_      uint32
	Unread uint32
	_      [3]uint32
}

// diagnosis is what the kernel tells of a socket.
type diagnosis struct {
	// read counts only if known is set.
	read  uint64
	known bool
	// closing is set if it has been shut for writing, and its peer has yet to hear of that.
	closing bool
}

// bytesRead returns how much the owner of a socket on this machine has read from it.
func bytesRead(own, peer netip.AddrPort) (read uint64, known bool) {
	// The kernel notes the unread bytes first, so it can count some as read that came in between. They are unread in the next answer.
	first, second := askKernel(own, peer), askKernel(own, peer)
	return min(first.read, second.read), second.known
}

func askKernel(own, peer netip.AddrPort) (d diagnosis) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return d
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, encodeRequest(own, peer)); err != nil {
		return d
	}
	message := make([]byte, 2<<10)
	n, err := unix.Read(fd, message) // The kernel has answered during the write.
	if err != nil {
		return d
	}
	return decodeReply(message[:n])
}

func encodeRequest(own, peer netip.AddrPort) []byte {
	const anyCookie = ^uint32(0)
	r := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, Attributes: 1 << (diagInfo - 1), ID: diagID{Cookie: [2]uint32{anyCookie, anyCookie}}}
	r.Header = unix.NlMsghdr{Len: uint32(binary.Size(r)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if own.Addr().Unmap().Is4() {
		r.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(r.ID.OwnPort[:], own.Port())
	binary.BigEndian.PutUint16(r.ID.PeerPort[:], peer.Port())
	copy(r.ID.Own[:], own.Addr().Unmap().AsSlice())
	copy(r.ID.Peer[:], peer.Addr().Unmap().AsSlice())
	message, _ := binary.Append(nil, binary.NativeEndian, r) // which fails only for a type without a fixed size
	return message
}

func decodeReply(message []byte) (d diagnosis) {
	var reply diagReply
	at, err := binary.Decode(message, binary.NativeEndian, &reply)
	if err != nil || reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return d
	}
	d.closing = reply.State == unix.BPF_TCP_FIN_WAIT1
	for attribute := (unix.NlAttr{}); at < len(message); at += (int(attribute.Len) + unix.NLA_ALIGNTO - 1) &^ (unix.NLA_ALIGNTO - 1) {
		if _, err := binary.Decode(message[at:], binary.NativeEndian, &attribute); err != nil || attribute.Len < unix.SizeofNlAttr {
			break
		}
		if field := at + receivedAt; attribute.Type == diagInfo && field+8 <= min(at+int(attribute.Len), len(message)) {
			received := binary.NativeEndian.Uint64(message[field:])
			d.read, d.known = received-min(uint64(reply.Unread), received), true
		}
	}
	return d
}
