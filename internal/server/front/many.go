package front

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/admission"
	"github.com/regrid/regrid/internal/server/front/bar"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/wire"
)

// This file runs MGET, DEL and their like on keys of several slots. Each key gets a call of its own, as if the client
// had pipelined a command for it. So each keeps its place in the connection's order, and all limits on
// pipelines hold. Their replies are joined as they reach the head of the line; see journal/many-keys.md.

// maxJoinedReply bounds the reply. It must be below maxUnsentBytes, at which no further key would start.
const maxJoinedReply = 16 << 20

var errJoinedReply = fmt.Sprintf("ERR the reply would be longer than %d bytes: ask for fewer keys at a time", maxJoinedReply)

const errFirstKeyOnly = "ERR an id of this form can name only one key: use the form lane:micros"

// manyKeys is one such command.
type manyKeys struct {
	// each is the operation, with the first key.
	each    command.Parsed
	total   int
	joining command.Joining
	// keys has each with its operation if that is not the same for all, and waiting those that have yet to start.
	keys    []byte
	waiting wire.Reader
	// since is when the command's wait began. If paused is set, the client itself has held it up.
	since  time.Duration
	paused bool
	// unadmitted is set while admission has the next key wait.
	unadmitted bool
	// end follows the keys' calls in the line, and stands for the joined reply.
	end *call

	list []byte
	sum  int64
	// failed counts the keys that got an error, and failure is the one to report.
	failed  int
	failure string
	// refusedElsewhere says that another node has had no room for some key.
	refusedElsewhere bool
	// mayHaveRun is set once a key has a result, or its outcome is unknown.
	mayHaveRun bool
	// tells says that its end stands for its keys in package bar, since any of them can fail the whole reply.
	tells bool
}

func (s *session) startManyKeys(spec *command.Spec, args [][]byte) {
	if s.roaming > 0 {
		s.runLater(args, func(args [][]byte) { s.attempt(args, func() { s.startManyKeys(spec, args) }) }, s.replyError)
		return
	}
	split, err := spec.Split(args)
	if err != nil {
		s.replyError(err.Error())
		return
	}
	if _, _, acks := op.AckingLane(split.Each.Op); acks && s.origin == builtin.Own { // It would settle that id by asking the first key alone.
		s.replyError(errFirstKeyOnly)
		return
	}
	for _, right := range append(split.Also, split.Each.Right) {
		if !s.user.MayRun(right) {
			s.replyError(s.denial(right))
			return
		}
	}
	keys := make([]byte, 0, s.arrivals.size)
	for i, key := range split.Keys {
		if !s.user.MayUse(key, split.Each.Access) {
			s.replyError(errNoKeyRight)
			return
		}
		var own []byte
		if split.Ops != nil {
			own = split.Ops[i]
		}
		keys = wire.AppendBytes(wire.AppendBytes(keys, key), own)
	}
	if !s.mayStart(&split.Each) {
		return
	}
	if refusal := s.unfit(&split.Each); refusal != "" {
		s.replyError(refusal)
		return
	}
	s.worker.counters.ByCommand[split.Each.Right].Calls++
	split.Each.Key = bytes.Clone(split.Each.Key)
	m := &manyKeys{
		each: split.Each, total: len(split.Keys), joining: split.Joining, keys: keys, waiting: wire.NewReader(keys),
		since: s.worker.now - s.arrivals.waited(s.worker.now), tells: s.roleOf(&split.Each).Has(bar.Tells),
	}
	if s.isBarred(m) {
		s.replyError(errBarred)
		return
	}
	s.block(m)
	s.continueManyKeys(m)
}

// continueManyKeys starts keys while there is room, and reports whether it did anything.
func (s *session) continueManyKeys(m *manyKeys) (advanced bool) {
	if m.paused {
		m.since = s.worker.now
	}
	for !m.allStarted() && !m.unadmitted && !s.lacksRoom() {
		// A command that has begun is not refused early.
		switch refusal, waits := s.admit(admission.Command{Size: len(m.each.Op), HeldBack: s.worker.now - m.since, Part: true}); {
		case waits:
			m.unadmitted = true
			continue
		case refusal != "":
			m.next()
			m.fail(refusal)
		default:
			s.startKey(m)
		}
		advanced = true
	}
	if m.paused = s.waitsForItself(); !m.allStarted() {
		return advanced
	}
	unblock[*manyKeys](s)
	if m.unadmitted { // A read has failed while its next key waited. The next command takes that turn.
		s.block(unadmitted{})
	}
	m.waiting, m.end = wire.Reader{}, s.worker.calls.take()
	m.end.partOf = m
	s.enqueue(m.end, encodedReply)
	if m.end.watched = s.transaction.Watches(); m.tells {
		m.end.role = bar.Tells
		s.lineUp(m.end)
	}
	return true
}

