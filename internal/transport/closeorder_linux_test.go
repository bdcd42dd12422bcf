package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// descriptorsOf lists all of this process's descriptors for a socket.
func descriptorsOf(t *testing.T, s *socket) (found []int) {
	var name string
	must(t, s.raw.Control(func(fd uintptr) { name, _ = os.Readlink("/proc/self/fd/" + strconv.Itoa(int(fd))) }))
	paths, err := filepath.Glob("/proc/self/fd/*")
	must(t, err)
	for _, path := range paths {
		if target, _ := os.Readlink(path); target == name {
			fd, _ := strconv.Atoi(filepath.Base(path))
			found = append(found, fd)
		}
	}
	return found
}

func TestHighDescriptorIsHeldUntilReleased(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	far, err := listener.Accept()
	must(t, err)
	defer far.Close()
	s, err := newSocket(near.(*net.TCPConn))
	must(t, err)

	release := s.closeFirstOnKill()
	var limit unix.Rlimit
	must(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	fds := descriptorsOf(t, s)
	if len(fds) != 2 || max(fds[0], fds[1]) < int(min(limit.Cur, highestDescriptor))-favouredLinks {
		t.Errorf("descriptors %v under a limit of %d", fds, limit.Cur)
	}

	s.Close()
	release()
	must(t, far.SetDeadline(time.Now().Add(patience)))
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the other end read %v, not the end of the stream", err)
	}
}
