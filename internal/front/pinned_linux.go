package front

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Dedicated is an experiment: 1 gives each loop a thread that sleeps in epoll_wait,
// and 2 also a core of its own.
var Dedicated int

var pins struct {
	sync.Mutex
	rest  unix.CPUSet
	taken map[int]bool
}

func (p *epoller) dedicate() {
	runtime.LockOSThread()
	p.wakeFD, _ = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	_ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, p.wakeFD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: -1})
	if Dedicated < 2 {
		return
	}
	pins.Lock()
	defer pins.Unlock()
	if pins.taken == nil {
		pins.taken = map[int]bool{}
		_ = unix.SchedGetaffinity(0, &pins.rest)
	}
	var own unix.CPUSet
	for cpu := 0; own.Count() == 0; cpu++ {
		if pins.rest.IsSet(cpu) {
			own.Set(cpu)
			pins.rest.Clear(cpu)
		}
	}
	pins.taken[unix.Gettid()] = true
	_ = unix.SchedSetaffinity(0, &own)
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, _ := strconv.Atoi(thread.Name()); !pins.taken[id] {
			_ = unix.SchedSetaffinity(id, &pins.rest)
		}
	}
}

func (p *epoller) waitDedicated(maySleep bool) {
	if p.wakeFD == 0 {
		p.dedicate()
	}
	var timeout uintptr
	if maySleep {
		timeout = 5
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), maxEvents, timeout, 0, 0)
	if p.count = int(n); errno != 0 {
		p.count = 0
	}
}

func (p *epoller) wakeDedicated() {
	one := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeFD), uintptr(unsafe.Pointer(&one)), 8)
}
