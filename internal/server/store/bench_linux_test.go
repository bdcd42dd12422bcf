package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
)

// BenchmarkCommit times commits on the disk of the temporary directory: while
// the file grows, once its space is being used again, and while it shrinks.
func BenchmarkCommit(b *testing.B) {
	for _, size := range []int{2 << 10, 50 << 10} {
		b.Run(fmt.Sprint("growing/", size), func(b *testing.B) {
			timeCommits(b, size, 0, func(*store.Disk) uint64 { return 1 })
		})
		b.Run(fmt.Sprint("steady/", size), func(b *testing.B) {
			timeCommits(b, size, 4000, func(d *store.Disk) uint64 { return max(d.Last(), 1000) - 1000 })
		})
	}
	b.Run("shrinking", func(b *testing.B) {
		timeCommits(b, 50<<10, 8000, func(d *store.Disk) uint64 { return min((max(d.Last(), 8000)-8000)*8, d.Last()) })
	})
}

func timeCommits(b *testing.B, size, warmUp int, keepFrom func(*store.Disk) uint64) {
	d, _ := openDisk(b, store.OpenDir, newDir(b))
	d.SetFormat(release.Current)
	payload := make([]byte, size)
	for range warmUp {
		must(b, d.Commit(payload, keepFrom(d)))
	}
	waits := make([]time.Duration, 0, 1<<16)
	b.ReportAllocs()
	for b.Loop() {
		start := time.Now()
		must(b, d.Commit(payload, keepFrom(d)))
		waits = append(waits, time.Since(start))
	}
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(waits[len(waits)-1].Microseconds()), "max-µs")
}
