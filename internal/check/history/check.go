package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Promise names what a breach broke.
type Promise string

// The promises that Check tests.
const (
	Linearizable    Promise = "linearizable"
	Atomic          Promise = "operations on several keys are atomic and linearizable"
	AtMostOnce      Promise = "all answers to an id agree"
	KeptReceipt     Promise = "an outcome is kept for the retry window"
	TrueRefusal     Promise = "a refused attempt takes no effect"
	UniqueVersions  Promise = "versions never repeat"
	ConnectionOrder Promise = "a connection's commands take effect in order"
	QuotaHolds      Promise = "quotas never oversell"
	LeasesExclude   Promise = "leases never overlap"
	StaysDeleted    Promise = "deleted keys stay deleted"
)

// ErrUndecided means that the search for a linearization ran out of steps. The
// other checks passed.
var ErrUndecided = errors.New("the search for a linearization gave up")

// Breach is a broken promise, with the operations that show it.
type Breach struct {
	Promise Promise
	Detail  string
	Ops     []Op
}

func (b *Breach) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "broken promise %q: %s", b.Promise, b.Detail)
	for _, op := range b.Ops {
		fmt.Fprintf(&text, "\n\t%v", op)
	}
	return text.String()
}

func breach(promise Promise, detail string, ops ...*Op) error {
	b := &Breach{Promise: promise, Detail: detail}
	for _, op := range ops {
		b.Ops = append(b.Ops, *op)
	}
	return b
}

// Carry is all that the checker remembers of a register between segments. The
// zero value is a register that never existed.
type Carry struct {
	State State
	// Open holds the writes that have not been seen to take effect, and still may.
	Open []Op
}

// Segment is a stretch of one register's history.
type Segment struct {
	Key string
	// Hot selects the replay in version order, which takes n log n time however
	// many commands overlap. It serves registers that are never deleted and that
	// take either sets or adds of one and minus one.
	Hot    bool
	Before Carry
	// Ops may be in any order, but the last is a successful read that was sent
	// after all the others had ended.
	Ops []Op
}

// Check tests a segment, and returns the carry for the next. The error is a
// *Breach or ErrUndecided, unless the segment is malformed.
func Check(s *Segment) (Carry, error) {
	if n := len(s.Ops); n == 0 || s.Ops[n-1].Kind != Get || s.Ops[n-1].Outcome != OK {
		return Carry{}, errors.New("a segment must end with a successful read")
	}
	carry, err := check(s)
	var b *Breach
	if errors.As(err, &b) && b.Promise == Linearizable && refusalsExplain(s) {
		b.Promise = TrueRefusal
		b.Detail += "; the history is lawful if refused attempts may have run"
	}
	return carry, err
}

func check(s *Segment) (Carry, error) {
	e, err := effectsOf(s)
	if err != nil {
		return Carry{}, err
	}
	chain := byVersion(e.known)
	for _, rule := range []func([]*Op, State) error{checkVersions, checkQuota, e.checkLeases, checkRealTime} {
		if err := rule(chain, s.Before.State); err != nil {
			return Carry{}, err
		}
	}
	if err := checkConnections(e.known, s.Hot); err != nil {
		return Carry{}, err
	}
	if s.Hot {
		return replay(s.Before.State, chain, e)
	}
	return search(s.Before.State, chain, e)
}

// refusalsExplain reports whether a failed segment passes once its refusals are
// doubted. That only sharpens the diagnosis.
func refusalsExplain(s *Segment) bool {
	doubted := *s
	doubted.Ops = slices.Clone(s.Ops)
	for i := range doubted.Ops {
		if op := &doubted.Ops[i]; op.Outcome == Refused || op.Outcome == NotApplied {
			op.Outcome = Unknown
		}
	}
	_, err := check(&doubted)
	return err == nil
}
