package regridredis

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// defaultTimeout is for a client that has no timeout of its own.
const defaultTimeout = 5 * time.Second

// largeUpload is the number of bytes above which a sound link may take more time to carry them than a node is given.
const largeUpload = 64 << 10

// firstCount is the hold of a survey's first try, which each silence doubles.
// Only a repeat tells a long count from a dead socket, or from a frozen node behind a balancer.
const firstCount = 2 * time.Second

// chainsRelease is the first that knows chained ids.
const chainsRelease = 8

// courier gets one connection's calls answered, by whichever node can.
type courier struct {
	link     *link
	ids      *ids
	namedFor int // the opening of the link for which the lanes were named
	// lenient is set if no deadline is a context's. Round trips that are answered then do not count, since a pipeline may take many.
	lenient bool
	// excused is how long the present attempt's first replies have taken, as far as that does not count.
	excused time.Duration
	// These count how often the present batch has met a fence, and silence.
	passes, silences int
	// chaining is set until a chain of the present batch breaks, as each further one might.
	chaining bool
	// lapsed is set if the last batch ran out of time.
	lapsed bool
}

// deliver settles every call by the client's deadline, which may be zero. It returns that, put off by any time that does not count.
func (c *courier) deliver(batch []*call, given time.Time) time.Time {
	longest := slices.MaxFunc(batch, func(a, b *call) int { return cmp.Compare(a.hold, b.hold) })
	deadlineFromNow := func() time.Time { return cmp.Or(given, time.Now().Add(defaultTimeout+longest.hold)) }
	calls, deadline := stillOpen(batch), deadlineFromNow()
	c.passes, c.silences = 0, 0
	c.chaining = c.link.release == 0 || c.link.release >= chainsRelease
	for attempt := 0; len(calls) > 0 && c.link.life.Err() == nil && time.Now().Before(deadline); attempt++ {
		sent, began := due(batch, c.chaining), time.Now()
		c.excused = 0
		c.attempt(sent, patienceFor(c.silences, deadline))
		keepOrder(batch)
		if c.lenient && !given.IsZero() && len(stillOpen(sent)) == 0 {
			given = given.Add(time.Since(began))
		} else if deadline = deadline.Add(c.excused); !given.IsZero() {
			given = given.Add(c.excused)
		}
		switch calls = stillOpen(batch); {
		case len(calls) == 0:
		case calls[0].waiting() || len(stillOpen(sent)) == 0:
			attempt, c.silences, deadline = -1, 0, deadlineFromNow()
		default:
			time.Sleep(min(pauseAfter(attempt), time.Until(deadline)))
		}
	}
	c.lapsed = len(calls) > 0
	for _, call := range calls {
		call.giveUp(call.trouble)
	}
	if slices.ContainsFunc(batch, func(c *call) bool { return c.doubt }) {
		c.ids.rename() // a lane's next id would erase the only record of the outcome
	}
	if batch[0].setsUp && errorOf(batch[0].reply) == "" && c.link.nodes.stale() {
		// The node may die before the first command.
		if err := c.link.ready(patienceFor(0, deadline)); err != nil {
			c.link.broke(err)
		} else {
			c.link.worked()
		}
	}
	return given
}

func stillOpen(batch []*call) []*call {
	return slices.DeleteFunc(slices.Clone(batch), func(c *call) bool { return !c.open() })
}

func (c *courier) attempt(calls []*call, p patience) {
	sent, err := c.exchange(calls, p)
	switch refusal, isRefusal := errors.AsType[refusedGreeting](err); {
	case isRefusal && calls[0].setsUp: // which is part of the greeting already
		c.link.drop()
		calls[0].giveUp(string(refusal))
	case err != nil:
		if isSilence(err) {
			c.silences++
		}
		trouble := c.link.broke(err)
		for _, call := range calls {
			call.trouble = trouble
		}
	case slices.ContainsFunc(sent, func(c *call) bool { return c.open() && hasCode(c.trouble, "CLUSTERDOWN", "UNKNOWN") }):
		c.link.leave()
	default:
		c.link.worked()
	}
}

