// Package x is a throwaway harness: switches that the generator flips each second, and timers of stages.
package x

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const (
	In = iota
	Inbox
	Eng
	Out
	Srv
	Link
	Async
	Sync
	Round
	Calls
	Tick
	Start
	Rest
	Yield
	Between
	Guard
	Change
	A
	B
	C
	count
)

var names = strings.Fields("in inbox eng out srv link async sync round calls tick start rest yield between guard change a b c")

type stat struct {
	sum atomic.Int64
	h   [127]atomic.Int64
}

type file struct {
	word, cur atomic.Uint32
	_         [120]byte
	procs     atomic.Uint32
	_         [124]byte
	stats     [8][12][count]stat
}

var f = new(file)
var proc uint32
var Timers = len(os.Args) > 1 && os.Args[1] == "serve" && os.Getenv("X_SHOW") != ""
var serving = len(os.Args) < 2 || os.Args[1] != "bench" && !strings.Contains(os.Args[1], "work")

func init() {
	if h, err := os.OpenFile(os.Getenv("X_FILE"), os.O_RDWR|os.O_CREATE, 0o600); err == nil {
		h.Truncate(int64(unsafe.Sizeof(*f)))
		b, _ := syscall.Mmap(int(h.Fd()), 0, int(unsafe.Sizeof(*f)), 3, syscall.MAP_SHARED)
		f = (*file)(unsafe.Pointer(&b[0]))
		if Timers {
			f.cur.Store(11)
			proc = f.procs.Add(1) % 8
		}
	} else {
		f.word.Store(uint32(Int("X_ON")))
	}
}
func On(bit uint32) bool  { return f.word.Load()&bit != 0 && serving }
func Int(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }
func List() (l []uint32) {
	for _, s := range strings.Split(os.Getenv("X_LIST"), ",") {
		n, _ := strconv.Atoi(s)
		l = append(l, uint32(n))
	}
	return l
}
func Set(word uint32, cur int) { f.word.Store(word); f.cur.Store(uint32(cur)) }

// Some is for each request.
func Some(id int, d time.Duration) {
	if Timers && rand.Uint32()&15 == 0 {
		Add(id, d)
	}
}
func Add(id int, d time.Duration) {
	if Timers {
		s := &f.stats[proc][f.cur.Load()][id]
		s.sum.Add(int64(d))
		us := uint(max(d, 0)/1000) + 8
		e := bits.Len(us) - 4
		s.h[min(e*8+int(us>>e&7), 126)].Add(1)
	}
}
func Now() (t time.Time) {
	if Timers {
		return time.Now()
	}
	return
}
func Since(id int, t time.Time) {
	if Timers {
		Add(id, time.Since(t))
	}
}

// Line has mean/p99 in µs, and times a second.
func Line(i, secs int) (s string) {
	for id, n := range names {
		var h [127]int64
		var c, t int64
		for p := range f.stats {
			t += f.stats[p][i][id].sum.Swap(0)
			for b := range h {
				v := f.stats[p][i][id].h[b].Swap(0)
				h[b], c = h[b]+v, c+v
			}
		}
		if show := os.Getenv("X_SHOW"); c == 0 || !strings.Contains(","+show+",", ","+n+",") && (i > 0 || !strings.HasPrefix(show, "all")) {
			continue
		}
		b := 0
		for left := c - c/100; left > 0; b++ {
			left -= h[b]
		}
		s += fmt.Sprintf(" %s %d/%.0f", n, t/c/1000, math.Ldexp(float64(8+b%8), b/8)-8)
		if id >= Link {
			s += fmt.Sprintf("*%d", c/int64(secs))
		}
	}
	return s
}
