//go:build linux

package watch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/glob"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

const (
	readSize        = 16 << 10
	dialsTogether   = 16
	subscribeWithin = time.Minute
)

// listener holds connections that subscribe, and checks all that they get. One goroutine uses it.
type listener struct {
	Job
	*schedule
	target remote.Target

	poller  *poll.Poller
	sockets *poll.Worker
	conns   []*conn
	// unheard counts the subscriptions that have had no message yet.
	unheard int
	phase   Phase
	report  *Report
}

// conn is one subscriber, and a poll.Handler.
type conn struct {
	listener *listener
	socket   *poll.Socket
	input    []byte
	decoder  resp.Decoder
	watched  []watched
}

// watched is what a subscriber last heard of a register.
type watched struct{ register, version, number int }

// prepare returns once every subscription has had its present state.
func (l *listener) prepare(report *Report) (err error) {
	if l.poller, err = poll.New(); err != nil {
		return err
	}
	l.sockets, l.report = l.poller.NewWorker(readSize), report
	l.conns = make([]*conn, l.End-l.First)
	l.unheard = len(l.conns) * l.Each
	var dials errgroup.Group
	dials.SetLimit(dialsTogether)
	for i := range l.conns {
		dials.Go(func() (err error) {
			l.conns[i], err = l.subscribe(l.First + i)
			return err
		})
	}
	if err := dials.Wait(); err != nil {
		return err
	}
	l.serve(drive.Now()+subscribeWithin, func() bool { return l.unheard == 0 || report.Wrong > 0 })
	if l.unheard > 0 {
		return fmt.Errorf("%d subscriptions got no state. %s", l.unheard, report.Example)
	}
	return nil
}

func (l *listener) subscribe(number int) (*conn, error) {
	socket, err := drive.Dial(l.target, l.target.Addrs[number%len(l.target.Addrs)], false)
	if err != nil {
		return nil, err
	}
	c, command := &conn{listener: l, socket: socket}, []string{"SUBSCRIBE"}
	for random := rand.New(rand.NewPCG(l.Seed, uint64(number)+1)); len(c.watched) < l.Each; {
		if w := (watched{register: random.IntN(l.Registers)}); !slices.Contains(c.watched, w) {
			c.watched, command = append(c.watched, w), append(command, l.keys[w.register])
		}
	}
	if l.Follows {
		command = []string{"PSUBSCRIBE", glob.Escape(l.prefix) + "*"}
	}
	if _, full, err := socket.Write(resp.AppendCommand(nil, command...)); err != nil || full {
		return nil, errors.Join(errors.New("cannot send SUBSCRIBE"), err)
	}
	return c, l.poller.Add(socket, c)
}

func (l *listener) serve(until time.Duration, done func() bool) {
	for drive.Now() < until && !done() {
		l.poller.WakeAt(time.Now().Add(min(until-drive.Now(), grace)))
		l.sockets.Wait()
		l.sockets.Turn()
	}
}

// run counts a change that never arrives as failed.
func (l *listener) run(phase Phase, report *Report) {
	l.phase, l.report = phase, report
	l.serve(phase.End+grace, func() bool { return false })
	for _, c := range l.conns {
		for _, w := range c.watched {
			for number := w.number + 1; l.due(phase, w.register, number) < phase.End; number++ {
				report.Waits.Failed++
			}
		}
	}
}

func (c *conn) Begin(*poll.Worker) {}
func (c *conn) Writable()          {}
func (c *conn) End()               {}

func (c *conn) Ended(err error) {
	c.listener.report.wrong("a subscriber's connection ended: %v", err)
	c.socket.Close()
}

func (c *conn) Received(data []byte) {
	if len(c.input) > 0 {
		data = append(c.input, data...)
	}
	for len(data) > 0 {
		reply, size, err := c.decoder.Decode(data)
		if err != nil {
			c.Ended(err)
		}
		if size == 0 {
			break
		}
		c.check(reply)
		data = data[size:]
	}
	c.input = append(c.input[:0], data...)
}

func (c *conn) check(reply resp.Value) {
	l, now := c.listener, drive.Now()
	if l.Follows && len(reply.Elems) == 4 { // The pattern takes the place of the name.
		reply.Elems = reply.Elems[1:]
	}
	if len(reply.Elems) != 3 {
		l.report.wrong("an unexpected reply: %.200s", reply)
		return
	}
	switch string(reply.Elems[0].Bytes) {
	case "psubscribe":
		l.unheard -= l.Each
		return
	case "subscribe":
		return
	}
	version, register, number, ok := parseMessage(reply.Elems[2].Bytes)
	i := slices.IndexFunc(c.watched, func(w watched) bool { return w.register == register })
	if !ok || i < 0 || string(reply.Elems[1].Bytes) != l.keys[register] {
		l.report.wrong("a message that was not asked for: %.200s", reply)
		return
	}
	switch last := c.watched[i]; {
	case last.version == 0 && number == 0:
		l.unheard--
	case version <= last.version || number <= last.number || l.due(l.phase, register, number) > now:
		l.report.wrong("%s came after version %d, change %d", reply, last.version, last.number)
	default:
		l.report.Skipped += int64(number - last.number - 1)
		for n := last.number + 1; n <= number; n++ {
			if due := l.due(l.phase, register, n); due >= l.phase.Measured {
				l.report.Waits.Record(now - due)
			}
		}
	}
	c.watched[i] = watched{register, version, number}
}
