package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"
	"time"
)

// maxPath is the longest that every system takes for a Unix socket.
const maxPath = 103

// Listen takes unix:PATH or HOST:PORT. Passwords and values pass in the clear, so the host must be a loopback address.
// A Unix socket gets that mode.
func Listen(address string, mode fs.FileMode) (net.Listener, error) {
	if path, isUnix := strings.CutPrefix(address, "unix:"); isUnix {
		return listenUnix(path, mode)
	}
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, errors.New("give unix:PATH, or a loopback address and a port, such as 127.0.0.1:6379")
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !resolved.IP.IsLoopback() {
		return nil, errors.New("the agent serves only its own machine, since passwords reach it in the clear: give unix:PATH or a loopback address")
	}
	return net.ListenTCP("tcp", resolved)
}

func listenUnix(path string, mode fs.FileMode) (net.Listener, error) {
	if path == "" || len(path) > maxPath || path[0] == '@' {
		return nil, fmt.Errorf("a socket needs a file's path, of at most %d bytes", maxPath)
	}
	if err := removeStale(path); err != nil {
		return nil, err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, mode); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// removeStale removes the socket of an agent that was killed, and nothing else.
func removeStale(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return nil //nolint:nilerr // There is none, or listening will say what is wrong.
	}
	if info.Mode().Type() != fs.ModeSocket {
		return errors.New("a file that is no socket is in the way")
	}
	other, err := net.DialTimeout("unix", path, time.Second)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return os.Remove(path)
	}
	if err == nil {
		_ = other.Close() // it was only a look
	}
	return errors.New("another program listens there")
}
