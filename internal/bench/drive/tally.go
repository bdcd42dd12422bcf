//go:build linux

package drive

import (
	"encoding/binary"
	"errors"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/regrid/regrid/internal/wire"
)

const (
	longestWait = time.Hour
	// maxPrefixes bounds the kinds of error that are counted apart.
	maxPrefixes = 32
)

// Tally is the waits of some operations, in microseconds and to within 1%. The
// zero value is empty.
type Tally struct {
	waits *hdr.Histogram
	// Failed counts the operations with no good answer, whose wait is infinite.
	Failed int64
}

func (t *Tally) histogram() *hdr.Histogram {
	if t.waits == nil {
		t.waits = hdr.New(1, longestWait.Microseconds(), 2)
	}
	return t.waits
}

// Record adds an operation that was answered.
func (t *Tally) Record(wait time.Duration) {
	_ = t.histogram().RecordValue(min(max(wait, 0), longestWait).Microseconds()) // It is in range.
}

// Merge adds the operations of other.
func (t *Tally) Merge(other *Tally) {
	t.Failed += other.Failed
	if other.waits != nil {
		t.histogram().Merge(other.waits)
	}
}

// Answered counts the operations that got a good answer.
func (t *Tally) Answered() int64 {
	if t.waits == nil {
		return 0
	}
	return t.waits.TotalCount()
}

// Percentile returns the wait that p percent of all operations stayed within.
// It reports false if that takes in a failed one.
func (t *Tally) Percentile(p float64) (time.Duration, bool) {
	if t.Failed > 0 {
		p *= float64(t.Answered()+t.Failed) / float64(t.Answered())
	}
	if p > 100 {
		return 0, false
	}
	return time.Duration(t.histogram().ValueAtPercentile(p)) * time.Microsecond, true
}

// GobEncode lists the buckets in use. The library's own encoding compresses,
// which makes a megabyte of garbage for each histogram.
func (t *Tally) GobEncode() ([]byte, error) {
	b := binary.AppendVarint(nil, t.Failed)
	if t.waits == nil {
		return b, nil
	}
	for _, bar := range t.waits.Distribution() {
		if bar.Count > 0 {
			b = binary.AppendVarint(binary.AppendVarint(b, bar.From), bar.Count)
		}
	}
	return b, nil
}

// GobDecode reverses GobEncode.
func (t *Tally) GobDecode(b []byte) error {
	r := wire.NewReader(b)
	t.Failed = r.Varint()
	for r.Len() > 0 && r.Err() == nil {
		if err := t.histogram().RecordValues(r.Varint(), r.Varint()); err != nil {
			return errors.Join(err, r.Err())
		}
	}
	return r.Err()
}

// Second is the outcome of the operations that were due in one second of a
// phase, however late they ended. Merged, it also serves for longer spans.
type Second struct {
	Index   int
	Classes []Tally
	// Completed counts the operations that succeeded during the second, whenever
	// they were due. Only this shows the rate of a server that is falling behind.
	Completed int64
	// Lag is how late the generator itself was in taking each operation up.
	Lag Tally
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
	return &Second{Index: index, Classes: make([]Tally, classes), Errors: map[string]int64{}, Texts: map[string]string{}, Examples: map[string]string{}}
}

// Merge adds other's operations.
func (s *Second) Merge(other *Second) {
	for i := range other.Classes {
		s.Classes[i].Merge(&other.Classes[i])
	}
	s.Completed += other.Completed
	s.Lag.Merge(&other.Lag)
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
