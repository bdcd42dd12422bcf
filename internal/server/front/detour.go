package front

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/front/topology"
)

// Any node serves any key, but a stock cluster client reads the slots again only when it gets MOVED. So a cluster
// port says that now and then, to a command that has not run and that no other can overtake; see journal/moved.md.

const (
	// detourWait is how long a command is held before it is sent away. The owner is then one that was seen after the command came.
	detourWait = topology.Lag + 5*time.Millisecond
	// maxDetours bounds the commands that are held for that, until detourLife has passed.
	maxDetours = 3
	// detourLife is how long a connection's detours are remembered after the last.
	detourLife = 10 * time.Second
)

// detours is what a connection has been sent away for.
type detours struct {
	// slots are those whose later commands must follow, or they would overtake.
	slots []uint16
	// tries counts the commands that were held.
	tries int
	last  time.Duration
	// cleared is set while a command that was held runs after all.
	cleared bool
}

// noteBurst is called with input that finds none waiting.
func (s *session) noteBurst(data []byte) {
	s.burst = len(data)
	if s.detours != nil && !s.stalled() && s.worker.now-s.detours.last > detourLife {
		s.detours = nil
	}
}

// diverts reports whether it has taken over a command, which it will either run or answer with MOVED.
func (s *session) diverts(args [][]byte, key []byte) bool {
	return s.origin == builtin.StockOnClusterPort && s.considerDetour(args, key)
}

func (s *session) considerDetour(args [][]byte, key []byte) bool {
	guide, d := s.server.guide, s.detours
	visit := topology.Visit{Slot: keyslot.Of(key), Library: client{s}.Library()}
	watches := command.Is(args[0], "watch")
	switch {
	case !visit.Library.TakesMoved() || d != nil && d.cleared || s.guards(visit.Slot):
		return false
	case d != nil && slices.Contains(d.slots, visit.Slot):
		s.redirect(args, visit)
	// Such a library may send a WATCH and its transaction to any two nodes. They meet only if all but the owner send them on.
	case visit.Library.DropsNodes() && (watches || s.transaction != nil && len(key) > 0 && guide.MayBeAstray(visit)):
		s.redirect(args, visit)
	case watches:
		return false
	case (d == nil || d.tries < maxDetours) && s.burst == s.arrivals.size && guide.MayBeAstray(visit) && s.standsAlone(visit.Slot):
		s.tryDetour(args, visit, bytes.Clone(keyslot.Tag(key)))
	default:
		return false
	}
	return true
}

// guards reports whether a WATCH of the slot is open here. A transaction that was sent away would run without it.
func (s *session) guards(slot uint16) bool {
	return s.guard != nil && len(s.guard.keys) > 0 && keyslot.Of(s.guard.keys[0].Key) == slot
}

// redirect runs a command only if this node owns its slot.
func (s *session) redirect(args [][]byte, visit topology.Visit) {
	guide := s.server.guide
	var moved string
	s.holdCommand(args, func() { moved = guide.Redirect(visit) }, func() string {
		if d := s.detours; moved != "" && !slices.Contains(d.slots, visit.Slot) {
			d.slots = append(d.slots, visit.Slot)
		}
		return moved
	})
}

// standsAlone reports whether the current command seems to be part of no pipeline or transaction. Some libraries show their user a MOVED in those.
func (s *session) standsAlone(slot uint16) bool {
	for c := s.calls.first; c != nil; c = c.next {
		if c.request.Slot == slot {
			return false
		}
	}
	return s.arrivals.rest == 0 && s.transaction == nil && s.guard == nil
}

func (s *session) tryDetour(args [][]byte, visit topology.Visit, tag []byte) {
	guide := s.server.guide
	var first, second string
	s.holdCommand(args, func() {
		if first = guide.Advise(visit); first != "" {
			time.Sleep(detourWait)
			second = guide.Advise(visit)
		}
	}, func() string {
		d := s.detours
		if first != "" {
			d.tries, d.last = d.tries+1, s.worker.now
		}
		if first == "" || second != first || bytes.Contains(s.input, tag) {
			return ""
		}
		d.slots = append(d.slots, visit.Slot)
		return first
	})
}

// holdCommand calls look on another goroutine, and then verdict. It answers with the error that verdict returns, or else runs the command.
func (s *session) holdCommand(args [][]byte, look func(), verdict func() string) {
	args = slices.Clone(args)
	for i := range args {
		args[i] = bytes.Clone(args[i])
	}
	if s.detours == nil {
		s.detours = &detours{}
	}
	j := s.replyLater(func(context.Context) ([]byte, error) {
		look()
		return nil, nil
	})
	j.then = func() {
		d := s.detours
		if moved := verdict(); moved != "" {
			d.last = s.worker.now
			if name := builtin.Lower(args[0]); name == "watch" && (client{s}).Library().DropsNodes() {
				s.replyError(moved) // Its own transaction will be sent after it, so no other need fail.
			} else {
				s.refuserOf(name)(moved)
			}
			return
		}
		d.cleared = true
		s.dispatch(command.Lookup(args[0]), args)
		d.cleared = false
	}
}
