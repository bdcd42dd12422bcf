package front

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// bell lets a loop sleep in the Go runtime's poller until its epoll instance has
// events. Sleeping in epoll_wait would instead keep a processor from the goroutines
// that the loop has just given work.
//
// The runtime watches a second instance, which holds only the loop's. That link can
// be muted, so that a busy loop's every event does not wake an idle thread in vain.
type bell struct {
	fd, source int
	file       *os.File
	raw        syscall.RawConn
	listening  bool
}

func newBell(source int) (*bell, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// The runtime takes on a new file only if it is non-blocking, and setting a
	// deadline fails unless it has.
	setUp := errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, source, new(unix.EpollEvent)))
	b := &bell{fd: fd, source: source, file: os.NewFile(uintptr(fd), "epoll")}
	b.raw, err = b.file.SyscallConn()
	if err = errors.Join(setUp, err, b.file.SetReadDeadline(time.Time{})); err != nil {
		b.file.Close()
		return nil, err
	}
	return b, nil
}

// listen turns the link on or off, and reports whether it is now as asked.
func (b *bell) listen(on bool) bool {
	var event unix.EpollEvent
	if on {
		event.Events = unix.EPOLLIN
	}
	if b.listening != on && unix.EpollCtl(b.fd, unix.EPOLL_CTL_MOD, b.source, &event) == nil {
		b.listening = on
	}
	return b.listening == on
}

// sleepUntil calls ready at once and after each event, until it returns true. It
// returns false if the bell rings first, or has rung since the last call.
func (b *bell) sleepUntil(ready func(uintptr) bool) bool {
	if b.raw.Read(ready) == nil {
		return true
	}
	_ = b.file.SetReadDeadline(time.Time{}) // worked in newBell
	return false
}

// ring ends a sleep with a deadline in the past, which needs no system call.
func (b *bell) ring() {
	_ = b.file.SetReadDeadline(time.Unix(1, 0)) // worked in newBell
}
