package regridredis

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

// go-redis replaces a PubSub's connection without a word, as after a Receive that outlasts its context. The new one must
// tell of the keys that were deleted meanwhile. Nothing shows which PubSub a connection is for, so the followers of
// one pattern share what they leave. One may then hear of the deletion of a key that only another had.

const (
	// maxEstate counts patterns and keys. A PubSub that is closed after a timeout never comes for its own.
	maxEstate = 1 << 18
	// claimTime is for how long a bequest stays after a claim, which may have been a new follower's. go-redis subscribes again at once.
	claimTime = time.Second
)

// legacy is the versions of the keys that a follower may believe to exist.
type legacy struct {
	versions map[string]uint64
	// partial is set if some have been forgotten.
	partial bool
}

// estate is what dropped connections have left to those that replace them. The zero value is ready.
type estate struct {
	mu        sync.Mutex
	byPattern map[string][]*bequest
	size      int
	// overflowed is set once even the patterns have been forgotten.
	overflowed bool
}

type bequest struct {
	legacy
	claimedAt time.Time
}

func (e *estate) leave(pattern string, left legacy) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.byPattern == nil {
		e.byPattern = map[string][]*bequest{}
	}
	e.byPattern[pattern] = append(e.byPattern[pattern], &bequest{legacy: left})
	if e.size += 1 + len(left.versions); e.size > maxEstate {
		e.shrink()
	}
}

func (e *estate) shrink() {
	for pattern := range e.byPattern {
		e.expire(pattern)
	}
	for _, bequests := range e.byPattern {
		for _, b := range bequests {
			if e.size > maxEstate/2 && len(b.versions) > 0 {
				e.size, b.legacy = e.size-len(b.versions), legacy{partial: true}
			}
		}
	}
	if e.size > maxEstate/2 {
		e.byPattern, e.size, e.overflowed = nil, 0, true
	}
}

func (e *estate) expire(pattern string) {
	left := slices.DeleteFunc(e.byPattern[pattern], func(b *bequest) bool {
		over := !b.claimedAt.IsZero() && time.Since(b.claimedAt) > claimTime
		if over {
			e.size -= 1 + len(b.versions)
		}
		return over
	})
	if delete(e.byPattern, pattern); len(left) > 0 {
		e.byPattern[pattern] = left
	}
}

// claim returns all that has been left for a pattern, and counts as the heir of the oldest bequest.
func (e *estate) claim(pattern string) legacy {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.expire(pattern)
	all, claimed := legacy{map[string]uint64{}, e.overflowed}, false
	for _, b := range e.byPattern[pattern] {
		for key, version := range b.versions {
			all.versions[key] = max(all.versions[key], version)
		}
		if all.partial = all.partial || b.partial; !claimed && b.claimedAt.IsZero() {
			b.claimedAt, claimed = time.Now(), true
		}
	}
	return all
}

// heir is one connection's dealings with an estate.
type heir struct {
	estate *estate

	mu sync.Mutex
	// start has what has been written of the first PSUBSCRIBE, which is the one that restores a PubSub.
	start []byte
	// claimed is nil until that is whole, and then has what the session has yet to take.
	claimed map[string]legacy
}

// claim sees all that go-redis writes. It cannot wait for the session, which does nothing until the next Receive.
func (h *heir) claim(p []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, words, _ := bytes.Cut(p, []byte("\r\n")); h.claimed != nil || h.start == nil && !bytes.HasPrefix(words, []byte("$10\r\npsubscribe\r\n")) {
		return
	}
	h.start = append(h.start, p...)
	words, size, err := new(resp.Parser).Parse(h.start)
	if err == nil && size > len(h.start) {
		return
	}
	h.claimed, h.start = map[string]legacy{}, nil
	for _, pattern := range words[min(1, len(words)):] {
		h.claimed[string(pattern)] = h.estate.claim(string(pattern))
	}
}

func (h *heir) handOver(pattern string) (versions map[string]uint64, whole bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	claimed := h.claimed[pattern]
	delete(h.claimed, pattern)
	return claimed.versions, !claimed.partial
}

// bequeath leaves something for every pattern, or the next connection would count as the heir of another follower's.
func (h *heir) bequeath(followed map[string]map[string]uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	all := map[string]legacy{}
	for pattern, versions := range followed {
		all[pattern] = legacy{versions: versions}
	}
	maps.Copy(all, h.claimed)
	for pattern, left := range all {
		h.estate.leave(pattern, left)
	}
}
