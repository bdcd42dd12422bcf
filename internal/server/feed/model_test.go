package feed

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

const modelPatience = 3 * time.Second

// follower is a client, which looks at its watcher only when it is told to.
type follower struct {
	Watcher
	// key is empty if it follows the prefix.
	key string
	// atJoin has the states as it joined, and seen the last that it was given.
	atJoin, seen map[string]State
	served       bool
}

// model is a hub between followers that come and go, and owners that are slow or fail.
type model struct {
	*modelOwners
	t         *testing.T
	random    *rand.Rand
	followers []*follower
}

func TestAFollowerIsCurrentOrIsToldThatItIsNot(t *testing.T) {
	seeds := uint64(1500)
	if testing.Short() {
		seeds /= 10
	}
	for seed := range seeds {
		passed := t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &model{modelOwners: newModelOwners(1 + int(seed%4)), t: t, random: rand.New(rand.NewPCG(seed, 0))}
				m.run()
			})
		})
		if !passed {
			break
		}
	}
}

func (m *model) run() {
	// Each run has its own mix, since most races need some steps to be rare.
	var steps []func()
	for _, step := range []func(){m.joinKey, m.joinPrefix, m.leave, m.leave, m.change, m.arrive, m.arrive, m.deliver, m.deliver, m.wait, m.upset, m.refuse} {
		steps = append(steps, slices.Repeat([]func(){step}, m.random.IntN(4))...)
	}
	for range 10 {
		for range min(m.random.IntN(60), 60*len(steps)) {
			steps[m.random.IntN(len(steps))]()
			m.look()
		}
		m.rest()
		m.checkCurrent()
	}
	for len(m.followers) > 0 {
		m.leave()
	}
	if m.rest(); m.hub.Stats() != (Stats{}) || m.hub.pools[ofWide].Total() != 0 || len(m.held) > 0 {
		m.t.Errorf("%+v and %d watches are left", m.hub.Stats(), len(m.held))
	}
}

func (m *model) anyKey() string { return m.keys[m.random.IntN(len(m.keys))] }

func (m *model) newFollower(key string, patience time.Duration) *Watcher {
	f := &follower{Watcher: Watcher{Inbox: new(Inbox), Patience: patience}, key: key, atJoin: maps.Clone(m.states), seen: map[string]State{}}
	m.followers = append(m.followers, f)
	return &f.Watcher
}

// joinKey adds a subscriber or a REG.WAIT, which has no patience.
func (m *model) joinKey() {
	key := m.anyKey()
	m.hub.Join([]byte(key), m.newFollower(key, modelPatience*time.Duration(m.random.IntN(2))))
}

func (m *model) joinPrefix() {
	m.hub.mu.Lock()
	if m.hub.prefixes["k"] == nil {
		m.hub.newPrefixFeed([]byte("k"), 0, len(m.trackers))
	}
	m.hub.mu.Unlock()
	m.hub.JoinPrefix([]byte("k"), m.newFollower("", modelPatience))
}

func (m *model) leave() {
	if len(m.followers) > 0 {
		i := m.random.IntN(len(m.followers))
		m.hub.Leave(&m.followers[i].Watcher)
		m.followers = slices.Delete(m.followers, i, i+1)
	}
}

func (m *model) change() { m.write(m.anyKey(), m.random.IntN(2) == 0) }

func (m *model) deliver() {
	if len(m.answered) > 0 {
		m.complete(m.random.IntN(len(m.answered)))
	}
}

// wait lets time pass. Requests have deadlines, so none is on its way for long.
func (m *model) wait() {
	if m.random.IntN(10) == 0 {
		m.work(modelPatience / 2)
	} else if m.oldest() < engine.MaxHold {
		m.pass(retryPause / 2)
	}
}

func (m *model) upset() {
	if m.down {
		m.down = false
	} else {
		m.failOver(m.random.IntN(2) == 0)
	}
}

// work has all requests answered promptly for a while.
func (m *model) work(span time.Duration) {
	for range span / retryPause {
		m.pass(retryPause)
		m.look()
		for turns := 0; len(m.sent)+len(m.answered) > 0; turns++ {
			if turns > 1000 {
				m.t.Fatal("the hub reads without a pause")
			}
			m.arrive()
			m.deliver()
			m.look()
		}
	}
}

// rest is far shorter than the hold of a standing watch.
func (m *model) rest() {
	m.down = false
	m.work(modelPatience)
	m.troubledAt = time.Time{}
}

func (m *model) look() {
	m.settle()
	m.followers = slices.DeleteFunc(m.followers, func(f *follower) bool {
		switch {
		case f.Inbox.Next() == nil:
			return false
		case f.Failure() != nil:
			// The last read that succeeded may have been held, and have been slow on its way.
			if m.troubledAt.IsZero() || time.Since(m.troubledAt) < f.Patience-3*engine.MaxHold {
				m.t.Fatalf("a follower of %q was dropped early", f.key)
			}
			m.hub.Leave(&f.Watcher)
			return true
		case f.key != "":
			m.show(f, f.key, *f.State())
		default:
			for e, ok := f.Next(); ok; e, ok = f.Next() {
				m.show(f, e.Key, e.State)
			}
			m.checkListing(f)
		}
		f.served = true
		return false
	})
	m.settle()
}

func (m *model) show(f *follower, key string, s State) {
	if s.Stamp < f.seen[key].Stamp || s.Stamp < f.atJoin[key].Stamp && (s.Present || f.key != "") {
		m.t.Fatalf("a follower of %q got %+v of %s, after %+v; it joined at %+v", f.key, s, key, f.seen[key], f.atJoin[key])
	}
	f.seen[key] = s
}

func (m *model) checkListing(f *follower) {
	for key, s := range f.atJoin {
		if !f.Listed() || s.Present && s.Stamp == m.states[key].Stamp && f.seen[key].Stamp != s.Stamp {
			m.t.Fatalf("a listing lacks %s", key)
		}
	}
}

func (m *model) checkCurrent() {
	for _, f := range m.followers {
		if !f.served {
			m.t.Fatalf("a follower of %q has had no answer", f.key)
		}
		for key, s := range m.states {
			if seen := f.seen[key]; (f.key == "" || f.key == key) && seen.Version() != s.Version() {
				m.t.Fatalf("a follower of %q is left with %+v of %s, which is %+v", f.key, seen, key, s)
			}
		}
	}
}

// Every absence has version 0, so an owner takes the second for the first.
func TestAKeyMayComeAndGoWhileItsWatchIsOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{modelOwners: newModelOwners(1), t: t, random: rand.New(rand.NewPCG(0, 0))}
		m.joinKey()
		m.rest()
		m.pass(2 * longHold) // The watch ends,
		m.joinKey()          // and a check leaves ahead of the next.
		m.look()
		m.deliver()
		m.look()
		m.write("k0", true)
		m.arrive()
		m.write("k0", false)
		m.rest()
		m.checkCurrent()
	})
}
