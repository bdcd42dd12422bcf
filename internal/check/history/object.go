package history

import (
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"
)

// Object is the specification of keys that are checked as one. They start in the zero state.
type Object[S comparable] struct {
	// Named returns a bit for each key that an operation names.
	Named func(*Op) uint
	// Play returns the states to which an operation can lead with its answer, or with any if it has no result.
	Play func(S, *Op) []S
	// Describe spells out an operation.
	Describe func(*Op) string
}

// objectPoint is one point of a linearization.
type objectPoint[S comparable] struct {
	state S
	// ran has a bit for each operation that has run, and whose connection's order matters.
	ran string
	// results counts those with one.
	results int
}

func (p *objectPoint[S]) hasRun(bit int) bool { return p.ran[bit/8]>>(bit%8)&1 != 0 }

// objectMove is an operation with its place in its connection's order.
type objectMove struct {
	*Op
	// bit is -1 if no other operation asks for it.
	bit int
	// It cannot run before those in after. An open write has no effect once one in before has run.
	after, before []int
}

func (o Object[S]) play(p objectPoint[S], m *objectMove) (next []any) {
	if slices.ContainsFunc(m.after, func(bit int) bool { return !p.hasRun(bit) }) {
		return nil
	} else if slices.ContainsFunc(m.before, p.hasRun) {
		return []any{p}
	}
	if m.bit >= 0 {
		ran := []byte(p.ran)
		ran[m.bit/8] |= 1 << (m.bit % 8)
		p.ran = string(ran)
	}
	if m.Outcome == OK {
		p.results++
	}
	for _, state := range o.Play(p.state, m.Op) {
		next = append(next, objectPoint[S]{state, p.ran, p.results})
	}
	return next
}

// moves links each operation to those of its connection that share a key with it.
func (o Object[S]) moves(e *effects) (moves []*objectMove, bits int) {
	for _, op := range slices.Concat(e.known, e.open) {
		moves = append(moves, &objectMove{Op: op, bit: -1})
	}
	for _, m := range moves {
		for _, other := range moves[:len(e.known)] {
			follows := other.Seq < m.Seq
			if m.Conn == 0 || other.Conn != m.Conn || o.Named(m.Op)&o.Named(other.Op) == 0 || !follows && m.Outcome == OK || other.Return < m.Call {
				continue
			}
			if other.bit < 0 {
				other.bit, bits = bits, bits+1
			}
			if follows {
				m.after = append(m.after, other.bit)
			} else {
				m.before = append(m.before, other.bit)
			}
		}
	}
	return moves, bits
}

// Check tests the object's whole history. The error is a *Breach or ErrUndecided.
func (o Object[S]) Check(ops []Op) error {
	e, err := effectsOf(&Segment{Ops: ops})
	if err != nil {
		return err
	}
	for _, op := range e.open {
		op.Return = never // Only a command on one of its keys ends its chances.
	}
	moves, bits := o.moves(e)
	var calls []porcupine.Operation
	for _, m := range moves {
		calls = append(calls, porcupine.Operation{Input: m, Call: int64(m.Call), Return: int64(m.Return)})
	}
	furthest, deepest, steps := &Op{}, -1, 0
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{objectPoint[S]{ran: strings.Repeat("\x00", bits/8+1)}} },
		Step: func(point, input, _ any) (next []any) {
			p, m := point.(objectPoint[S]), input.(*objectMove)
			if steps++; steps <= searchSteps {
				next = o.play(p, m)
			}
			if len(next) == 0 && m.Outcome == OK && (p.results > deepest || p.results == deepest && m.Return < furthest.Return) {
				furthest, deepest = m.Op, p.results
			}
			return next
		},
	}
	switch {
	case porcupine.CheckOperations(model.ToModel(), calls):
		return nil
	case steps > searchSteps:
		return ErrUndecided
	}
	return breach(Atomic, "no order of whole operations fits; the search ended near"+o.Describe(furthest), furthest)
}
