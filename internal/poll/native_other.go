//go:build !linux

package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	unreadRequest = 0x4004667f // FIONREAD on macOS and the BSDs
	pollHangUp    = unix.POLLHUP
)

type gatherer struct{}

func newNativeWatcher(p *Poller) (watcher, error) { return newPortableWatcher(p) }

type seats struct{}

func newSeats(int) seats  { return seats{} }
func (seats) pin(*Worker) {}

func delayAcks(int) {}

func sleep(d time.Duration) { time.Sleep(d) }

func receive(fd int, p []byte) (int, unix.Errno) { return outcome(unix.Read(fd, p)) }
func send(fd int, p []byte) (int, unix.Errno)    { return outcome(unix.Write(fd, p)) }

func outcome(n int, err error) (int, unix.Errno) {
	errno, _ := err.(unix.Errno) //nolint:errorlint // package unix wraps nothing
	return max(n, 0), errno
}
