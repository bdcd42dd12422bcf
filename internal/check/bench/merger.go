//go:build linux

package bench

import (
	"math"
	"slices"

	"github.com/regrid/regrid/internal/check/bench/drive"
)

// merger joins the workers' reports of each second. A worker reports its
// seconds in order and leaves none out, but may end before the others.
type merger struct {
	// reported counts each worker's seconds, or is MaxInt once it has ended.
	reported []int
	pending  []*drive.Second
	released int
}

func newMerger(workers int) *merger { return &merger{reported: make([]int, workers)} }

// add takes a worker's next second, or nil at its end, and returns the seconds
// that this completes.
func (m *merger) add(worker int, s *drive.Second) []*drive.Second {
	if s == nil {
		m.reported[worker] = math.MaxInt
	} else {
		if s.Index-m.released == len(m.pending) {
			m.pending = append(m.pending, drive.NewSecond(s.Index, len(s.Classes)))
		}
		m.pending[s.Index-m.released].Merge(s)
		m.reported[worker]++
	}
	n := min(slices.Min(m.reported)-m.released, len(m.pending))
	complete := m.pending[:n]
	m.pending, m.released = m.pending[n:], m.released+n
	return complete
}