func (c *courier) exchange(calls []*call, p patience) (sent []*call, err error) {
	if err := c.prepare(calls, p); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(calls, (*call).outdated) {
		return nil, nil // They may be due in another order.
	}
	if c.chaining && c.link.release < chainsRelease && slices.ContainsFunc(calls, func(c *call) bool { return c.follows != nil }) {
		c.chaining = false
		return nil, nil
	}
	resolve, run := plan(calls)
	sent = slices.Concat(resolve, run)
	micros, attempts := c.ids.date(c.passes), make([][]command, len(sent))
	for i, call := range sent {
		attempts[i] = call.attempt(i < len(resolve), c.ids.name, micros)
	}
	upload := slices.Concat(attempts...)
	if c.silences > 0 && len(appendCommands(nil, upload...)) > largeUpload {
		// This node has just answered, and starting again elsewhere would be as slow.
		p.silence = max(p.silence, time.Until(p.deadline))
	}
	if err := c.link.wire.send(upload, p); err != nil {
		return nil, err
	}
	began, deadline, steady := time.Now(), p.deadline, c.lenient
	for i, call := range sent {
		hold := call.hold
		if call.command.isSurvey() {
			hold = min(hold, firstCount<<min(c.silences, 10))
		}
		replies, err := c.link.receive(len(attempts[i]), hold, p)
		if errors.Is(err, errWithdrawn) { // which is this attempt's refusal
			call.doubt = call.doubtBefore
		}
		if err != nil {
			return nil, err
		}
		call.judge(replies)
		if call.follows != nil && call.refused() {
			c.chaining = false
		}
		if steady = steady && call.served; steady {
			c.excused = time.Since(began)
			p.deadline = deadline.Add(c.excused)
		}
	}
	return sent, nil
}

// prepare readies the link and the ids.
func (c *courier) prepare(calls []*call, p patience) error {
	ready := c.link.ready
	if calls[0].setsUp {
		ready = c.link.connect
	}
	if calls[0].kind == read || calls[0].kind == write {
		c.link.key = calls[0].key()
	}
	if calls[0].kind == flush {
		c.link.checked = false // it has one try, so the node must answer first
	}
	if err := ready(p); err != nil {
		return err
	}
	if len(calls[0].keys) > 0 {
		if err := c.link.updateCatalog(p); err != nil {
			return err
		}
	}
	if c.namedFor != c.link.openings {
		// Copies of a process that are restored from one snapshot must connect anew, and must not share lanes.
		c.namedFor = c.link.openings
		c.ids.rename()
	}
	if i := slices.IndexFunc(calls, func(c *call) bool { return c.misdated }); i >= 0 {
		if err := c.followClock(calls[i].key(), p); err != nil {
			return err
		}
	}
	for _, call := range calls {
		if err := c.placeID(call, p); err != nil {
			return err
		}
	}
	var fence int64
	for _, call := range calls {
		fence, call.fence, call.misdated = max(fence, call.fence), 0, false
	}
	if fence > 0 {
		c.ids.movePast(fence)
		c.passes++
	}
	return nil
}

var lastOfFour = regexp.MustCompile(`(?s)^\*4\r\n.*:(\d{1,15})\r\n$`)

// followClock asks for the time that ids are judged by. Most nodes agree on that, unlike on TIME.
func (c *courier) followClock(key string, p patience) error {
	replies, err := c.link.ask([]command{{"REG.FLOOR", key, "IDS"}}, p)
	if err != nil {
		return err
	}
	match := lastOfFour.FindStringSubmatch(replies[0])
	if match == nil {
		return fmt.Errorf("the node did not give the time: %q", replies[0])
	}
	unixMillis, _ := strconv.ParseInt(match[1], 10, 64) // the pattern has checked it
	c.ids.setClock(unixMillis * 1000)
	return nil
}
