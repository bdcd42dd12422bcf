package poll

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// longestNap is how long a sleeper may keep its thread and processor.
const longestNap = 2 * time.Millisecond

// bells counts those that are open. Naps need a processor for each, and one over.
var bells atomic.Int32

// What a bell's sleeper is doing, unless it has been rung since it last woke.
const (
	awake = iota
	napping
	parked
	rung
)

// bell lets a goroutine sleep until an epoll instance has events, in one of two ways.
//
// A busy one naps: it waits in the kernel without telling Go's scheduler, so an event
// wakes the one thread that will deal with it. An idle one parks in the runtime's
// poller, which costs a second thread's waking each time, and nothing in between.
type bell struct {
	state atomic.Int32
	// busy says that the last sleep was short.
	busy       bool
	processors int32

	// A nap waits for source and for an eventfd.
	source, eventFD int
	event           file
	// The runtime watches outer, an epoll instance that holds only source. That link
	// is muted during naps, or each event would wake one of its threads as well.
	outerFD   int
	outer     file
	listening bool
	// isReady is bound once, since a closure allocates.
	isReady func(uintptr) bool
}

// file is a descriptor that is safe to use while another goroutine closes it.
type file struct {
	*os.File
	raw syscall.RawConn
}

func newFile(fd int, name string) file {
	f := os.NewFile(uintptr(fd), name)
	raw, _ := f.SyscallConn() // fails only for a nil file
	return file{f, raw}
}

func newBell(source int) (*bell, error) {
	eventFD, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	outerFD, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(eventFD))
	}
	// The runtime takes on a new file only if it is non-blocking, and setting a
	// deadline fails unless it has.
	err = errors.Join(unix.SetNonblock(outerFD, true), unix.EpollCtl(outerFD, unix.EPOLL_CTL_ADD, source, new(unix.EpollEvent)))
	b := &bell{
		source: source, processors: int32(runtime.GOMAXPROCS(0)),
		eventFD: eventFD, event: newFile(eventFD, "eventfd"), outerFD: outerFD, outer: newFile(outerFD, "epoll"),
	}
	b.isReady = func(uintptr) bool { return b.await(0) }
	bells.Add(1)
	if err = errors.Join(err, b.outer.SetReadDeadline(time.Time{})); err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

func (b *bell) close() {
	bells.Add(-1)
	b.event.Close()
	b.outer.Close()
}

func (b *bell) sleep(until time.Time) {
	if b.state.Load() != rung {
		began := time.Now()
		if b.busy && bells.Load() < b.processors {
			b.busy = b.nap(began, until)
		} else {
			b.park(until)
			b.busy = time.Since(began) < longestNap/2
		}
	}
	b.state.Store(awake)
}

// nap reports whether something other than time ended it.
func (b *bell) nap(now, until time.Time) bool {
	limit := longestNap
	if !until.IsZero() {
		limit = max(min(limit, until.Sub(now)), 0)
	}
	b.listen(false)
	return !b.state.CompareAndSwap(awake, napping) || b.await(limit) || limit < longestNap
}

func (b *bell) park(until time.Time) {
	_ = b.outer.SetReadDeadline(until) // worked in newBell
	if b.listen(true) && b.state.CompareAndSwap(awake, parked) {
		_ = b.outer.raw.Read(b.isReady) // the deadline is as good a reason to wake
	}
}

// await reports whether the wait ended early. A signal ends it too, which is how
// the garbage collector gets the processor back.
func (b *bell) await(limit time.Duration) bool {
	fds := [2]unix.PollFd{{Fd: int32(b.source), Events: unix.POLLIN}, {Fd: int32(b.eventFD), Events: unix.POLLIN}}
	timeout := unix.NsecToTimespec(int64(limit))
	n, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fds)), uintptr(len(fds)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	if fds[1].Revents != 0 {
		count(unix.SYS_READ, uintptr(b.eventFD))
	}
	return n != 0
}

// listen turns the link to the runtime on or off, and reports whether it is now as asked.
func (b *bell) listen(on bool) bool {
	if b.listening == on {
		return true
	}
	var event unix.EpollEvent
	if on {
		event.Events = unix.EPOLLIN
	}
	if unix.EpollCtl(b.outerFD, unix.EPOLL_CTL_MOD, b.source, &event) == nil {
		b.listening = on
	}
	return b.listening == on
}

// wake fails only once the bell is closed.
func (b *bell) wake() {
	switch b.state.Swap(rung) {
	case napping:
		_ = b.event.raw.Control(raise)
	case parked:
		_ = b.outer.SetReadDeadline(time.Unix(1, 0))
	}
}

func raise(eventFD uintptr) { count(unix.SYS_WRITE, eventFD) }

// count adds one to an eventfd, or takes all from one that has some. Neither can block or fail.
func count(call, eventFD uintptr) {
	value := uint64(1)
	_, _, _ = unix.RawSyscall(call, eventFD, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value))
}