// allStarted also holds for a read that has failed. A delete goes on, so that each try gets as far as it can.
func (m *manyKeys) allStarted() bool { return m.waiting.Len() == 0 || m.failed > 0 && !m.each.Write }

func (m *manyKeys) next() (key, operation []byte) {
	if key, operation = m.waiting.Bytes(), m.waiting.Bytes(); len(operation) == 0 {
		return key, m.each.Op
	}
	return key, operation
}

func (s *session) startKey(m *manyKeys) {
	parsed, waited := m.each, s.worker.now-m.since
	key, operation := m.next()
	c := s.worker.calls.take()
	c.partOf, parsed.Key, parsed.Op = m, key, append(c.request.Op[:0], operation...)
	s.restrain(&parsed)
	s.sign(&parsed)
	c.role = s.roleOf(&parsed) & bar.Destroys
	s.launch(c, &parsed, waited)
}

// gather takes the reply of one key's call, and gives the joined reply in place of the last call.
func (s *session) gather(out []byte, c *call) []byte {
	m := c.partOf
	s.unsent -= len(m.list)
	if c != m.end {
		m.add(c)
		s.unsent += len(m.list)
		return out
	}
	s.timed(m.each.Right, m.each.Key, s.worker.now-m.since, 1)
	if m.failed > 0 && !op.IsFailure(errors.New(m.failure)) {
		s.noteRefusal(c)
	}
	s.endTelling(c, m.failed == 0)
	switch start := len(out); {
	case m.failed > 0:
		c.request.RefusedElsewhere = m.refusedElsewhere
		return s.finishReply(resp.AppendError(out, m.errorText()), start, c)
	case m.joining == command.Sum:
		return resp.AppendInt(out, m.sum)
	}
	out = resp.AppendArray(out, m.total)
	if len(m.list) < writeSize {
		return append(out, m.list...)
	}
	s.send(out, false)
	s.send(m.list, false)
	return out[:0]
}

func (m *manyKeys) add(c *call) {
	if c.state == encodedReply {
		m.refusedElsewhere = m.refusedElsewhere || c.request.RefusedElsewhere
		m.fail(string(bytes.TrimSpace(c.request.Reply[1:])))
		return
	}
	switch first, rest, _ := op.NextToken(c.request.Reply); {
	case m.joining == command.Replies:
		m.list, m.mayHaveRun = command.AppendRESP(m.list, c.request.Reply, c.resp3), true
	case first.Kind == op.Error:
		m.fail(string(first.Text))
	case first.Kind == op.Int && m.joining == command.Sum:
		m.sum, m.mayHaveRun = m.sum+first.Int, true
	case first.Kind != op.Array || first.Int != 1 || m.joining != command.Items:
		m.fail(op.ErrBadReply.Error())
	case m.failed == 0:
		m.list = command.AppendRESP(m.list, rest, c.resp3)
		if len(m.list) > maxJoinedReply {
			m.fail(errJoinedReply)
		}
	}
}

// fail keeps the first error, unless that is NOTAPPLIED. That one promises more than the
// others do, so it may speak for the command only if every key got it.
func (m *manyKeys) fail(text string) {
	if m.failed == 0 || codeOf(m.failure) == "NOTAPPLIED" {
		m.failure = text
	}
	m.failed, m.mayHaveRun = m.failed+1, m.mayHaveRun || codeOf(text) == "UNKNOWN"
}

// errorText has the cause in lower case, since some clients act on a code wherever it stands.
func (m *manyKeys) errorText() string {
	if !m.each.Write || !m.mayHaveRun {
		return m.failure
	}
	if m.each.Repeatable {
		return fmt.Sprintf("UNKNOWN %d of the %d keys failed (%s); repeat it", m.failed, m.total, strings.ToLower(codeOf(m.failure)))
	}
	remedy := "read the keys, or send deletes as ONCE id DEL ... so that they can be repeated"
	if m.each.HasID {
		remedy = "repeat it with the same id, or with one key at a time to learn of each"
	}
	return fmt.Sprintf("UNKNOWN %d of the %d keys failed (%s), and some may have been deleted; %s",
		m.failed, m.total, strings.ToLower(codeOf(m.failure)), remedy)
}

func codeOf(text string) string {
	code, _, _ := strings.Cut(text, " ")
	return code
}
