// Package x switches experiments by the clock, and counts what each does.
package x

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const period, periods, rows, buckets = 250 * time.Millisecond, 1024, 16, 512

var state struct {
	_    [64]byte
	bits atomic.Uint32
	_    [64]byte
}
var table *[periods][rows][buckets]uint32

// On reports whether an experiment is.
func On(letter byte) bool { return state.bits.Load()>>(letter-'a')&1 != 0 }

// Record counts an answer.
func Record(worker int, wait time.Duration, wall time.Duration) {
	if table != nil && (all || wall%period >= period/5) {
		table[wall/period%periods][worker%(rows-1)][min(wait/(50*time.Microsecond), buckets-1)]++
	}
}

// Int reads a setting.
func Int(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }

func init() {
	if f, err := os.OpenFile(os.Getenv("X_FILE"), os.O_RDWR, 0); err == nil {
		b, _ := syscall.Mmap(int(f.Fd()), 0, periods*rows*buckets*4, 3, syscall.MAP_SHARED|syscall.MAP_POPULATE)
		table = (*[periods][rows][buckets]uint32)(unsafe.Pointer(&b[0]))
	}
	list := strings.Split(os.Getenv("X_LIST"), ",")
	if len(os.Args) < 2 || os.Args[1] != "serve" {
		return
	}
	go func() {
		var before int64
		for {
			n := time.Duration(time.Now().UnixNano()) / period
			var bits uint32
			for _, c := range list[int(n%periods)%len(list)] {
				if c >= 'a' {
					bits |= 1 << (c - 'a')
				}
			}
			state.bits.Store(bits)
			var ru syscall.Rusage
			syscall.Getrusage(0, &ru)
			used := ru.Utime.Nano() + ru.Stime.Nano()
			if table != nil {
				atomic.AddUint32(&table[(n-1)%periods][rows-1][0], uint32((used-before)/1000))
			}
			before = used
			if all {
				return
			}
			time.Sleep(time.Until(time.Unix(0, int64((n+1)*period))))
		}
	}()
}

var all = !strings.Contains(os.Getenv("X_LIST"), ",")

func Bits() uint32 { return state.bits.Load() }
