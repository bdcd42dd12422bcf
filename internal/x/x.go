package x

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

var Word = new(atomic.Uint32)

func init() {
	if f, err := os.OpenFile(os.Getenv("X_FILE"), os.O_RDWR, 0); err == nil {
		b, _ := syscall.Mmap(int(f.Fd()), 0, 65536, 3, syscall.MAP_SHARED)
		Word = (*atomic.Uint32)(unsafe.Pointer(&b[0]))
		Cur = (*atomic.Uint32)(unsafe.Pointer(&b[4]))
		Stats = (*[12][20][8]atomic.Int64)(unsafe.Pointer(&b[4096]))
		if len(os.Args) > 1 && os.Args[1] == "serve" {
			Cur.Store(11)
		}
	} else {
		Word.Store(uint32(Int("X_ON")))
	}
}
func On(bit uint32) bool  { return Word.Load()&bit != 0 }
func Int(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }
func List() (l []uint32) {
	for _, s := range strings.Split(os.Getenv("X_LIST"), ",") {
		n, _ := strconv.Atoi(s)
		l = append(l, uint32(n))
	}
	return l
}

var Names = []string{"in", "inbox", "out", "srv", "link", "commit", "step", "frame", "rest", "yield", "start", "listen", "wide", "round", "look", "lock"}
var Stats = new([12][20][8]atomic.Int64)
var Cur = new(atomic.Uint32)

func Add(id int, d time.Duration) {
	if rand.Uint32()&15 == 0 {
		s := &Stats[Cur.Load()][id]
		s[0].Add(16)
		s[1].Add(16 * int64(d))
	}
}
func Since(id int, t time.Time) { Add(id, time.Since(t)) }
func Print(secs []int) {
	for i, v := range List() {
		fmt.Fprintf(os.Stderr, "XX %d:", v)
		for id, n := range Names {
			c, t := Stats[i][id][0].Load(), Stats[i][id][1].Load()
			if c == 0 || id == 4 || id >= 9 && id <= 11 {
				continue
			}
			fmt.Fprintf(os.Stderr, " %s %d", n, t/max(c, 1)/1000)
			if id > 4 {
				fmt.Fprintf(os.Stderr, "*%.1f", float64(c)/float64(secs[i])/1000)
			}
		}
		fmt.Fprintln(os.Stderr)
	}
}
