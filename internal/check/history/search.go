package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchSteps bounds Porcupine's search, whose worst case is exponential in the number of commands
// that overlap. It is some seconds' worth. A clock would make the verdict depend on the machine's pauses.
const searchSteps = 50_000_000

// point is Porcupine's state: the register, and what is needed to keep each
// connection's order.
type point struct {
	State
	// now is the latest call so far. A fenced write has no effect after its fence.
	now time.Duration
	// batons has a bit for each command that has run while the next command of
	// its connection has not.
	batons uint64
	// gates has a bit for each command that has run, and that an open write of its connection follows.
	gates uint64
}

// move is Porcupine's input: an operation, the baton that it needs and the one
// that it passes on. An open write waits at its gate, which another operation opens.
type move struct {
	op            *Op
	needs, passes uint64
	gate          uint64
}

func (p point) play(m *move) (point, bool) {
	if m.op.Outcome != OK {
		if p.now <= m.op.Return {
			p.State = p.guess(m.op)
		}
		return p, p.gates&m.gate == m.gate
	}
	if p.batons&m.needs != m.needs {
		return p, false
	}
	next, ok := p.step(m.op)
	return point{next, max(p.now, m.op.Call), p.batons&^m.needs | m.passes, p.gates | m.gate}, ok
}

// search looks for a linearization with Porcupine.
func search(before State, chain []*Op, e *effects) (Carry, error) {
	var after State
	var furthest *Op
	steps := 0
	model := porcupine.Model{
		Init: func() any { return point{State: before} },
		Step: func(state, input, _ any) (bool, any) {
			if steps++; steps > searchSteps {
				return false, nil
			}
			m := input.(*move)
			next, ok := state.(point).play(m)
			if !ok {
				if furthest == nil || m.op.Return > furthest.Return {
					furthest = m.op
				}
				return false, nil
			}
			if m.op == e.closing {
				after = next.State // Only open writes remain, so the search will succeed.
			}
			return true, next
		},
	}
	switch {
	case porcupine.CheckOperations(model, operations(e)):
		return carryOf(before, after, chain, e.open), nil
	case steps > searchSteps:
		return Carry{}, ErrUndecided
	default:
		detail := fmt.Sprintf("no order of the operations fits, starting from %+v; the search ended near", before)
		return Carry{}, breach(Linearizable, detail, furthest)
	}
}

// carryOf keeps only what holds in every linearization, not just the one found.
func carryOf(before, after State, chain, open []*Op) Carry {
	after.Version, after.Blurred = before.Version, false
	if len(chain) > 0 {
		after.Version = chain[len(chain)-1].Version
	}
	unseen := slices.DeleteFunc(open, func(write *Op) bool {
		return write.Kind == Set && slices.ContainsFunc(chain, func(read *Op) bool {
			return read.Kind == Get && read.Seen == write.Value
		})
	})
	return Carry{State: after, Open: stillOpen(unseen)}
}

// operations gives open writes no end, so that one that never ran can go last.
func operations(e *effects) []porcupine.Operation {
	ops := make([]porcupine.Operation, 0, len(e.known)+len(e.open))
	moves := relay(e.known)
	for i := range moves {
		m := &moves[i]
		ops = append(ops, porcupine.Operation{Input: m, Call: int64(m.op.Call), Return: int64(m.op.Return)})
	}
	gate := uint64(1) // Should there be more than 64, the rest go unlinked.
	for _, op := range e.open {
		m := &move{op: op}
		if i, _ := slices.BinarySearchFunc(e.known, op, byPlace); i > 0 && pipelined(e.known[i-1], op) {
			m.gate, gate = gate, gate<<1
			moves[i-1].gate |= m.gate
		}
		ops = append(ops, porcupine.Operation{Input: m, Call: int64(op.Call), Return: int64(never)})
	}
	return ops
}

// relay links each command to the one before it on its connection, where they
// overlap in time. Versions cannot order commands that find the register
// absent, so the search has to. A connection has one baton; should there be
// more connections with pipelined commands than batons, the rest go unlinked.
func relay(known []*Op) []move {
	moves := make([]move, len(known))
	var baton uint64
	var holder uint32
	for i, op := range known {
		moves[i].op = op
		if i == 0 || !pipelined(known[i-1], op) {
			continue
		}
		if holder == 0 {
			baton = 1
		} else if holder != op.Conn {
			baton <<= 1
		}
		holder = op.Conn
		moves[i-1].passes, moves[i].needs = baton, baton
	}
	return moves
}

// pipelined reports whether a command was sent on the connection of an earlier one, before that had ended.
func pipelined(earlier, op *Op) bool {
	return op.Conn != 0 && earlier.Conn == op.Conn && earlier.Return >= op.Call
}
