package arena

import (
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

// In a virtual machine the first touch of memory is the host's work: 20 µs for a small page, over 10 ms for a huge one, and
// far more for some seconds if the host is busy. An arena's user holds up others meanwhile. So pages are made ready ahead of
// time: for an eighth of a growing arena, and from one page to readyPages. See journal/stalls.md.
const readyPages = 8

// readiness is what other threads know of a page.
type readiness struct {
	// begun is set once its memory has a size of page, and unitsLeft counts those that MakeReady has yet to touch.
	begun     atomic.Bool
	unitsLeft atomic.Int32
}

// begin gives a page small ones, which the kernel joins later, unless it has been begun.
func (r *region) begin(page int) {
	if !r.ready[page].begun.Swap(true) {
		r.beginSmall(page)
	}
}

// makeReady has the next pages faulted in, from the given one on.
func (rs *regions) makeReady(from int) {
	huge := process.wantsHugePages(time.Since(processStart))
	for number := range min(max(rs.resident/8, 1), readyPages) {
		r, i := rs.at((from+number)/regionPages), (from+number)%regionPages
		switch {
		case r.pages[i].resident:
			continue
		case huge:
			r.ready[i].begun.Store(true)
			go r.makeHuge(i)
		default:
			ahead.add(r, i)
		}
		rs.touch(r, i)
	}
}

// populating keeps makeHuge to one thread at a time.
var populating sync.Mutex

func (r *region) makeHuge(page int) {
	populating.Lock()
	defer populating.Unlock()
	began := time.Now()
	r.populate(r.page(page))
	process.touched(time.Since(began))
}

const (
	// mostAhead is enough for sixteen arenas. Any further page is faulted in as it is used.
	mostAhead = 16 * readyPages
	// Touching takes one part in touchShare of a core at most. While the host is slower, the pages that are ready must last.
	touchShare = 4
)

// smallPages has those that are to be made ready as small ones. It is safe for concurrent use.
type smallPages struct {
	waiting chan pageOf
	// nextAt is when, since processStart, the next unit may be touched.
	nextAt atomic.Int64

	mu      sync.Mutex
	current pageOf
}

// pageOf keeps no arena alive.
type pageOf struct {
	region weak.Pointer[region]
	page   int
}

var ahead = smallPages{waiting: make(chan pageOf, mostAhead)}

func (s *smallPages) add(r *region, page int) {
	r.ready[page].unitsLeft.Store(pageUnits)
	select {
	case s.waiting <- pageOf{weak.Make(r), page}:
	default:
	}
}

// MakeReady touches a little of the memory that the process's arenas will need next. It is for threads that
// use them to call often, at moments when nobody waits for them. Only one at a time does any work.
func MakeReady(now time.Time) {
	if now.Sub(processStart) < time.Duration(ahead.nextAt.Load()) || !ahead.mu.TryLock() {
		return
	}
	defer ahead.mu.Unlock()
	began := time.Since(processStart)
	if ahead.touchUnit() {
		ahead.nextAt.Store(int64(began + touchShare*(time.Since(processStart)-began)))
	}
}

// touchUnit needs mu. It reports false if no page waits.
func (s *smallPages) touchUnit() bool {
	for {
		if r, page := s.current.region.Value(), s.current.page; r != nil {
			if left := int(r.ready[page].unitsLeft.Add(-1)); left >= 0 {
				r.begin(page)
				r.populate(r.page(page)[(pageUnits-1-left)*unitBytes:][:unitBytes])
				return true
			}
		}
		select {
		case s.current = <-s.waiting:
		default:
			s.current = pageOf{}
			return false
		}
	}
}
