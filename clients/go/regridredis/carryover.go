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
	// maxCarryover counts patterns and keys. A PubSub that is closed after a timeout never comes for its own.
	maxCarryover = 1 << 18
	// claimTime is for how long an entry stays after a claim, which may have been a new follower's. go-redis subscribes again at once.
	claimTime = time.Second
)

// knownKeys is the versions of the keys that a follower may believe to exist.
type knownKeys struct {
	versions map[string]uint64
	// partial is set if some have been forgotten.
	partial bool
}

// carryover is what dropped connections have left to those that replace them. The zero value is ready.
type carryover struct {
	mu        sync.Mutex
	byPattern map[string][]*carried
	size      int
	// overflowed is set once even the patterns have been forgotten.
	overflowed bool
}

type carried struct {
	knownKeys
	claimedAt time.Time
}

func (e *carryover) leave(pattern string, left knownKeys) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.byPattern == nil {
		e.byPattern = map[string][]*carried{}
	}
	e.byPattern[pattern] = append(e.byPattern[pattern], &carried{knownKeys: left})
	if e.size += 1 + len(left.versions); e.size > maxCarryover {
		e.shrink()
	}
}

func (e *carryover) shrink() {
	for pattern := range e.byPattern {
		e.expire(pattern)
	}
	for _, entries := range e.byPattern {
		for _, b := range entries {
			if e.size > maxCarryover/2 && len(b.versions) > 0 {
				e.size, b.knownKeys = e.size-len(b.versions), knownKeys{partial: true}
			}
		}
	}
	if e.size > maxCarryover/2 {
		e.byPattern, e.size, e.overflowed = nil, 0, true
	}
}

func (e *carryover) expire(pattern string) {
	left := slices.DeleteFunc(e.byPattern[pattern], func(b *carried) bool {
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

// claim returns all that has been left for a pattern, and counts as the claimant of the oldest entry.
func (e *carryover) claim(pattern string) knownKeys {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.expire(pattern)
	all, claimed := knownKeys{map[string]uint64{}, e.overflowed}, false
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

// claimant is one connection's dealings with a carryover.
type claimant struct {
	carryover *carryover

	mu sync.Mutex
	// start has what has been written of the first PSUBSCRIBE, which is the one that restores a PubSub.
	start []byte
	// claimed is nil until that is whole, and then has what the session has yet to take.
	claimed map[string]knownKeys
}

// claim sees all that go-redis writes. It cannot wait for the session, which does nothing until the next Receive.
func (h *claimant) claim(p []byte) {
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
	h.claimed, h.start = map[string]knownKeys{}, nil
	for _, pattern := range words[min(1, len(words)):] {
		h.claimed[string(pattern)] = h.carryover.claim(string(pattern))
	}
}

func (h *claimant) handOver(pattern string) (versions map[string]uint64, whole bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	claimed := h.claimed[pattern]
	delete(h.claimed, pattern)
	return claimed.versions, !claimed.partial
}

// leave leaves something for every pattern, or the next connection would count as the claimant of another follower's.
func (h *claimant) leave(followed map[string]map[string]uint64, partial bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	all := map[string]knownKeys{}
	for pattern, versions := range followed {
		all[pattern] = knownKeys{versions, partial}
	}
	maps.Copy(all, h.claimed)
	for pattern, left := range all {
		h.carryover.leave(pattern, left)
	}
}
