package poll

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel's FUTEX_WAIT_PRIVATE and FUTEX_WAKE_PRIVATE.
const futexWait, futexWake = 128, 129

// bell is where a helper rests between turns, so that it can be called back early. Unlike a
// wait for events, such a rest is not ended by new input. It is a futex, since a channel
// would take a pinned worker through two other threads.
type bell struct {
	rings   atomic.Uint32
	resting atomic.Int32
}

func newBell() *bell { return new(bell) }

// rest returns after d, or after a ring, and at once if called reports true. It may return early.
func (b *bell) rest(d time.Duration, called func() bool) {
	rings := b.rings.Load()
	b.resting.Add(1)
	defer b.resting.Add(-1)
	if !called() {
		setTimerSlack(fineSlack)
		t := unix.NsecToTimespec(int64(d))
		_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.rings)), futexWait, uintptr(rings), uintptr(unsafe.Pointer(&t)), 0, 0)
	}
}

// ring ends a rest, if one is under way.
func (b *bell) ring() {
	if b.resting.Load() > 0 {
		b.rings.Add(1)
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.rings)), futexWake, 1)
	}
}
