//go:build linux

package drive

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/check/bench/work"
)

// Shared is the memory that all processes of a run have mapped.
type Shared struct {
	nextDue *atomic.Int64
	ledger  work.Ledger
	file    *os.File
	memory  []byte
}

// header is the part before the ledger.
type header struct {
	// nextDue has its cache lines to itself, since all workers write it.
	nextDue atomic.Int64
	_       [120]byte
}

const headerSize = int(unsafe.Sizeof(header{}))

// NewShared makes the shared memory for a plan.
func NewShared(plan *work.Plan) (*Shared, error) {
	fd, err := unix.MemfdCreate("regrid-bench", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("making shared memory: %w", err)
	}
	file := os.NewFile(uintptr(fd), "shared memory")
	if err := file.Truncate(int64(headerSize + plan.LedgerSize())); err != nil {
		_ = file.Close()
		return nil, err
	}
	return mapShared(file, plan)
}

func mapShared(file *os.File, plan *work.Plan) (*Shared, error) {
	// Populating it now keeps page faults out of the measured time.
	memory, err := unix.Mmap(int(file.Fd()), 0, headerSize+plan.LedgerSize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("mapping shared memory: %w", err)
	}
	h := (*header)(unsafe.Pointer(&memory[0]))
	return &Shared{nextDue: &h.nextDue, ledger: plan.NewLedger(memory[headerSize:]), file: file, memory: memory}, nil
}

// Close unmaps the memory.
func (s *Shared) Close() {
	_ = unix.Munmap(s.memory)
	_ = s.file.Close()
}

// clockZero is the moment at which the machine's monotonic clock read zero.
var clockZero = findClockZero()

// findClockZero takes the best of a few readings, in case one is interrupted.
func findClockZero() (zero time.Time) {
	for i := range 8 {
		var ts unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts) // Every Linux has this clock.
		if z := time.Now().Add(-time.Duration(ts.Nano())); i == 0 || z.Before(zero) {
			zero = z
		}
	}
	return zero
}

// Now reads a monotonic clock that is the same in all processes of a machine.
func Now() time.Duration { return time.Since(clockZero) }
