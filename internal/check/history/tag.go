package history

import (
	"fmt"
	"slices"
	"strings"
)

// Keys that change together are checked as one object, a Tag. Each of its operations has steps, on one key each.
// The operation's Value and Seen stand for the steps and their answers, so the rules for ids hold as for one key.

// MaxTagKeys bounds a tag's keys.
const MaxTagKeys = 8

// Transact is the kind of a tag's operations that may write.
const Transact Kind = "transact"

// Step is one command of an operation.
type Step struct {
	Command
	Key int
	// Token, unless zero, must be that of the lease at the key Lease. With Binds, the key then vanishes with that.
	Lease int
	Token uint64
	Binds bool
}

// Tag numbers the steps and answers of operations on some keys that start absent.
type Tag struct {
	steps   [][]Step
	answers [][]Answer
}

// NewTag returns one in which a plain Get reads every key.
func NewTag(keys int) *Tag {
	readAll := make([]Step, keys)
	for key := range readAll {
		readAll[key] = Step{Command: Command{Kind: Get}, Key: key}
	}
	return &Tag{steps: [][]Step{readAll}}
}

// Command returns the one that stands for the steps.
func (t *Tag) Command(steps []Step) Command {
	t.steps = append(t.steps, steps)
	c := Command{Kind: Get, Value: int64(len(t.steps) - 1)}
	if slices.ContainsFunc(steps, func(s Step) bool { return s.Kind != Get }) {
		c.Kind = Transact
	}
	return c
}

// Answer returns the one that stands for an answer to each step.
func (t *Tag) Answer(answers []Answer) Answer {
	i := slices.IndexFunc(t.answers, func(known []Answer) bool { return slices.Equal(known, answers) })
	if i < 0 {
		i, t.answers = len(t.answers), append(t.answers, answers)
	}
	return Answer{Seen: int64(i), Applied: slices.ContainsFunc(answers, func(a Answer) bool { return a.Applied })}
}

// Describe spells out an operation's steps, and their answers if it has a result.
func (t *Tag) Describe(op *Op) string {
	var text strings.Builder
	for i, step := range t.steps[op.Value] {
		if fmt.Fprintf(&text, " %v", step); op.Outcome == OK {
			fmt.Fprintf(&text, "->%v", t.answers[op.Seen][i])
		}
	}
	return text.String()
}

// tagState is what the keys hold at one point of a linearization.
type tagState struct{ keys [MaxTagKeys]boundState }

type boundState struct {
	State
	lease int
	token uint64
}

func (s *tagState) holds(lease int, token uint64) bool { return s.keys[lease].Token == token }

func (s *tagState) followLeases() {
	for i, k := range s.keys {
		if k.token != 0 && (!k.Present || !s.holds(k.lease, k.token)) {
			s.keys[i] = boundState{State: k.absent()}
		}
	}
}

// aged returns the state with each set of keys gone that may have expired by the operation's end.
func (s tagState) aged(op *Op) []tagState {
	states := []tagState{s}
	for i, k := range s.keys {
		for j, count := 0, len(states); j < count && k.mayExpireBy(op.Return); j++ {
			next := states[j]
			next.keys[i].State = k.absent()
			states = append(states, next)
		}
	}
	return states
}

// take runs one step, and reports whether its answer fits.
func (s *tagState) take(step *Step, op *Op) (fits bool) {
	k := &s.keys[step.Key]
	if step.Token != 0 && !s.holds(step.Lease, step.Token) {
		return op.Outcome != OK || !op.Applied && k.hasVersion(op.Version) && (!op.showsValue() || op.Seen == k.Value)
	}
	if step.Kind == Set && k.accepts(&op.Command) && (op.Applied || op.Outcome != OK) {
		if k.lease, k.token = 0, 0; step.Binds {
			k.lease, k.token = step.Lease, step.Token
		}
	}
	if op.Outcome == OK {
		k.State, fits = k.answer(op)
		return fits
	}
	if k.accepts(&op.Command) {
		k.State = k.guess(op)
	}
	return true
}

func (t *Tag) play(s tagState, op *Op) (next []tagState) {
	for _, aged := range s.aged(op) {
		if t.run(&aged, *op) {
			next = append(next, aged)
		}
	}
	return next
}

func (t *Tag) run(s *tagState, whole Op) (fits bool) {
	op := whole
	s.followLeases()
	for i, step := range t.steps[whole.Value] {
		if op.Command = step.Command; whole.Outcome == OK {
			op.Answer = t.answers[whole.Seen][i]
		}
		if !s.take(&step, &op) {
			return false
		}
		s.followLeases()
	}
	return true
}

func (t *Tag) named(op *Op) (keys uint) {
	for _, step := range t.steps[op.Value] {
		if keys |= 1 << step.Key; step.Token != 0 {
			keys |= 1 << step.Lease
		}
	}
	return keys
}

// Check tests the tag's whole history. The error is a *Breach or ErrUndecided.
func (t *Tag) Check(ops []Op) error {
	return Object[tagState]{Named: t.named, Play: t.play, Describe: t.Describe}.Check(ops)
}
