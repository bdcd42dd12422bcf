package admission

import (
	"math"
	"sync/atomic"
	"time"
)

// This file spares the light clients of a user whose lone calls are being held back.

// A client is light if it wants less than one part in lightPart of what the sender of a typical call does.
// The estimates are too rough for finer steps.
const lightPart = 4

// senders has how many calls each client has wanted in about the last usageMemory. Two that share an entry both seem busier.
// An entry is the milliseconds of its last change, above the count as a float32. A lost update does no harm.
type senders [1 << 16]atomic.Uint64

// add returns the client's new count.
func (s *senders) add(from uint32, calls float64, now time.Duration) float64 {
	entry, millis := &s[from%uint32(len(s))], uint32(now.Milliseconds())
	old := entry.Load()
	passed := time.Duration(int32(millis-uint32(old>>32))).Abs() * time.Millisecond
	calls += float64(math.Float32frombits(uint32(old))) * max(1-float64(passed)/float64(usageMemory), 0)
	entry.Store(uint64(millis)<<32 | uint64(math.Float32bits(float32(calls))))
	return calls
}

// ShedFor returns the share of its lone calls, in 256ths, that one of a user's clients should hold back.
// A light one may send as many as the others do.
func (w *Worker) ShedFor(u *User, from uint32) uint8 {
	shed := u.lone.shed.Load()
	if shed == 0 {
		return 0
	}
	sent, typical := float64(256-shed), float64(u.lone.typical.Load())
	// A call that has come may be one of so many, though its sender's hint had lapsed.
	wanted := max(w.gate.senders().add(from, 0, w.now), 256/sent)
	if wanted*lightPart >= typical {
		return uint8(shed)
	}
	return uint8(max(256-sent*typical/wanted, 0))
}
