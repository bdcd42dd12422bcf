package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/joint"
	"github.com/regrid/regrid/internal/wire"
)

const (
	// From firstPopSeed on, one run in popEvery has a queue. Earlier seeds play as they were recorded.
	firstPopSeed, popEvery = 700_000_000, 4
	queueName, pushedName  = "queue", "pushed"
	takers                 = 3

	// countAndPush makes the elements 1, 2, 3 and so on. A queue that nobody can drain stays short.
	countAndPush = `if redis.call('llen', KEYS[1]) < 8 then redis.call('rpush', KEYS[1], redis.call('incr', KEYS[2])) end`
	stocktaking  = `return {tonumber(redis.call('get', KEYS[2]) or 0), redis.call('llen', KEYS[1])}`
)

// dispatch is a list with one pusher and some takers, whose blocking pops are tried as nodes try them. A nil one does nothing.
type dispatch struct {
	*world
	over bool
	// busy counts the loops and the stray tries that are under way.
	busy int
	pops []*blockingPop
	// takenBy has each element that a pop is known to have.
	takenBy map[string]*blockingPop
	// abandoned is set before a loss of data, after which an element may come again.
	abandoned bool
}

type blockingPop struct {
	id op.ID
	// element is empty if it has timed out, and means nothing until it is settled.
	element string
	settled bool
}

func (w *world) addQueue() {
	w.makeRoomFor(4 * (takers + 1))
	w.dispatch = &dispatch{world: w, takenBy: map[string]*blockingPop{}}
}

func (d *dispatch) start() {
	if d == nil {
		return
	}
	d.after(max(d.upgrade.knownToAll()-d.now, time.Microsecond), func() {
		d.busy += 1 + takers
		d.push()
		for range takers {
			d.take()
		}
	})
}

func (d *dispatch) abandon() {
	if d != nil {
		d.over, d.abandoned = true, true
	}
}

func onQueue(script string) []byte {
	o := op.Op{Code: op.Eval, Value: []byte(script), Keys: wire.AppendBytes(nil, []byte(pushedName)), Places: op.AppendPlace(op.AppendPlace(nil, 0), 1)}
	return o.Append(nil)
}

func (d *dispatch) push() {
	if d.over {
		d.busy--
		return
	}
	d.askAnyNode(0, queueName, engine.Write, onQueue(countAndPush), func([]byte) { d.think(d.push) })
}

func (d *dispatch) take() {
	if d.over {
		d.busy--
		return
	}
	p := &blockingPop{id: op.ID{Lane: d.rng.Uint64(), Time: epoch.Add(d.now).UnixMicro()}}
	d.pops = append(d.pops, p)
	d.block(p, d.rng.IntN(4), 20)
}

// block has so many tentative tries left, and so many of any kind.
func (d *dispatch) block(p *blockingPop, tentative, tries int) {
	if p.settled || tries == 0 {
		d.take()
		return
	}
	if d.chance(0.2) { // A node that the caller has left still waits for it.
		d.busy++
		d.think(func() { d.try(p, true, func() { d.busy-- }) })
	}
	d.try(p, tentative > 0, func() { d.think(func() { d.block(p, tentative-1, tries-1) }) })
}

func (d *dispatch) try(p *blockingPop, tentative bool, then func()) {
	o := op.Op{Code: op.Joint, ID: p.id, Number: int64(joint.BLPop), Places: op.AppendPlace(nil, 0)}
	encoded := o.Append(nil)
	op.SetTentative(encoded, tentative)
	d.askAnyNode(0, queueName, engine.WriteOnce, encoded, func(reply []byte) {
		switch head, rest, ok := op.NextToken(reply); {
		case d.abandoned || !ok:
		case head.Kind == op.Nil:
			d.settle(p, "")
		case head.Kind == op.Array:
			_, rest, _ = op.NextToken(rest)
			element, _, _ := op.NextToken(rest)
			d.settle(p, string(element.Text))
		case op.IsFault(reply, op.IDReused) || !tentative && op.IsFault(reply, op.NothingYet):
			d.failf("%w: a pop gets %q", ErrUnsafe, head.Text)
		}
		then()
	})
}

func (d *dispatch) settle(p *blockingPop, element string) {
	switch other := d.takenBy[element]; {
	case p.settled && p.element != element:
		d.failf("%w: one pop gets both %q and %q", ErrUnsafe, p.element, element)
	case other != nil && other != p:
		d.failf("%w: two pops get %q", ErrUnsafe, element)
	case other == nil && element != "":
		d.takenBy[element] = p
		d.totals.Taken++
	}
	p.element, p.settled = element, true
}

// end demands that each element is in the queue or has a taker. A pop that was never answered may have one.
func (d *dispatch) end() {
	if d == nil || d.over {
		return
	}
	d.runFor(max(d.upgrade.knownToAll()-d.now, 0) + time.Millisecond)
	if d.over = true; !d.runUntil(recoveryTime, 10*time.Millisecond, func() bool { return d.busy == 0 }) {
		d.stuck(errors.New("a pop is never answered"))
	}
	r := &engine.Request{Kind: engine.Write, Key: append([]byte{engine.UserSpace}, queueName...), Op: onQueue(stocktaking)}
	d.runRequest(r)
	list, rest, _ := op.NextToken(r.Reply)
	pushed, rest, _ := op.NextToken(rest)
	left, _, _ := op.NextToken(rest)
	doubts := len(slices.DeleteFunc(d.pops, func(p *blockingPop) bool { return p.settled }))
	if lost := int(pushed.Int-left.Int) - len(d.takenBy); list.Kind == op.Array && (lost < 0 || lost > doubts) {
		d.failf("%w: of %d elements, %d are left and %d were taken, with %d pops in doubt", ErrUnsafe, pushed.Int, left.Int, len(d.takenBy), doubts)
	}
}
