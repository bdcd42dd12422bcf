package register

import (
	"math"
	"time"

	"github.com/zeebo/xxh3"
)

// An expiry's margin keeps a key for a little longer than PTTL shows. To show it would lengthen each key whose PTTL is set as its next
// expiry, for ever. So an operation that arrives in the margin waits for its end, if anyone may have been told of the shown one.

// toldBuckets hold 65,536 keys, in 512 KiB.
const toldBuckets = 1 << 13

// Told remembers the keys whose time to live has been asked for. Of too many, it forgets those that end last. The zero value is empty.
type Told struct {
	// Present is zero for an operation that has just arrived.
	Present Waiter
	buckets *[toldBuckets]toldBucket
}

// Waiter is an operation that has been put off.
type Waiter struct {
	Waited    time.Duration
	OnlyReads bool
}

type toldBucket [8]toldKey

// toldKey has a part of the key's hash, and the second by which it has ended.
type toldKey struct{ mark, end uint32 }

func (t *Told) find(key []byte) (_ *toldBucket, mark uint32) {
	hash := xxh3.Hash(key)
	return &t.buckets[hash%toldBuckets], uint32(hash >> 32)
}

func secondOf(reading time.Duration) uint32 {
	return uint32(min(reading/time.Second, math.MaxUint32-1))
}

// noteTold is for a reply that shows the time to live.
func (r *Register) noteTold() {
	t := r.env.Told
	if t == nil || r.expiry.margin == 0 || r.expiry.until() == Never {
		return
	}
	if t.buckets == nil {
		t.buckets = new([toldBuckets]toldBucket)
	}
	bucket, mark := t.find(r.key)
	now, end := secondOf(r.env.Now.Reading), secondOf(r.env.Now.Reading+r.expiry.until())+1
	bucket.add(toldKey{mark, end}, now)
}

func (b *toldBucket) add(key toldKey, now uint32) {
	spare := &b[0]
	for i := range b {
		switch held := &b[i]; {
		case held.mark == key.mark:
			held.end = max(held.end, key.end)
			return
		case spare.end > now && (held.end <= now || held.end > spare.end):
			spare = held
		}
	}
	if spare.end <= now || spare.end > key.end {
		*spare = key
	}
}

func (t *Told) has(key []byte, now time.Duration) bool {
	if t.buckets == nil {
		return false
	}
	bucket, mark := t.find(key)
	for _, held := range bucket {
		if held.mark == mark && held.end > secondOf(now) {
			return true
		}
	}
	return false
}

// awaitsEnd reports whether the operation's sender may expect the key to be gone. An earlier owner may have told anyone, but
// that guess alone holds up no read, or each restart would stall the readers of sessions and caches.
//
// A margin that has begun since the operation arrived does not count, or one on many keys could wait for each in turn.
func (r *Register) awaitsEnd() bool {
	const drift = time.Millisecond // of the wall clock, by which the margin's start is found
	t, e := r.env.Told, &r.expiry
	if !e.closing || t == nil || time.Duration(e.margin-e.left)*time.Microsecond < t.Present.Waited-drift {
		return false
	}
	return e.term.from.Epoch != r.env.Now.Epoch && !t.Present.OnlyReads || t.has(r.key, r.env.Now.Reading)
}
