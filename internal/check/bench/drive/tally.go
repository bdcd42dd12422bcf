//go:build linux

package drive

import (
	"math"
	"math/bits"
	"time"
)

const (
	// octaveBits divides each doubling of a wait into 128 buckets.
	octaveBits = 7
	// maxPrefixes bounds the kinds of error that are counted apart.
	maxPrefixes = 32
)

// Tally is the waits of some operations, in microseconds and to within 1%. The
// zero value is empty.
//
// A hundred are made, sent and merged each second, on cores that also generate the
// load. With HdrHistogram that stalled each worker for 5 ms.
type Tally struct {
	// Buckets counts the waits, from bucket number First on.
	First   int
	Buckets []int64
	// Failed counts the operations with no good answer, whose wait is infinite.
	Failed int64
}

func bucketOf(wait time.Duration) int {
	micros := uint64(max(wait, 0).Microseconds())
	shift := max(bits.Len64(micros)-octaveBits-1, 0)
	return shift<<octaveBits + int(micros>>shift)
}

func longestIn(bucket int) time.Duration {
	shift := max(bucket>>octaveBits-1, 0)
	return time.Duration((bucket-shift<<octaveBits+1)<<shift-1) * time.Microsecond
}

// bucket makes room for whole octaves, so that it is seldom needed.
func (t *Tally) bucket(number int) *int64 {
	if at := number - t.First; at < 0 || at >= len(t.Buckets) {
		old, octave := *t, number>>octaveBits<<octaveBits
		if len(old.Buckets) == 0 {
			old.First = octave
		}
		t.First = min(old.First, octave)
		t.Buckets = make([]int64, max(old.First+len(old.Buckets), octave+1<<octaveBits)-t.First)
		copy(t.Buckets[old.First-t.First:], old.Buckets)
	}
	return &t.Buckets[number-t.First]
}

// Record adds an operation that was answered.
func (t *Tally) Record(wait time.Duration) { *t.bucket(bucketOf(wait))++ }

// Merge adds the operations of other.
func (t *Tally) Merge(other *Tally) { t.add(other, 1) }

// Remove takes back the operations of other, which must be among those of t.
func (t *Tally) Remove(other *Tally) { t.add(other, -1) }

func (t *Tally) add(other *Tally, times int64) {
	t.Failed += times * other.Failed
	for i, count := range other.Buckets {
		*t.bucket(other.First + i) += times * count
	}
}

// Answered counts the operations that got a good answer.
func (t *Tally) Answered() (count int64) {
	for _, n := range t.Buckets {
		count += n
	}
	return count
}

// Percentile returns the wait that p percent of all operations stayed within.
// It reports false if that takes in a failed one.
func (t *Tally) Percentile(p float64) (time.Duration, bool) {
	const roundingError = 1e-6
	rank := max(int64(math.Ceil(p/100*float64(t.Answered()+t.Failed)-roundingError)), 1)
	for i, count := range t.Buckets {
		rank -= count
		if rank <= 0 {
			return longestIn(t.First + i), true
		}
	}
	return 0, t.Failed == 0
}

// Second is the outcome of the operations that were due in one second of a
// phase, however late they ended. Merged, it also serves for longer spans.
type Second struct {
	Index   int
	Classes []Tally
	// Refused repeats those of each class that succeeded only after an error reply.
	Refused []Tally
	// Completed counts the operations that succeeded during the second, whenever
	// they were due. Only this shows the rate of a server that is falling behind.
	Completed int64
	// Detours counts those that went round a busy owner.
	Detours int64
	// By datagram, FellBack counts the commands that went by TCP. Restamped counts the packets that were
	// sent again for want of a node's stamp, and Resent all other packets that followed no error.
	FellBack, Resent, Restamped int64
	// Refreshes counts the questions for the routes that took a packet of their own, and so need a connection.
	Refreshes int64
	// Probes counts those that were sent during the second, to nodes that had left a call unanswered.
	Probes int64
	// Lag is the most that the generator itself added to each wait, by starting the operation
	// late and by leaving its reply unread.
	Lag Tally
	// With Config.Impatience, these time the replies that came during the second from when
	// their commands were sent: errors, and results that were no longer awaited.
	Refusals, Unwanted Tally
	// Apart and Rest divide the operations by Config.Apart, if that is set.
	Apart, Rest Tally
	// Errors counts failed attempts by prefix, retried ones included, and
	// Texts quotes one error for each prefix.
	Errors map[string]int64
	Texts  map[string]string
	// OpenResets counts the preloading writes that were given up on, but may yet run.
	OpenResets int64
	// Wrong counts wrong answers, and Examples quotes one for each broken rule.
	Wrong    int64
	Examples map[string]string

	open int
}

// NewSecond returns an empty Second.
func NewSecond(index, classes int) *Second {
	return &Second{
		Index: index, Classes: make([]Tally, classes), Refused: make([]Tally, classes),
		Errors: map[string]int64{}, Texts: map[string]string{}, Examples: map[string]string{},
	}
}

// Merge adds other's operations.
func (s *Second) Merge(other *Second) {
	for i := range other.Classes {
		s.Classes[i].Merge(&other.Classes[i])
		s.Refused[i].Merge(&other.Refused[i])
	}
	s.Completed += other.Completed
	s.Detours += other.Detours
	s.FellBack += other.FellBack
	s.Refreshes += other.Refreshes
	s.Probes += other.Probes
	s.Resent += other.Resent
	s.Restamped += other.Restamped
	s.Lag.Merge(&other.Lag)
	s.Refusals.Merge(&other.Refusals)
	s.Unwanted.Merge(&other.Unwanted)
	s.Apart.Merge(&other.Apart)
	s.Rest.Merge(&other.Rest)
	for prefix, n := range other.Errors {
		s.countError(prefix, other.Texts[prefix], n)
	}
	s.OpenResets += other.OpenResets
	s.Wrong += other.Wrong
	for rule, example := range other.Examples {
		s.quote(rule, example)
	}
}

// All returns the classes together.
func (s *Second) All() *Tally {
	var all Tally
	for i := range s.Classes {
		all.Merge(&s.Classes[i])
	}
	return &all
}

// Strict returns a class in which an operation that met an error reply counts as failed, even if its retry succeeded.
func (s *Second) Strict(class int) (strict Tally) {
	strict.Merge(&s.Classes[class])
	strict.Remove(&s.Refused[class])
	strict.Failed += s.Refused[class].Answered()
	return strict
}

func (s *Second) countError(prefix, text string, n int64) {
	if s.Errors[prefix] == 0 {
		if len(s.Errors) >= maxPrefixes {
			prefix = "other"
		}
		s.Texts[prefix] = text
	}
	s.Errors[prefix] += n
}

// quote keeps the first example, since later ones often follow from it.
func (s *Second) quote(rule, example string) {
	if _, ok := s.Examples[rule]; !ok {
		s.Examples[rule] = example
	}
}
