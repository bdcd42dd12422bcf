package sim

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

const (
	// answerTime is the documented limit on the wait for any reply.
	answerTime = time.Second
	// maxPipeline bounds a connection's commands in flight.
	maxPipeline = 3
	// The search for a linearization is exponential in a key's commands that are
	// in flight, and in its writes whose outcome is not known.
	maxInFlight, maxDoubts = 6, 5
)

// operation is one command, which with an id may be attempted many times.
type operation struct {
	history.Command
	key *key
	// number is zero without an id.
	number uint64
	id     op.ID
	lane   *lane
	made   time.Duration
	// settled is set once an attempt has told the outcome, or that it is too late to.
	settled bool
	// doubtful is set once an attempt has ended without telling.
	doubtful bool
	// assured marks a delete for whose receipt there must be room.
	assured bool
	// pending counts those of the attempts that are in flight.
	attempts, pending int
	// follows is the operation that its first attempt has named in a chained id.
	follows *operation
	// followed is set once an operation that has named it has run, and closed once its id is known never to run.
	followed, closed bool
}

// lane is a caller's series of operations.
type lane struct {
	name   uint64
	latest *operation
	// ended is set once a lane that acknowledges has sent its last id as lane:micros, as after a caller gave up.
	ended bool
}

// Half of the lanes declare that they acknowledge. Of the others, half spell each attempt as they please.
var laneForms = [...]op.Form{op.Plain, op.PlainAt, op.Acking, op.Acking}

func (l *lane) form() op.Form { return laneForms[l.name%uint64(len(laneForms))] }

// client is a caller with one connection at a time.
type client struct {
	*world
	conn  *connection
	lanes []*lane
	skew  time.Duration
	// issued are its operations with ids, oldest first.
	issued []*operation
}

type connection struct {
	to        *process
	id, sent  uint32
	inFlight  int
	lastHeard time.Duration
	// run is the latest request, if others may be joined to it.
	run *run
}

// attempt is one sending of an operation.
type attempt struct {
	*operation
	// hold is the request's as it was sent.
	hold time.Duration

	client  *client
	conn    *connection
	request engine.Request
	record  history.Op
	// setAside marks a read that is checked apart from the key's history.
	setAside bool
	// sentSettled says that the operation's outcome was known before this attempt.
	sentSettled bool
}

// work sends a few commands now and then, for as long as the storm lasts.
func (c *client) work() {
	if !c.stormy {
		return
	}
	c.after(c.between(c.profile.think/50, 4*c.profile.think), c.work)
	if !c.connected() {
		return
	}
	k := c.pickKey()
	scale := 1
	if k.use == rush {
		scale = 12
	}
	for range min(scale*pick(c.rng, 1, 1, 1, 2, 3), scale*maxPipeline-c.conn.inFlight) {
		if old := c.pickRepeat(); old != nil {
			c.send(old, c.chance(0.3))
		} else if k.inFlight < scale*maxInFlight {
			c.sendNew(c.newOperation(k, k.draw(c.world, c.profile.reads)))
		}
	}
}

// connected moves to another node if this one is dead or slow, or on a whim.
func (c *client) connected() bool {
	if old := c.conn; old != nil && !old.to.dead {
		impatient := old.inFlight > 0 && c.now-old.lastHeard > c.profile.patience
		if !impatient && (old.inFlight > 0 || !c.chance(0.1)) {
			return true
		}
	}
	running := c.running()
	if len(running) > 0 {
		c.connect(pick(c.rng, running...))
	}
	return len(running) > 0
}

func (c *client) connect(to *process) {
	c.connections++
	c.conn = &connection{to: to, id: c.connections}
}

// pickRepeat favours operations with no outcome yet, but also repeats some that
// are still in flight or long over.
func (c *client) pickRepeat() *operation {
	if i := slices.IndexFunc(c.issued, func(o *operation) bool { return !o.settled && o.pending == 0 }); i >= 0 && c.chance(0.4) {
		return c.issued[i]
	}
	if len(c.issued) == 0 || !c.chance(0.08) {
		return nil
	}
	return pick(c.rng, c.issued[len(c.issued)-1], pick(c.rng, c.issued...))
}

func (c *client) newOperation(k *key, command history.Command) *operation {
	o := &operation{Command: command, key: k, made: c.now}
	if command.Kind == history.Get {
		return o
	}
	k.doubts++
	if k.doubts < maxDoubts-1 && c.chance(c.profile.withoutID) || k.use == shop && raisesFloor(k.stocked.Operation(command).Commands[0]) {
		return o
	}
	c.operations++
	o.number = c.operations
	o.id = op.ID{Lane: c.rng.Uint64(), Time: epoch.Add(c.now + c.skew).UnixMicro()}
	if !c.chance(c.profile.singleUse) {
		c.assignLane(o)
	}
	c.issued = append(c.issued, o)
	return o
}

