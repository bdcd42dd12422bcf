//go:build !linux

package poll

import "golang.org/x/sys/unix"

func newNativeWatcher() (watcher, error) { return newPortableWatcher(), nil }

func receive(fd int, p []byte) (int, unix.Errno) { return outcome(unix.Read(fd, p)) }
func send(fd int, p []byte) (int, unix.Errno)    { return outcome(unix.Write(fd, p)) }

func outcome(n int, err error) (int, unix.Errno) {
	errno, _ := err.(unix.Errno) //nolint:errorlint // package unix wraps nothing
	return max(n, 0), errno
}
