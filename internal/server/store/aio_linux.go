package store

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The kernel's values, from linux/aio_abi.h and fs/aio.c.
	aioWrite, aioNotify, aioRingMagic = 1, 1, 0xa10a10a1

	// Starting a write can block, for instance on a file system's journal. It may take one part in
	// blockedRatio of the time, saved up over blockedMemory. Beyond that none is started for up to longestRest.
	blockedRatio  = 200
	blockedMemory = time.Second
	longestRest   = time.Minute
)

// aioRequest is struct iocb.
type aioRequest struct {
	_ uint64
	// writeFlags has them in its upper half, in either byte order.
	writeFlags     uint64
	opcode, _      uint16
	fd             uint32
	buffer, length uint64
	offset         int64
	_              uint64
	flags, eventfd uint32
}

// aioRing is the start of the memory in which the kernel lists the writes that have ended.
type aioRing struct {
	_, size                          uint32
	head, tail                       atomic.Uint32
	magic, _, newFeatures, ownLength uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	_, _      uint64
	result, _ int64
}

// aioWriter is an AsyncWriter on Linux's native asynchronous I/O, which containers
// allow by default, as they do not io_uring.
type aioWriter struct {
	ring     *aioRing
	request  aioRequest
	requests [1]*aioRequest
	// data keeps alive what the kernel is reading.
	data      []byte
	restUntil time.Time
}

// NewAsyncWriter returns a writer that signals an eventfd whenever it is done. It lasts until Close.
func (d *Disk) NewAsyncWriter(eventfd int) (AsyncWriter, error) {
	w := &aioWriter{request: aioRequest{
		writeFlags: unix.RWF_DSYNC << 32, opcode: aioWrite, fd: uint32(d.data.Fd()), flags: aioNotify, eventfd: uint32(eventfd),
	}}
	w.requests[0] = &w.request
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.ring)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	d.open = append(d.open, w)
	if w.ring.magic != aioRingMagic || w.ring.newFeatures != 0 {
		return nil, errors.New("the kernel lists finished writes in an unknown way")
	}
	return w, nil
}

func (w *aioWriter) Start(b []byte, offset int64) bool {
	began := time.Now()
	if began.Before(w.restUntil) {
		return false
	}
	w.data = b
	w.request.buffer, w.request.length, w.request.offset = uint64(uintptr(unsafe.Pointer(&b[0]))), uint64(len(b)), offset

	// A call that only lost its CPU is slow too, so the thread's sleeps are what counts.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := threadSleeps()
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, uintptr(unsafe.Pointer(w.ring)), 1, uintptr(unsafe.Pointer(&w.requests)))
	if errno != 0 {
		w.restUntil = began.Add(longestRest)
	} else if threadSleeps() != before {
		w.restUntil = began.Add(min(blockedRatio*time.Since(began)-min(began.Sub(w.restUntil), blockedMemory), longestRest))
	}
	return errno == 0
}

// threadSleeps counts the times that the calling thread has blocked.
func threadSleeps() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage) // it fails only for a bad address
	return int64(usage.Nvcsw)                      //nolint:unconvert // the type differs between machines
}

func (w *aioWriter) Done() bool { return w.ring.head.Load() != w.ring.tail.Load() }

func (w *aioWriter) Result() error {
	head := w.ring.head.Load()
	event := (*aioEvent)(unsafe.Add(unsafe.Pointer(w.ring), uintptr(w.ring.ownLength)+uintptr(head)*unsafe.Sizeof(aioEvent{})))
	written := event.result
	w.ring.head.Store((head + 1) % w.ring.size)
	switch {
	case written < 0:
		return os.NewSyscallError("write", unix.Errno(-written))
	case written != int64(len(w.data)):
		return io.ErrShortWrite
	}
	return nil
}

// Close waits for a write that is under way.
func (w *aioWriter) Close() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, uintptr(unsafe.Pointer(w.ring)), 0, 0); errno != 0 {
		return os.NewSyscallError("io_destroy", errno)
	}
	return nil
}
