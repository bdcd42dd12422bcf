package client

import (
	"crypto/sha1"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
)

const (
	// endless is the end of a bar until the real one is known.
	endless = math.MaxInt64
	// Of a connection's maxBars, maxEndless may lack an end: one whose end is being sought, and one for the failures since.
	maxBars, maxEndless = 8, 2
	// barredKeyBytes is about what a bar takes for each key, beside the command.
	barredKeyBytes = 256
)

// bars implements relay.Bars.
type bars struct {
	mu sync.Mutex
	// all is oldest first, so the endless ones are last.
	all      []bar
	refusals uint64
}

// bar has the keys that some commands have failed to tell. The commands before end must not destroy what those hold.
type bar struct {
	unread unread
	// barred has those of commands that an earlier bar has stopped. It stops only writes that tell nothing, since two
	// that tell could otherwise keep each other barred for ever.
	barred unread
	size   int
	// total is set if the keys are not known, or too many.
	total bool
	// unloaded has the calls that got NOSCRIPT, since the last other failure. Each may come once more with its script's source.
	unloaded map[[sha1.Size]byte]int
	// last is the position of the latest failure.
	last, end int64
	began     time.Time
	// stuck is set once it has stopped a write after relay.BarPatience.
	stuck bool
}

func (*relayCluster) NewBars() relay.Bars { return new(bars) }

// firstEndless needs mu.
func (bs *bars) firstEndless() int {
	first := len(bs.all)
	for first > 0 && bs.all[first-1].end == endless {
		first--
	}
	return first
}

// open returns the bar for a failure at that position. It needs mu.
func (bs *bars) open(at int64) *bar {
	if len(bs.all)-bs.firstEndless() < maxEndless {
		bs.all = append(bs.all, bar{end: endless, began: time.Now()})
	}
	b := &bs.all[len(bs.all)-1]
	b.last = max(b.last, at)
	bs.refusals++
	return b
}

func (bs *bars) BarAll(at int64) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.open(at).widen()
}

func (bs *bars) Endless() (refusals uint64, found bool) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	return bs.refusals, bs.firstEndless() < len(bs.all)
}

func (bs *bars) IsStuck() bool {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	return slices.ContainsFunc(bs.all, func(b bar) bool { return b.stuck && b.end == endless })
}

func (bs *bars) End(answered, end int64) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for i := bs.firstEndless(); i < len(bs.all) && bs.all[i].last < answered; i++ {
		if bs.all[i].end = end; i > 0 && (bs.all[i-1].end >= end || i >= maxBars-maxEndless) {
			bs.all[i-1].join(&bs.all[i])
			bs.all = slices.Delete(bs.all, i, i+1)
			i--
		}
	}
}

// screen stops the steps of a new Run that lie behind a failure, which may be that of one before them that is not even sent.
func (bs *bars) screen(steps []*step) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.all = slices.DeleteFunc(bs.all, func(b bar) bool { return b.end <= steps[0].At })
	for _, s := range steps {
		for i := range bs.all {
			if b := &bs.all[i]; s.At < b.end && b.stops(s) {
				s.giveUp(errBehindUnread)
				b.add(s)
				b.stuck = time.Since(b.began) > relay.BarPatience
				bs.refusals++
			}
		}
		if !s.open() && (s.failedByItself() || s.mayHaveLostKeys()) {
			bs.open(s.At).add(s)
		} else if s.unread() { // The bar that has stopped it can end before this refusal is read.
			bs.open(s.At).addBarred(s)
		}
	}
}

// raise follows a Run. It adds the steps that were stopped within it too, whose keys may be others.
func (bs *bars) raise(steps []*step) {
	if !slices.ContainsFunc(steps, (*step).failedByItself) {
		return
	}
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for _, s := range steps {
		if s.unread() {
			bs.open(s.At).add(s)
		}
	}
}

// mayHaveLostKeys reports whether it may have been meant to tell of keys that are not among its words.
func (s *step) mayHaveLostKeys() bool {
	return s.Abridged && (s.Steps != nil || len(s.All) == 0 || s.unread())
}

func (b *bar) add(s *step) {
	if !s.unread() && !s.mayHaveLostKeys() {
		return
	}
	switch {
	case !b.makeRoom(s):
		return
	case s.Steps == nil && strings.HasPrefix(string(s.Reply), "-NOSCRIPT ") && len(s.Inner()) > 1:
		if b.unloaded == nil {
			b.unloaded = map[[sha1.Size]byte]int{}
		}
		b.unloaded[scriptCall(s.Inner()[1], s)]++
	case s.failedByItself():
		b.unloaded = nil
	}
	b.unread.addStep(s)
}

func (b *bar) addBarred(s *step) {
	if b.makeRoom(s) {
		b.barred.addStep(s)
	}
}

// makeRoom reports false if the bar stands for all keys instead.
func (b *bar) makeRoom(s *step) bool {
	if b.size += len(s.preamble) + len(s.body) + barredKeyBytes*len(s.All); b.size > relay.MaxBarBytes || s.mayHaveLostKeys() {
		b.widen()
	}
	return !b.total
}

func (b *bar) widen() { b.total, b.unread, b.barred, b.unloaded = true, unread{}, unread{}, nil }

func (b *bar) join(later *bar) {
	if b.last, b.end, b.size = later.last, max(b.end, later.end), b.size+later.size; !later.unread.isEmpty() {
		b.unloaded = later.unloaded
	}
	if b.total || later.total || b.size > relay.MaxBarBytes {
		b.widen()
		return
	}
	b.unread.join(later.unread)
	b.barred.join(later.barred)
}

func (b *bar) stops(s *step) bool {
	if b.total {
		return s.open() && (s.effect == writes || s.effect == flushes)
	}
	return b.unread.stopsStep(s) && !b.takesRepeat(s) || !s.mayTell() && b.barred.stopsStep(s)
}

// takesRepeat reports whether a step is a library's answer to NOSCRIPT, which stands in for the call that got it.
func (b *bar) takesRepeat(s *step) bool {
	if len(b.unloaded) == 0 || s.Steps != nil || !resp.Is(s.Inner()[0], "eval") || len(s.Inner()) < 2 {
		return false
	}
	digest := sha1.Sum([]byte(s.Inner()[1]))
	call := scriptCall(hex.EncodeToString(digest[:]), s)
	if b.unloaded[call] == 0 {
		return false
	}
	b.unloaded[call]--
	return true
}

func scriptCall(digest string, s *step) [sha1.Size]byte {
	return sha1.Sum(resp.AppendCommand([]byte(strings.ToLower(digest)), s.Inner()[2:]...))
}
