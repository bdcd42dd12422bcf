package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/routing"
)

// pipeline implements relay.Pipeline.
type pipeline struct {
	relay *relayClient
	// anySlot picks the node for commands without keys.
	anySlot uint16
	// room holds the steps of the last Run, until Clear.
	room     *room
	commands []relay.Command
	// partings is the catalogs' count from before the steps were described.
	partings uint64
	steps    []*step
	// bars may be nil.
	bars *bars

	apart apart
}

// room is what a Run needs. It is pooled, since most Pipelines are idle.
type room struct {
	steps        []step
	places       []*step
	lanes        []lanes.Lane
	orderedBurst orderedBurst
	// allowance is what is left of ReplyBytes.
	allowance atomic.Int64
}

var rooms = sync.Pool{New: func() any { return new(room) }}

func (r *relayClient) NewPipeline(shared relay.Bars) relay.Pipeline {
	p := &pipeline{relay: r, anySlot: rand.N[uint16](keyslot.Count)}
	p.bars, _ = shared.(*bars)
	return p
}

func (p *pipeline) Close() {
	p.Clear()
	p.apart.close()
}

func (p *pipeline) Clear() {
	for _, s := range p.steps {
		s.free()
	}
	if p.room != nil {
		clear(p.room.steps[:len(p.steps)])
		p.room.places = p.steps[:0]
		rooms.Put(p.room)
	}
	p.room, p.steps, p.commands = nil, nil, nil
}

func (p *pipeline) Run(ctx context.Context, commands []relay.Command, timeout time.Duration) (lapsed bool) {
	c := p.relay.client
	until := time.Since(c.born) + timeout
	p.Clear()
	p.relay.awaitStart(ctx)
	catalog, err := p.catalogFor(ctx, commands, until-time.Since(c.born))
	p.start(commands, catalog)
	p.commands = commands
	if len(p.steps) == 0 {
		return false
	}
	putOff := false
	if err == nil {
		p.markRoaming(ctx, until)
		if err = c.calls.enter(len(p.steps)); err == nil {
			defer c.calls.leave(len(p.steps))
			putOff = p.persist(ctx, until, timeout)
		}
	}
	p.room.lanes = p.room.lanes[:0]
	for _, s := range p.steps {
		if s.open() && !putOff {
			if lapsed = true; err != nil {
				s.trouble = err
			}
			s.giveUp(s.lastTrouble())
		}
		if s.lane.Number != 0 && !s.doubt && !s.keywise { // Only now, since a later step's id may name this one's.
			p.room.lanes = append(p.room.lanes, s.lane)
		}
	}
	c.ids.give(p.room.lanes...)
	if p.bars != nil {
		p.bars.raise(p.steps)
	}
	return lapsed
}

func (s *step) lastTrouble() error {
	if s.trouble == nil { // It was between two steps of a wait.
		return errLate
	}
	return s.trouble
}

// catalogFor returns nil if no command needs one.
func (p *pipeline) catalogFor(ctx context.Context, commands []relay.Command, timeout time.Duration) (routing.Catalog, error) {
	p.partings = p.relay.Partings()
	anyName := func(matches func(name string) bool) bool {
		for i := range commands {
			c := &commands[i]
			if c.Reply == nil && (c.Steps == nil && matches(c.Inner()[0]) || slices.ContainsFunc(c.Steps, func(words []string) bool { return matches(words[0]) })) {
				return true
			}
		}
		return false
	}
	if !anyName(func(name string) bool { return !isPlain(name) }) {
		return nil, nil
	}
	return p.relay.client.catalogFor(ctx, timeout, func(catalog routing.Catalog) bool {
		known := ""
		return anyName(func(name string) bool {
			lacks := name != known && !catalog.Has(name)
			known = name
			return lacks
		})
	})
}

func (p *pipeline) start(commands []relay.Command, catalog routing.Catalog) {
	p.room = rooms.Get().(*room)
	if p.steps = p.room.places; len(p.room.steps) < len(commands) {
		p.room.steps = make([]step, max(len(commands), 2*len(p.room.steps)))
	}
	for i := range commands {
		if commands[i].Reply != nil {
			continue
		}
		s := &p.room.steps[len(p.steps)]
		s.start(p.relay.client, &commands[i], catalog, p.anySlot)
		p.steps = append(p.steps, s)
	}
	if p.bars != nil && len(p.steps) > 0 {
		p.bars.screen(p.steps)
	}
}