func (c *client) assignLane(o *operation) {
	i := slices.IndexFunc(c.lanes, func(l *lane) bool { return l.latest.settled && !l.ended })
	if i < 0 {
		i, c.lanes = len(c.lanes), append(c.lanes, &lane{name: o.id.Lane, latest: o})
	}
	o.lane = c.lanes[i]
	o.id = op.ID{Lane: o.lane.name, Time: max(o.id.Time, o.lane.latest.id.Time+1), Form: o.lane.form()}
	o.lane.latest = o
}

func (c *client) spell(o *operation) {
	switch {
	case o.id.Form == op.Acking && o.doubtful && !o.settled && o.number%4 == 0:
		o.id.Form, o.lane.ended = op.Lasting, true
	case o.lane != nil && o.lane.form() == op.PlainAt:
		o.id.Form = op.Plain + op.Form(c.conn.sent%2)
	}
}

// acknowledged reports whether the operation's lane may have told an owner that no one awaits it.
func (o *operation) acknowledged() bool { return o.lane.latest != o && o.lane.form() == op.Acking }

// send attempts an operation, or with resolve asks what became of it.
func (c *client) send(o *operation, resolve bool) *attempt {
	c.spell(o)
	conn := c.conn
	if conn.inFlight == 0 {
		conn.lastHeard = c.now
	}
	conn.sent++
	conn.inFlight++
	o.attempts++
	o.pending++
	o.key.inFlight++
	c.inFlight++
	a := &attempt{operation: o, client: c, conn: conn, sentSettled: o.settled}
	a.record = history.Op{Command: o.Command, Call: c.now, ID: o.number, Seq: conn.sent, Node: uint16(conn.to.id), Resolve: resolve}
	a.request = o.request(c.world, resolve)
	a.hold = a.request.Hold
	if a.request.Kind != engine.Watch { // A real connection sends nothing behind a watch.
		a.record.Conn = conn.id
	}
	a.request.Session, a.request.Context = uint64(conn.id), a.finish
	if c.trace != nil {
		c.logf("client sends to %v on %d.%d: %s id %d resolve=%t %+v", conn.to, conn.id, conn.sent, o.key.name, o.number, resolve, o.Command)
	}
	conn.to.attempts = append(conn.to.attempts, a)
	conn.submit(a)
	return a
}

func (a *attempt) finish() {
	w := a.client.world
	if wait := w.now - max(a.record.Call, a.conn.to.resumed); wait > answerTime+a.hold && w.profile.timely() {
		w.failf("%v took %v to answer %v", a.conn.to, wait, a.record)
	}
	answer, err := a.answer(w, &a.request, a.record.Call, a.sentSettled)
	if err != nil {
		w.failf("%s: %v: %w", a.key.name, a.record, err)
	}
	a.end(answer)
}

func (a *attempt) lose() { a.end(history.Answer{Outcome: history.Lost}) }

func (a *attempt) end(answer history.Answer) {
	w, p := a.client.world, a.conn.to
	i := slices.Index(p.attempts, a)
	if i < 0 {
		w.failf("%v answers twice: %v", p, a.record)
	}
	p.attempts = slices.Delete(p.attempts, i, i+1)
	a.conn.inFlight--
	a.conn.lastHeard = w.now
	a.pending--
	a.key.inFlight--
	w.inFlight--

	a.record.Answer, a.record.Return, a.record.MayExpire = answer, w.now, a.mayExpire()
	a.conclude(answer)
	a.checkChain(answer.Outcome)
	if !a.setAside {
		a.key.note(&a.record)
	} else if answer.Outcome == history.OK {
		a.key.piledUp = append(a.key.piledUp, a.record)
	}
	if answer.Applied && w.stormy && len(w.owners(a.key.slot)) > 1 {
		w.after(0, func() { w.auditKey(a.key) })
	}
	w.totals.Attempts++
	if answer.Outcome == history.OK {
		w.totals.Results++
	}
	if w.trace != nil {
		w.logf("client hears of %s: %v; status %d, reply %.16x", a.key.name, a.record, a.request.Status, a.request.Reply)
		switch a.key.use {
		case tag:
			w.logf("its steps:%s", a.key.tagged.Describe(&a.record))
		case shop:
			w.logf("its words:%s", a.key.stocked.Describe(&a.record))
		}
	}
}

// conclude notes what an attempt's answer says about the operation.
func (o *operation) conclude(answer history.Answer) {
	o.doubtful = o.doubtful || answer.Open()
	if o.settled || answer.Open() || answer.Outcome == history.Refused && o.number != 0 {
		return
	}
	o.settled = answer.Outcome != history.Refused
	if o.Kind != history.Get && (answer.Settled() || !o.doubtful) {
		o.key.doubts--
	}
}

// mayExpire reports whether IDEXPIRED would be a lawful reply by now.
func (a *attempt) mayExpire() bool {
	w := a.client.world
	return a.lane != nil && a.lane.latest != a.operation || w.profile.skewedClients || w.profile.outvoted() || !w.profile.timely() ||
		a.number != 0 && a.id.Time <= w.idsClosedUpTo || float64(w.now-a.made) >= float64(w.windowOf(a.made))*(1-maxDrift)
}
