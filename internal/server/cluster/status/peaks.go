package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// Peak is a key's busiest second.
type Peak struct {
	HotKey
	At time.Time `json:"at"`
}

// Peaks remembers a node's hottest keys of each of the last 60 minutes. Those of the hour are
// among them. It is safe for concurrent use, and the zero value is empty.
type Peaks struct {
	mu      sync.Mutex
	minutes []minute
}

type minute struct {
	began time.Time
	peaks []Peak
}

// Note takes the keys that are hot now.
func (p *Peaks) Note(now time.Time, owner string, hot []engine.HotKey) {
	if len(hot) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.forget(now); len(p.minutes) == 0 || now.Sub(p.minutes[len(p.minutes)-1].began) >= time.Minute {
		p.minutes = append(p.minutes, minute{began: now})
	}
	last := &p.minutes[len(p.minutes)-1]
	for _, h := range hot {
		last.peaks = append(last.peaks, Peak{HotKey{h.Key, h.Slot, owner, h.PerSecond}, now.UTC().Truncate(time.Second)})
	}
	last.peaks = highest(last.peaks)
}

func (p *Peaks) forget(now time.Time) {
	p.minutes = slices.DeleteFunc(p.minutes, func(m minute) bool { return now.Sub(m.began) >= time.Hour+time.Minute })
}

// LastHour returns the highest first.
func (p *Peaks) LastHour(now time.Time) (peaks []Peak) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.forget(now)
	for _, m := range p.minutes {
		peaks = append(peaks, m.peaks...)
	}
	return highest(peaks)
}

// highest has each key once.
func highest(peaks []Peak) (kept []Peak) {
	slices.SortStableFunc(peaks, func(a, b Peak) int { return cmp.Compare(b.PerSecond, a.PerSecond) })
	for _, p := range peaks {
		if len(kept) < maxHotKeys && !slices.ContainsFunc(kept, func(higher Peak) bool { return higher.Key == p.Key }) {
			kept = append(kept, p)
		}
	}
	return kept
}

func (s *Status) renderPeaks(out io.Writer) {
	if len(s.Peaks) == 0 {
		return
	}
	fmt.Fprintln(out, "HOT IN THE LAST HOUR\tSLOT\tOWNER\tPEAK OPS/S\tAT")
	for _, p := range s.Peaks {
		fmt.Fprintf(out, "%.60q\t%d\t%s\t%.0f\t%s\n", p.Key, p.Slot, p.Owner, p.PerSecond, p.At.Format("15:04:05 MST"))
	}
	fmt.Fprintln(out)
}
