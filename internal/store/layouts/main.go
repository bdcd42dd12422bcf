// Layouts compares three ways to keep 2 million 128-byte registers on disk. It
// is a module of its own, so that the product does not depend on bbolt.
//
//	go run . DIR
package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	registers  = 2_000_000
	recordSize = 128 // the first 8 bytes are the key, and the next 8 the version
)

var be = binary.BigEndian

// memory is where states are served from, whatever the layout.
type memory []byte

func (m memory) record(key int) []byte { return m[key*recordSize:][:recordSize] }

func (m memory) keepNewest(record []byte) {
	if held := m.record(int(be.Uint64(record))); be.Uint64(record[8:]) > be.Uint64(held[8:]) {
		copy(held, record)
	}
}

type layout interface {
	// open reads everything into m.
	open(dir string, m memory)
	commit(m memory, keys []int)
	close() (file string)
}

func main() {
	for _, l := range []layout{&packed{}, &cells{}, &bolt{}} {
		dir := must(os.MkdirTemp(os.Args[1], "layout"))
		compare(l, dir)
		check(os.RemoveAll(dir))
	}
}

func compare(l layout, dir string) {
	m := make(memory, registers*recordSize)
	l.open(dir, m)
	all := make([]int, registers)
	for key := range all {
		all[key] = key
	}
	for keys := range slices.Chunk(all, 10_000) {
		l.commit(m, update(m, keys))
	}
	for range 2 * registers / 50_000 {
		l.commit(m, update(m, draw(50_000)))
	}
	for range 3 {
		for _, batch := range []int{32, 256, 2048} {
			measure(l, m, batch)
		}
	}
	for range 3 {
		restart(l, dir, m)
	}
	l.close()
}

func draw(n int) []int {
	keys := make([]int, n)
	for i := range keys {
		keys[i] = rand.IntN(registers)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func update(m memory, keys []int) []int {
	for _, key := range keys {
		r := m.record(key)
		be.PutUint64(r, uint64(key))
		be.PutUint64(r[8:], be.Uint64(r[8:])+1)
	}
	return keys
}

func measure(l layout, m memory, batch int) {
	var waits []time.Duration
	start, written, cpu, updates := time.Now(), bytesWritten(), cpuTime(), 0
	for time.Since(start) < 3*time.Second {
		keys := update(m, draw(batch))
		began := time.Now()
		l.commit(m, keys)
		waits, updates = append(waits, time.Since(began)), updates+len(keys)
	}
	slices.Sort(waits)
	fmt.Printf("%T batch %d: %.0f/s, p50 %v, p99 %v, amplification %.1f, CPU %v an update\n", l, batch,
		float64(updates)/time.Since(start).Seconds(), waits[len(waits)/2], waits[len(waits)*99/100],
		float64(bytesWritten()-written)/float64(updates*recordSize), (cpuTime()-cpu)/time.Duration(updates))
}

func restart(l layout, dir string, want memory) {
	file := must(os.Open(filepath.Join(dir, l.close())))
	check(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	var stat unix.Stat_t
	check(unix.Fstat(int(file.Fd()), &stat))
	check(file.Close())
	got := slices.Clone(want)
	clear(got)
	start := time.Now()
	l.open(dir, got)
	fmt.Printf("%T restart %v, %d MB on disk, right: %v\n", l, time.Since(start), stat.Blocks*512/1e6, slices.Equal(got, want))
}

func bytesWritten() int {
	found := regexp.MustCompile(`\nwrite_bytes: (\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/io")))
	return must(strconv.Atoi(string(found[1])))
}

func cpuTime() time.Duration {
	var usage unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
