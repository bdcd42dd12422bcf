package datagram

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/prefetch"
)

const (
	// A stamp is recent from mostAhead before its time, which allows for the drift of a client's clock, until MaxAge after.
	mostAhead = 100 * time.Millisecond
	// MaxAge is how long after its stamp a request may still run.
	MaxAge = 2 * time.Second

	// An entry of a Filter is a stamp's milliseconds, above so many bits of the nonce.
	nonceBits = 24
	// Only mostEarly of a line's entries may be stamped ahead of the node's clock, since no honest request can push those out.
	mostEarly = 3
)

// Filter lets a node take each request at most once, however often the network or an eavesdropper repeats it. So a refusal
// proves that its attempt has not run and never will, as it does over TCP. It is safe for concurrent use.
//
// A nonce chooses a line, which keeps the latest-stamped requests that it has taken. One that is stamped no later than all of
// them may have been pushed out, and is refused. So the proof rests on no clock, and a load beyond the filter's size only shortens MaxAge.
type Filter struct {
	run   uint64
	lines []filterLine
}

// filterLine fills one line of the cache.
type filterLine struct {
	mu    sync.Mutex
	taken [7]uint64
}

// NewFilter begins a run, and takes about so many bytes. At nine bytes for each request of a second, it
// refuses one in 100,000 of those that are 100 ms old.
func NewFilter(bytes int) *Filter {
	var run [8]byte
	rand.Read(run[:])
	return &Filter{run: binary.LittleEndian.Uint64(run[:]) | 1, lines: make([]filterLine, max(bytes/64, 1))}
}

// Stamp returns that of a time on the node's monotonic clock.
func (f *Filter) Stamp(now time.Duration) Stamp {
	return Stamp{Run: f.run, Millis: uint64((now + MaxAge) / time.Millisecond)} // So no recent stamp is as low as an empty entry.
}

// Verdict is what a Filter makes of a request.
type Verdict uint8

const (
	// Fresh means that the request is taken now, and has never been.
	Fresh Verdict = iota
	// Repeated means that it has been taken before.
	Repeated
	// Stale means that its stamp is another run's, or too far from now to tell.
	Stale
)

func (f *Filter) lineOf(nonce *Nonce) *filterLine {
	index, _ := bits.Mul64(binary.LittleEndian.Uint64(nonce[:]), uint64(len(f.lines)))
	return &f.lines[index]
}

// Prefetch asks for the memory that Take will need.
func (f *Filter) Prefetch(nonce *Nonce) { prefetch.Line(f.lineOf(nonce)) }

// Take judges a request that has opened.
func (f *Filter) Take(r *Request, now time.Duration) Verdict {
	earliest, latest := f.Stamp(now-MaxAge).Millis, f.Stamp(now+mostAhead).Millis
	if r.Stamp.Run != f.run || r.Stamp.Millis <= earliest || r.Stamp.Millis > latest {
		return Stale
	}
	entry := r.Stamp.Millis<<nonceBits | uint64(binary.LittleEndian.Uint32(r.Nonce[8:]))>>(32-nonceBits)
	line := f.lineOf(&r.Nonce)
	line.mu.Lock()
	defer line.mu.Unlock()
	lowest, present, early := &line.taken[0], f.Stamp(now+time.Millisecond).Millis, 0
	for i, taken := range &line.taken {
		if taken == entry {
			return Repeated
		}
		if taken < *lowest {
			lowest = &line.taken[i]
		}
		if taken>>nonceBits > present {
			early++
		}
	}
	if entry < *lowest || r.Stamp.Millis > present && early >= mostEarly {
		return Stale
	}
	*lowest = entry
	return Fresh
}
