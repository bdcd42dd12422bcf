//go:build linux

package proxy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// diallers tells which host's process opened a connection. On loopback every one
// comes from the same address, so it asks the kernel who holds the other end.
type diallers struct {
	mu sync.Mutex
	// holders has the hosts' open files as of the last look. One look serves all
	// connections that wait for it: after a restart of 20 nodes there are hundreds.
	holders map[string]Host
}

// find returns nil if none of the hosts holds the other end.
func (d *diallers) find(conn net.Conn, hosts []Host) Host {
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if err != nil || inode == 0 {
		return nil
	}
	socket := fmt.Sprintf("socket:[%d]", inode)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.holders[socket] == nil {
		d.holders = openFiles(hosts)
	}
	return d.holders[socket]
}

func openFiles(hosts []Host) map[string]Host {
	holders := map[string]Host{}
	for _, host := range hosts {
		files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", host.Pid())) // The pattern is sound.
		for _, file := range files {
			if target, err := os.Readlink(file); err == nil {
				holders[target] = host
			}
		}
	}
	return holders
}

// socketID, query and finding mirror inet_diag_sockid, inet_diag_req_v2 and
// inet_diag_msg; see sock_diag(7).
type socketID struct {
	LocalPort, RemotePort [2]byte
	Local, Remote         [16]byte
	Interface             uint32
	Cookie                uint64
}

type query struct {
	unix.NlMsghdr
	Family, Protocol, _, _ uint8
	States                 uint32
	ID                     socketID
}

type finding struct {
	unix.NlMsghdr
	_     [4]uint8
	ID    socketID
	_     [4]uint32
	Inode uint32
}

// socketInode looks one IPv4 socket up. Reading /proc/net/tcp would cost time
// in proportion to all sockets of the machine.
func socketInode(local, remote *net.TCPAddr) (uint32, error) {
	q := query{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), ID: socketID{Cookie: ^uint64(0)}}
	q.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(q)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(q.ID.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(q.ID.RemotePort[:], uint16(remote.Port))
	copy(q.ID.Local[:], local.IP.To4())
	copy(q.ID.Remote[:], remote.IP.To4())

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	kernel := os.NewFile(uintptr(fd), "sock_diag")
	defer kernel.Close()
	if err := binary.Write(kernel, binary.NativeEndian, q); err != nil {
		return 0, err
	}
	reply := make([]byte, 1024)
	if _, err := kernel.Read(reply); err != nil {
		return 0, err
	}
	var found finding
	if _, err := binary.Decode(reply, binary.NativeEndian, &found); err != nil || found.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0, errors.New("no such socket")
	}
	return found.Inode, nil
}
