package keyspace

import "github.com/regrid/regrid/internal/server/engine"

// While the pages that wait for earlier ones have maxAheadBytes of keys, only the first slot is read on.
const maxAheadBytes = 4 << 20

// ahead reads a wave of slots side by side, each to its end, and gives their pages out in order.
type ahead struct {
	// trails are the slots that have not been given out whole.
	trails []trail
	bytes  int
}

type trail struct {
	// pages have come, and have not been given out. Unless the slot has ended, another begins at next.
	pages []engine.ScanPage
	bytes int
	next  position
	ended bool
}

func (a *ahead) isEmpty() bool { return len(a.trails) == 0 }

func (a *ahead) begin(starts []position) {
	for _, start := range starts {
		a.trails = append(a.trails, trail{next: start})
	}
}

// wanted returns the pages to fetch next.
func (a *ahead) wanted() (positions []position) {
	for i, t := range a.trails {
		if !t.ended && (i == 0 || a.bytes < maxAheadBytes) {
			positions = append(positions, t.next)
		}
	}
	return positions
}

// add takes the first of the wanted pages, and returns all that no longer wait for an earlier one.
func (a *ahead) add(pages []engine.ScanPage) (ready []engine.ScanPage) {
	for i := 0; len(pages) > 0; i++ {
		if t := &a.trails[i]; !t.ended {
			size := keyBytes(pages[0])
			t.pages, t.next, t.ended = append(t.pages, pages[0]), t.next.after(pages[0]), !pages[0].More
			t.bytes, a.bytes, pages = t.bytes+size, a.bytes+size, pages[1:]
		}
	}
	for len(a.trails) > 0 {
		first := &a.trails[0]
		ready, a.bytes = append(ready, first.pages...), a.bytes-first.bytes
		if first.pages, first.bytes = nil, 0; !first.ended {
			break
		}
		a.trails = a.trails[1:]
	}
	return ready
}

func keyBytes(page engine.ScanPage) (bytes int) {
	const sliceBytes = 24
	for _, key := range page.Keys {
		bytes += sliceBytes + len(key)
	}
	return bytes
}
