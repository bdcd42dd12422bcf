package feed

import (
	"slices"
	"time"
)

// This file lets those who wait for a key's elements take turns, so that a push wakes one of them and not all.

// turnTime is how long a watcher has for its turn. If the key has not changed by then, the next gets one too.
const turnTime = 20 * time.Millisecond

// noTurn is the State of a watcher that awaits its turn.
var noTurn = new(State)

// turns is a keyCopy's record of the turns that it has given.
type turns struct {
	// streak counts those since the key was last found empty. A change gives as many more, so a backlog meets all who wait in few rounds.
	streak int
	// outdated is a state that a watcher has found the key to have left.
	outdated *State
	// timer is nil unless a turn is under way.
	timer *time.Timer
}

// lineUp takes those who take turns out of the watchers whose check has been answered.
func (c *keyCopy) lineUp() {
	for _, w := range slices.Clone(c.checking) { // in the order in which they came
		if w.TakesTurns {
			c.checking.remove(w)
			c.queued.add(w)
			w.inLine = c.line.PushBack(w)
			w.state.Store(noTurn)
			c.hub.tell(w)
		}
	}
}

func (a *audience) leaveLine(w *Watcher) {
	if w.inLine != nil {
		a.line.Remove(w.inLine)
		w.inLine = nil
	}
}

// offerTurns follows anything that may have made one due.
func (c *keyCopy) offerTurns(changed bool) {
	t := &c.turns
	if changed && t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
	switch {
	case !c.state.Present || c.state == t.outdated || c.line.Len() == 0:
		t.streak = 0
	case changed:
		given := min(max(t.streak, 1), c.line.Len())
		t.streak += given
		c.giveTurns(given)
	case t.timer == nil:
		c.giveTurns(1)
	}
}

func (c *keyCopy) giveTurns(count int) {
	for range count {
		w := c.line.Front().Value.(*Watcher)
		c.leaveLine(w)
		w.state.Store(c.state)
		c.hub.tell(w)
	}
	var timer *time.Timer
	timer = time.AfterFunc(turnTime, func() {
		c.hub.mu.Lock()
		defer c.hub.unlock()
		if c.turns.timer == timer {
			c.turns.timer = nil
			c.offerTurns(false)
		}
	})
	c.turns.timer = timer
}

// UseTurn comes before the watcher's owner looks at the key itself. It does nothing unless the watcher has a turn.
func (w *Watcher) UseTurn() {
	if state := w.State(); state != nil && state.Present {
		w.used = state
	}
}

// Requeue says that the watchers' keys were empty after UseTurn. Those that had a turn go back to the head of the line.
func (h *Hub) Requeue(watchers []*Watcher) {
	h.mu.Lock()
	defer h.unlock()
	for _, w := range watchers {
		used := w.used
		if w.used = nil; used == nil {
			continue
		}
		w.state.Store(noTurn)
		if w.group == nil { // It has failed.
			continue
		}
		c := w.feed.(*feed).copy.(*keyCopy)
		if w.inLine, c.turns.streak = c.line.PushFront(w), 0; used == c.state {
			c.turns.outdated = used
		}
		c.offerTurns(false)
	}
}