// persist sends round after round, until all steps are settled or the time is up. It reports whether the open ones are put off instead.
func (p *pipeline) persist(ctx context.Context, until, timeout time.Duration) (putOff bool) {
	c := p.relay.client
	unbroken, served, failures := allRounds, 0, 0
	alike := areAlike(p.steps) && !slices.ContainsFunc(p.steps, func(s *step) bool { return !s.open() })
	if !alike {
		offerSaving(p.steps)
	}
	p.room.allowance.Store(relay.ReplyBytes)
	for first := true; ctx.Err() == nil && time.Since(c.born) < until; first = false {
		if !first && p.partings != p.relay.Partings() {
			p.redescribe(ctx, until)
		}
		sent := p.steps
		if !first || !alike {
			sent = p.choose(unbroken)
		}
		if len(sent) == 0 {
			return false
		}
		passes := sent[0].lane.Passes
		troubled := p.round(ctx, sent, until)
		unbroken = min(unbroken+1, allRounds)
		if slices.ContainsFunc(troubled, func(s *step) bool { return s.follows != nil && !s.doubt }) && !markLenient(p.steps) {
			unbroken = 0
		}
		before := served
		if served = countServed(p.steps); served < len(p.steps) {
			keepOrder(p.steps)
			served = countServed(p.steps)
		}
		c.budget.EarnFor(max(served-before, 0))
		if !slices.ContainsFunc(p.steps, (*step).open) {
			return false
		}
		if p.room.allowance.Load() < 0 && !p.steps[0].open() && !slices.ContainsFunc(p.steps, (*step).needsItsID) {
			return true
		}
		if served > before || sent[0].trouble == nil {
			until, failures = time.Since(c.born)+timeout, 0
		}
		if len(troubled) > 0 {
			s := troubled[0]
			atOnce := s.goesAtOnce(failures, s.trouble) || s == sent[0] && s.hasPassedAFence(passes)
			if allowed, _ := s.awaitTurn(ctx, atOnce, until); !allowed {
				return false
			}
			failures++
		}
	}
	return false
}

// needsItsID reports whether it is open under an id that would be lost with it.
func (s *step) needsItsID() bool { return s.open() && s.ownID && s.doubt }

// redescribe follows the end of a connection. The next node may be of a newer release, which knows of more keys in a command. The first never changes.
func (p *pipeline) redescribe(ctx context.Context, until time.Duration) {
	catalog, _ := p.catalogFor(ctx, p.commands, until-time.Since(p.relay.client.born)) // without one, no node will serve the steps either
	for _, s := range p.steps {
		if keys := describeCommand(catalog, s.Command).All; len(s.All) > 0 && len(keys) > len(s.All) {
			s.All = keys
		}
	}
}

func countServed(steps []*step) (count int) {
	for _, s := range steps {
		if s.Served {
			count++
		}
	}
	return count
}

// After a chain has broken, restRounds rounds have none. The number of links then doubles with each, up to allRounds.
// So a pipeline at a limit is not sent whole again and again, and one that met a passing fault soon has its pace back.
const restRounds, allRounds = 8, 32

// choose returns the steps of the next round, so many after a chain last broke. Only nodes that have said so know chained ids.
func (p *pipeline) choose(unbroken int) []*step {
	if unbroken >= restRounds {
		if sent := plan(due(p.steps, 1<<(unbroken-restRounds))); p.room.orderedBurst.knowsChains(p.relay.client, sent) {
			return sent
		}
	}
	return plan(due(p.steps, 0))
}

// round makes one attempt of each step, and returns those that need another after trouble.
func (p *pipeline) round(ctx context.Context, sent []*step, until time.Duration) (troubled []*step) {
	for _, s := range sent {
		s.retryUntil, s.deadline, s.allowance = until, until, nil
		if s.effect == reads && !s.saved && s != sent[0] {
			s.allowance = &p.room.allowance
		}
	}
	p.identify(sent)
	ready := sent
	if slices.ContainsFunc(sent, (*step).mustPlaceID) {
		ready = slices.DeleteFunc(slices.Clone(sent), func(s *step) bool { return !s.place(ctx) })
	}
	switch {
	case len(ready) == 0:
	case len(ready) == 1 && ready[0].takesLong():
		p.apart.attempt(ctx, ready[0])
	case len(ready) == 1:
		ready[0].alone = true
		ready[0].via = ready[0].attempt(ctx)
	default:
		p.room.orderedBurst.attempt(ctx, p.relay.client, ready)
	}
	p.room.orderedBurst.forget()
	for _, s := range ready {
		s.judge(ctx)
	}
	for _, s := range sent {
		if s.open() && s.trouble != nil {
			troubled = append(troubled, s)
		}
	}
	return troubled
}

func (s *step) mustPlaceID() bool { return !s.placed && s.mayMove() }

// place reports false if it is not yet known where the step's id may lie.
func (s *step) place(ctx context.Context) bool {
	if !s.mustPlaceID() {
		return true
	}
	if err := s.placeID(ctx); err != nil {
		s.trouble = err
		return false
	}
	s.placed = true
	return true
}

// identify gives a new id to each step whose last one has been refused, since that would age until a fence refused it too.
func (p *pipeline) identify(sent []*step) {
	ids, latest, chained := &p.relay.client.ids, int64(0), false
	needsID := func(s *step) bool { return s.ownID && !s.doubt }
	now := ids.lock()
	for _, s := range sent {
		switch {
		case !needsID(s):
			continue
		case s.lane.Number == 0:
			s.lane = ids.pool.Take(now)
		case !s.dated:
			s.lane = ids.pool.Next(s.lane, now)
		}
		latest, chained = max(latest, s.lane.Time), chained || s.follows != nil
	}
	ids.mu.Unlock()
	for _, s := range sent {
		if s.chain = ""; !needsID(s) {
			continue
		}
		if chained { // A chained id names another of the same date.
			s.lane.Time = latest
		}
		if s.useID(s.lane); s.follows != nil {
			s.chain = s.follows.link()
		}
	}
}
