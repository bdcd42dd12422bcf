package register

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/op"
)

// event is something that can reach an owner at any time, since the network may delay it.
type event string

const (
	onceAt, onceColon       event = "ONCE @", "ONCE :"
	resolveAt, resolveColon event = "RESOLVE @", "RESOLVE :"
	nextHere, nextElsewhere event = "the lane's next id here", "the lane's next id elsewhere"
	// others write so that every acknowledged receipt is dropped, and the fence passes the id.
	others   event = "others write"
	failover event = "failover"
	upgrade  event = "upgrade from format 4"
)

// story follows one id, which adds 1 to a register to which all other writes add 0.
type story struct {
	*owner
	lane string
	// crowd is how many other lanes write at once. Many fill packs.
	crowd int
	// acknowledged is set once the lane has gone on in a way that ends the caller's wait.
	acknowledged, superseded, denied, spansUpgrade bool
}

func TestEveryOrderOfAttempts(t *testing.T) {
	for name, c := range map[string]struct {
		lane   string
		events []event
	}{
		"a plain lane":                        {"pay", []event{onceAt, onceColon, resolveAt, resolveColon, nextHere, nextElsewhere, others, failover}},
		"a declared lane that ends":           {lanes.Prefix + "pay", []event{onceAt, onceAt, onceColon, resolveAt, resolveColon, others, failover}},
		"a declared lane that moves":          {lanes.Prefix + "pay", []event{onceAt, onceAt, resolveAt, nextHere, nextElsewhere, others, failover}},
		"a plain lane, upgraded":              {"pay", []event{onceAt, onceAt, onceColon, resolveAt, nextElsewhere, others, failover, upgrade}},
		"a declared lane that ends, upgraded": {lanes.Prefix + "pay", []event{onceAt, onceColon, resolveAt, others, failover, upgrade}},
		"a declared lane, upgraded":           {lanes.Prefix + "pay", []event{onceAt, onceAt, nextElsewhere, others, others, failover, upgrade}},
	} {
		for _, crowd := range []int{1, 6} {
			t.Run(fmt.Sprint(name, " beside ", crowd), func(t *testing.T) {
				t.Parallel()
				o := newOwner(t)
				for order := range orders(c.events) {
					o.startOver()
					s := story{owner: o, lane: c.lane, crowd: crowd, spansUpgrade: slices.Contains(order, upgrade)}
					if wrong := s.play(order); wrong != "" {
						t.Fatalf("unsafe: %s in the order %q", wrong, order)
					}
				}
			})
		}
	}
}

// orders yields each distinct order of the events.
func orders(events []event) func(yield func([]event) bool) {
	return func(yield func([]event) bool) {
		if len(events) == 0 {
			yield(nil)
		}
		for i, last := range events {
			if slices.Index(events, last) < i {
				continue
			}
			for order := range orders(slices.Concat(events[:i], events[i+1:])) {
				if !yield(append(order, last)) {
					return
				}
			}
		}
	}
}

func (s *story) play(order []event) (wrong string) {
	s.format4 = s.spansUpgrade
	for _, e := range order {
		s.pass(time.Millisecond)
		if reply := s.happen(e); strings.HasPrefix(reply, "-IDEXPIRED") && !s.mayExpire() {
			return fmt.Sprintf("%q got %s", e, reply)
		} else if strings.HasPrefix(reply, "-NOTAPPLIED") && s.heedsReplies() {
			s.denied = true
		}
	}
	switch sum := s.do("INCRBY", "k", "0"); {
	case sum != "0" && sum != "1":
		return "the id ran " + sum + " times"
	case sum == "1" && s.denied:
		return "the id got NOTAPPLIED, and ran"
	}
	return ""
}

func (s *story) declares() bool { return strings.HasPrefix(s.lane, lanes.Prefix) }

func (s *story) heedsReplies() bool { return !s.acknowledged || !s.format4 && !s.declares() }

func (s *story) mayExpire() bool {
	return s.superseded || s.acknowledged || s.spansUpgrade && !s.format4 && !s.declares() && s.do("GET", "k") != `"1"`
}

// happen returns the reply to an attempt.
func (s *story) happen(e event) string {
	switch id := fmt.Sprint(s.lane, e[len(e)-1:], startWall); e {
	case onceAt, onceColon:
		if e == onceColon && s.format4 {
			return "" // Only format 5 makes this spelling safe.
		}
		return s.do("ONCE", id, "INCR", "k")
	case resolveAt, resolveColon:
		return s.do("REG.RESOLVE", "k", id)
	case nextHere:
		s.superseded, s.acknowledged = true, s.acknowledged || s.declares()
		s.do("ONCE", fmt.Sprint(s.lane, "@", startWall+2), "INCRBY", "k", "0")
	case nextElsewhere:
		s.acknowledged = s.acknowledged || s.declares() || s.format4
		s.elsewhere(fmt.Sprint(s.lane, "@", startWall+1))
	case others:
		s.othersWrite()
	case failover:
		s.failOver()
	case upgrade:
		s.format4 = false
	}
	return ""
}

func (s *story) othersWrite() {
	for range 2 {
		s.open()
		for i := range s.crowd {
			s.apply("ONCE", s.acking(fmt.Sprint(s.env.Wall, ".", i)), "INCRBY", "k", "0")
		}
		s.seal()
		before := s.env.Wall
		s.pass(time.Second)
		for i := range s.crowd {
			s.elsewhere(s.acking(fmt.Sprint(before, ".", i)))
		}
		if s.format4 {
			s.dropAsFormat4(before)
		}
	}
}

// dropAsFormat4 stores what a release of that format would: the acknowledged receipts
// in the tail are gone, and the old fence has passed them.
func (s *story) dropAsFormat4(fence int64) {
	s.open()
	s.apply("ONCE", s.acking("dropper"), "INCRBY", "k", "0")
	b := &s.register.receipts
	for i := range b.held {
		r := &b.held[i]
		r.dropped = r.dropped || r.acks() && r.time() <= fence && (r.time() > startWall+2 || r.time() == startWall && s.acknowledged)
	}
	b.fences.old = fence
	s.seal()
}

// useFormOfFormat4 changes an encoded operation in place.
func useFormOfFormat4(encoded []byte) {
	var o op.Op
	if !o.Decode(encoded) || o.ID == (op.ID{}) {
		return
	}
	old := o.ID
	if old.Form = op.OldAcking; o.ID.Form == op.Lasting || o.ID.Form == op.Plain {
		old.Form = op.Lasting
	}
	copy(encoded, op.AppendWithID(nil, old, encoded))
}
