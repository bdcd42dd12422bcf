package sim

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/paxos/msg"
)

// watching is a watch on a key of slot 0.
type watching struct {
	engine.Request
	ended bool
}

func (w *world) watchKey(through *process, name string, version uint64, hold time.Duration) *watching {
	wait := op.Op{Code: op.Wait, Version: version}
	s := &watching{Request: engine.Request{Kind: engine.Watch, Key: append([]byte{engine.UserSpace}, name...), Op: wait.Append(nil), Hold: hold}}
	s.Context = func() { s.ended = true }
	through.submit(&s.Request)
	return s
}

func (w *world) expectEnd(s *watching, within time.Duration, status engine.Status) {
	if w.runFor(within); !s.ended || s.Status != status {
		w.failf("after %v the watch has ended: %v, with the status %d", within, s.ended, s.Status)
	}
}

// tellOfWatch plays a story about a watch that stands on the absent key "w": through the owner, a member, and a node that is neither.
func tellOfWatch(t *testing.T, story func(w *world, through *process, s *watching)) {
	for name, choose := range map[string]func(*world) *process{
		"owner":    (*world).owner,
		"member":   (*world).heir,
		"stranger": func(w *world) *process { return w.strangers()[0] },
	} {
		t.Run(name, func(t *testing.T) {
			tellWith(t, 6, 0, replicas(5), func(w *world) {
				through := choose(w)
				s := w.watchKey(through, "w", 0, time.Minute)
				if w.runFor(3 * time.Second); s.ended {
					w.failf("the watch does not stand")
				}
				story(w, through, s)
			})
		})
	}
}

func (w *world) setWatched(through *process) {
	w.doIn(0, through, "w", engine.Write, op.Op{Code: op.Set, Value: []byte("v")})
}

func TestAStandingWatchRunsNothingUntilItsRegisterChanges(t *testing.T) {
	tellOfWatch(t, func(w *world, _ *process, s *watching) {
		work := func(s engine.Stats) uint64 { return s.Operations + s.Forwards + uint64(s.Pending) }
		before := w.sum(work)
		if replies := w.messagesIn(msg.KindReply, func() { w.runFor(10 * time.Second) }); replies > 0 || w.sum(work) != before || s.ended {
			w.failf("an idle watch took %d replies, and %d other things", replies, w.sum(work)-before)
		}
		w.setWatched(w.owner())
		w.expectEnd(s, 2*oneWay, engine.OK)
	})
}

func TestAStandingWatchEndsWithItsHoldOrWhenItIsTakenBack(t *testing.T) {
	tellOfWatch(t, func(w *world, through *process, s *watching) {
		w.watchKey(through, "w", 0, 0)
		w.expectEnd(s, 6*oneWay, engine.OK)
		w.expectEnd(w.watchKey(through, "w", 0, 2*time.Second), 2300*time.Millisecond, engine.OK)
	})
}

func TestAStandingWatchSeesAnExpiry(t *testing.T) {
	tellOfWatch(t, func(w *world, through *process, _ *watching) {
		set := w.doIn(0, through, "e", engine.Write, op.Op{Code: op.Set, Value: []byte("v"), Expiry: op.ExpireIn, Millis: 3000})
		s := w.watchKey(through, "e", uint64(set.Items[1].Int), time.Minute)
		if w.runFor(2800 * time.Millisecond); s.ended {
			w.failf("the watch does not stand")
		}
		w.expectEnd(s, 350*time.Millisecond, engine.OK)
	})
}

func TestAStandingWatchSeesAChangeWhoseNewsWasLostWithALink(t *testing.T) {
	tellOfWatch(t, func(w *world, through *process, s *watching) {
		for range 10 { // Each resets only some.
			through.resetLinks()
		}
		w.runFor(time.Second)
		w.setWatched(w.owner())
		w.expectEnd(s, 2*oneWay, engine.OK)
	})
}

// A watcher that is no member still hears the owner, and no one tells either of the successor.
func TestAStandingWatchLeavesAnOwnerThatHasLostItsMembers(t *testing.T) {
	tellOfWatch(t, func(w *world, through *process, s *watching) {
		owner, status := w.owner(), engine.OK
		for _, p := range w.running() {
			if p != owner && p.seen[0].held {
				w.block(owner.machine, p.machine)
				w.block(p.machine, owner.machine)
			}
		}
		if through == owner {
			status = engine.Unavailable
		}
		if w.expectEnd(s, 2*time.Second, status); status != engine.OK && (s.Stood-3*time.Second).Abs() > 600*time.Millisecond {
			w.failf("it claims to have stood for %v", s.Stood)
		}
	})
}

func TestAStandingWatchLeavesAFrozenOwner(t *testing.T) {
	tellOfWatch(t, func(w *world, through *process, s *watching) {
		if owner := w.owner(); through != owner {
			owner.paused = true
			w.expectEnd(s, 600*time.Millisecond, engine.OK)
			owner.resume()
		}
	})
}

func TestAStandingWatchFailsOnANodeThatIsCutOff(t *testing.T) {
	tellOfWatch(t, func(w *world, through *process, s *watching) {
		w.isolate(through.machine)
		w.expectEnd(s, 2*time.Second, engine.Unavailable)
	})
}

// Whoever asks for an owner makes its slot wanted, and the slots that writes await would lose their head start.
func TestIdleWatchesAskForNoOwnerInAFailover(t *testing.T) {
	tellOfWatch(t, func(w *world, through *process, s *watching) {
		if owner := w.owner(); through != owner && through.seen[0].held {
			w.setRoundTrip(40 * time.Millisecond)
			owner.kill(false)
			if asked := w.messagesIn(msg.KindWho, func() { w.expectEnd(s, 400*time.Millisecond, engine.OK) }); asked > 0 {
				w.failf("%d questions", asked)
			}
		}
	})
}

// The owner hears all its members, so nothing else tells it that they no longer vouch for it.
func TestAStandingWatchEndsIfNoMajorityConfirmsItsOwner(t *testing.T) {
	tellOfWatch(t, func(w *world, _ *process, s *watching) {
		w.lose(w.owner(), ofKind(msg.KindConfirm, msg.KindPoll))
		if w.runFor(2500 * time.Millisecond); !s.ended {
			w.failf("the watch still stands")
		}
		w.net.tap = nil
	})
}
