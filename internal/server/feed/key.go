package feed

import (
	"math"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/prefix"
)

// noVersion is one that no register has.
const noVersion = math.MaxUint64

// keyCopy is the replica of a key. A read's basis is a *State.
type keyCopy struct {
	*feed
	// state is nil until the first answer.
	state *State
	turns turns
}

func (c *keyCopy) known() bool               { return c.state != nil }
func (c *keyCopy) untilCheck() time.Duration { return math.MaxInt64 }

// ask names the version that is here already, so that its value is not sent again.
func (c *keyCopy) ask(r *read) {
	o := op.Op{Code: op.Wait, Shape: op.News, Version: noVersion}
	if c.state != nil {
		o.Version = c.state.Version()
	}
	r.request.Op, r.basis = o.Append(r.request.Op[:0]), c.state
}

// blinds is true once the key has been made. All absences have version 0, so a watch that began
// before that takes its deletion for no change, if it reaches the owner afterwards.
func (c *keyCopy) blinds(watch *read) bool { return !watch.basis.(*State).Present && c.state.Present }

func (c *keyCopy) learn(r *read, reply []byte) (isNews bool, _ *Failure) {
	state, ok := prefix.ParseNews(reply)
	switch {
	case !ok:
		return false, &Failure{Reply: reply}
	case !c.hub.mayGrow(&c.audience, sizeOf(state)-sizeOf(c.state)):
		return false, &Failure{Status: engine.Overloaded}
	}
	if isNews = c.isNews(state, r.basis != c.state); isNews {
		c.hub.charge(&c.audience, cost{ofBytes: sizeOf(state) - sizeOf(c.state)}, 1)
		c.state = state
		for _, w := range c.current {
			w.state.Store(state)
			c.hub.tell(w)
		}
	}
	if r == c.check {
		c.lineUp()
		for _, w := range c.checking {
			w.state.Store(c.state)
		}
		c.admit()
	}
	c.offerTurns(isNews)
	return isNews, nil
}

// isNews is false for an older state from a read that the other has overtaken. Any other read began
// after the copy was made, so it is right even if it is older, as it can be after a recovery.
func (c *keyCopy) isNews(state *State, overtaken bool) bool {
	if state == nil || c.state == nil {
		return state != nil
	}
	return state.Stamp > c.state.Stamp || state.Stamp < c.state.Stamp && !overtaken
}

func sizeOf(s *State) int64 {
	if s == nil {
		return 0
	}
	return int64(len(s.Value))
}
