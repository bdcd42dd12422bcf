package execute

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/forward"
)

// HotKey is a busy register that this node owns.
type HotKey struct {
	Key       string // without its space
	Slot      uint16
	PerSecond float64
}

const (
	// One operation in sampleEvery, on average, is counted toward its key.
	sampleEvery = 64
	// sampledKeys bounds the keys counted in one period.
	sampledKeys = 4096
	// MostHotKeys bounds those reported.
	MostHotKeys = 16
	heatPeriod  = time.Second
)

// heat estimates which of the registers owned here are the busiest.
type heat struct {
	skip   int
	counts map[string]*HotKey
	since  time.Duration
	last   []HotKey
}

func (h *heat) sample(slot uint16, key []byte, random *rand.Rand) {
	h.skip--
	if h.skip > 0 || key[0] != forward.UserSpace {
		return
	}
	h.skip = 1 + random.IntN(2*sampleEvery-1)
	if hot := h.counts[string(key[1:])]; hot != nil {
		hot.PerSecond++
	} else if len(h.counts) < sampledKeys {
		if h.counts == nil {
			h.counts = map[string]*HotKey{}
		}
		hot = &HotKey{Key: string(key[1:]), Slot: slot, PerSecond: 1}
		h.counts[hot.Key] = hot
	}
}

func (h *heat) tick(now time.Duration) {
	elapsed := now - h.since
	if elapsed < heatPeriod {
		return
	}
	h.last = nil
	for _, hot := range h.counts {
		if hot.PerSecond > 1 { // a single sample says little
			h.last = append(h.last, HotKey{hot.Key, hot.Slot, hot.PerSecond * sampleEvery / elapsed.Seconds()})
		}
	}
	slices.SortFunc(h.last, func(a, b HotKey) int {
		return cmp.Or(cmp.Compare(b.PerSecond, a.PerSecond), cmp.Compare(a.Key, b.Key))
	})
	h.last, h.since = h.last[:min(len(h.last), MostHotKeys)], now
	clear(h.counts)
}

// HotKeys returns the busiest registers of the last second, the busiest first.
// The caller may keep the slice.
func (x *Executor) HotKeys() []HotKey { return x.heat.last }
