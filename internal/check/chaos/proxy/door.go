//go:build linux

package proxy

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"
)

// Packet is what a PacketRule knows of a datagram.
type Packet struct {
	Host Host
	// Reply says that it comes from the host. Otherwise it goes there.
	Reply bool
	Size  int
}

// PacketRule returns the delay of each copy of a datagram that arrives. With none it is lost.
type PacketRule func(Packet) []time.Duration

// Pass is the fate of a packet that a rule leaves alone.
var Pass = []time.Duration{0}

const (
	// mostCopies bounds what several rules together make of one packet.
	mostCopies = 8
	// mappingLasts is how long a client keeps the address by which the host knows it, while no reply comes.
	mappingLasts  = time.Minute
	largestPacket = 2 << 10
	// portTries bounds the search for a port that is free for both TCP and UDP.
	portTries = 20
)

// Door stands at the address that a host gives its clients, as a NAT does. It passes their
// connections on untouched, and their datagrams under the network's packet rules.
type Door struct {
	network     *Network
	host        Host
	connections string
	datagrams   *net.UDPAddr
	listener    net.Listener
	outer       *net.UDPConn

	// mu guards inner, which has a socket toward the host for each client. It is nil after Close.
	mu    sync.Mutex
	inner map[netip.AddrPort]*net.UDPConn
}

// OpenDoor listens at addr for the clients of a host, which takes connections at one address and datagrams at another.
func (n *Network) OpenDoor(addr string, host Host, connections, datagrams string) (d *Door, err error) {
	d = &Door{network: n, host: host, connections: connections, inner: map[netip.AddrPort]*net.UDPConn{}}
	if d.datagrams, err = net.ResolveUDPAddr("udp", datagrams); err != nil {
		return nil, err
	}
	err = d.listen(addr)
	for tries := 1; err != nil && strings.HasSuffix(addr, ":0") && tries < portTries; tries++ {
		err = d.listen(addr)
	}
	if err != nil {
		return nil, err
	}
	go d.accept()
	go d.carryRequests()
	return d, nil
}

func (d *Door) listen(addr string) (err error) {
	if d.listener, err = net.Listen("tcp", addr); err != nil {
		return err
	}
	if d.outer, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(d.listener.Addr().(*net.TCPAddr).AddrPort())); err != nil {
		d.listener.Close()
	}
	return err
}

// Addr is where clients reach the door.
func (d *Door) Addr() string { return d.listener.Addr().String() }

// Close loses the datagrams on their way. Connections last until either end closes them.
func (d *Door) Close() {
	d.listener.Close()
	d.outer.Close()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, socket := range d.inner {
		socket.Close()
	}
	d.inner = nil
}

func (d *Door) accept() {
	for {
		conn, err := d.listener.Accept()
		if err != nil {
			return
		}
		go d.join(conn)
	}
}

func (d *Door) join(in net.Conn) {
	defer in.Close()
	out, err := net.Dial("tcp", d.connections)
	if err != nil {
		return
	}
	go func() {
		defer out.Close()
		_, _ = io.Copy(out, in) // However it ends, so does the connection.
	}()
	_, _ = io.Copy(in, out)
}

func (d *Door) carryRequests() {
	for buf := make([]byte, largestPacket); ; {
		size, client, err := d.outer.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		if socket := d.socketFor(client); socket != nil {
			d.carry(buf[:size], false, socket, d.datagrams.AddrPort())
		}
	}
}

// socketFor returns nil if there can be none.
func (d *Door) socketFor(client netip.AddrPort) *net.UDPConn {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.inner == nil || d.inner[client] != nil {
		return d.inner[client]
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: d.datagrams.IP})
	if err != nil {
		return nil
	}
	d.inner[client] = socket
	go d.carryReplies(socket, client)
	return socket
}

func (d *Door) carryReplies(socket *net.UDPConn, client netip.AddrPort) {
	defer socket.Close()
	for buf := make([]byte, largestPacket); socket.SetReadDeadline(time.Now().Add(mappingLasts)) == nil; {
		size, err := socket.Read(buf)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			d.mu.Lock()
			delete(d.inner, client)
			d.mu.Unlock()
		}
		if err != nil {
			return
		}
		d.carry(buf[:size], true, d.outer, client)
	}
}

func (d *Door) carry(data []byte, reply bool, through *net.UDPConn, to netip.AddrPort) {
	data, to = bytes.Clone(data), netip.AddrPortFrom(to.Addr().Unmap(), to.Port())
	send := func() { _, _ = through.WriteToUDPAddrPort(data, to) } // A failure is one more loss.
	for _, delay := range d.network.fate(Packet{Host: d.host, Reply: reply, Size: len(data)}) {
		if delay == 0 {
			send()
		} else {
			time.AfterFunc(delay, send)
		}
	}
}

// ImposeOnPackets adds a rule for the datagrams at all doors, and returns the function that
// lifts it. Each rule acts on the copies that earlier ones have made. Those on their way outlast it.
func (n *Network) ImposeOnPackets(rule PacketRule) (lift func()) {
	return impose(n, &n.packetRules, &rule)
}

func (n *Network) fate(p Packet) []time.Duration {
	n.mu.RLock()
	defer n.mu.RUnlock()
	copies := Pass
	for _, rule := range n.packetRules {
		var next []time.Duration
		for _, before := range copies {
			for _, delay := range (*rule)(p) {
				next = append(next, before+delay)
			}
		}
		copies = next[:min(len(next), mostCopies)]
	}
	return copies
}
