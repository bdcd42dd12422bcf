package load

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/resp"
)

// request is one operation, which may take several calls.
type request struct {
	history.Op
	key   string
	large bool
	// id is the text of Op.ID, and dated the time that it names, on the clock of
	// the record.
	id    string
	dated time.Duration
	// px is the expiry that is sent; Op.TTL is the one that is promised.
	px time.Duration
	// watch makes a read a REG.WAIT on that version.
	watch uint64
	// spelling, unless nil, gives the words to send.
	spelling *spelling
	ledger   *ledger
	token    token
	// born is when the first attempt was sent.
	born time.Duration
	// receipted is set on a repeat of a write that is known to have an outcome.
	receipted bool
	// acknowledged is set on a repeat whose lane may have said that no one awaits it.
	acknowledged bool
}

// isPlain reports whether the request is one of regrid's own commands, and does not wait.
func (r *request) isPlain() bool { return r.watch == 0 && r.spelling == nil }

func (r *request) onLane() bool   { return r.id[len(r.id)-len("-0123456789ab")] != '-' }
func (r *request) declares() bool { return strings.HasPrefix(r.id, lanes.Prefix) }

// call is one attempt at a request.
type call struct {
	request
	done *sync.WaitGroup
	// queued counts the replies so far to the commands before an EXEC.
	queued int
	// unpipelined is set if nothing else is in flight on its connection.
	unpipelined bool
	// garbled is set after a reply that was a breach in itself.
	garbled bool
	// byDatagram and byClient are set once the request has gone that way. The Go client has an id of its own for it.
	byDatagram, byClient bool
}

// watchTime is the timeout of a REG.WAIT.
const watchTime = 20 * time.Millisecond

var commandNames = map[history.Kind]string{
	history.Get: "REG.GET", history.Set: "REG.SET", history.Add: "REG.ADD",
	history.Patch: "REG.PATCH", history.Del: "REG.DEL", history.Acquire: "LEASE.ACQUIRE",
	history.Renew: "LEASE.RENEW", history.Release: "LEASE.RELEASE",
}

func (c *call) finish(answer history.Answer, now time.Duration) {
	c.Answer, c.Return = answer, now
	c.done.Done()
}

// words builds a command whose length is not known beforehand.
type words struct {
	buf          []byte
	start, count int
}

func startCommand(buf []byte) *words { return &words{buf: resp.AppendArray(buf, 0), start: len(buf)} }

func (w *words) text(s string) *words {
	w.buf, w.count = resp.AppendBulk(w.buf, s), w.count+1
	return w
}

func (w *words) bytes(b []byte) { w.buf, w.count = resp.AppendBulk(w.buf, b), w.count+1 }

func (w *words) number(n int64) *words {
	w.buf, w.count = resp.AppendBulkInt(w.buf, n), w.count+1
	return w
}

// end fills the count in. No command here has more than nine words.
func (w *words) end() []byte {
	w.buf[w.start+1] = '0' + byte(w.count)
	return w.buf
}

func (r *request) appendTo(buf []byte) []byte {
	if r.spelling != nil && !r.Resolve {
		return r.appendSpelled(buf)
	}
	w := startCommand(buf)
	switch {
	case r.Resolve:
		return w.text("REG.RESOLVE").text(r.key).text(r.id).end()
	case r.watch != 0:
		return w.text("REG.WAIT").text(r.key).number(int64(r.watch)).number(watchTime.Milliseconds()).end()
	case r.ID != 0:
		w.text("ONCE").text(r.id)
	}
	r.appendArguments(w.text(commandNames[r.Kind]).text(r.key))
	if r.HasIf {
		w.text("IFVER").number(int64(r.If))
	}
	if r.Limit != 0 {
		w.text("MIN").number(0).text("MAX").number(r.Limit)
	}
	if r.Kind == history.Set && r.px != 0 {
		w.text("PX").number(r.px.Milliseconds())
	}
	return w.end()
}

func (r *request) appendArguments(w *words) {
	switch r.Kind {
	case history.Set, history.Add:
		if r.large {
			w.bytes(render(r.Value))
		} else {
			w.number(r.Value)
		}
	case history.Patch:
		offset, stamp := edit(r.Value, r.Mask)
		w.number(int64(offset)).bytes(stamp)
	case history.Acquire:
		w.number(r.Value).number(r.px.Milliseconds())
	case history.Renew:
		w.number(int64(r.If)).number(r.px.Milliseconds())
	case history.Release:
		w.number(int64(r.If))
	}
}

// fastClock is more than any retry window lets an id be ahead.
const fastClock = 30 * time.Minute

// parse reads a reply. One that the interface does not allow is an error, and
// counts as unknown.
func (c *call) parse(reply resp.Value, wrongClocks bool) (history.Answer, error) {
	future := c.ID != 0 && c.dated > c.Call+fastClock
	var answer history.Answer
	var err error
	ok := !future || wrongClocks
	switch {
	case reply.Kind == resp.Error:
		answer.Outcome, ok = c.parseError(reply.Bytes, future || wrongClocks)
	case !ok:
	case c.spelling != nil:
		answer, err = c.parseCount(reply)
	default:
		answer, ok = c.parseResult(reply)
	}
	if !ok {
		err = errShape
	}
	if err != nil {
		return history.Answer{Outcome: history.Unknown},
			fmt.Errorf("%s on %s (id %q) got the reply %.200s: %w", commandNames[c.Kind], c.key, c.id, reply, err)
	}
	return answer, nil
}

var errShape = errors.New("the interface does not allow that")

func (r *request) parseError(text []byte, mayBeAhead bool) (history.Outcome, bool) {
	prefix, _, _ := bytes.Cut(resp.Unmask(text), []byte(" "))
	switch string(prefix) {
	case "CLUSTERDOWN", "TRYAGAIN":
		return history.Refused, true
	case "UNKNOWN":
		return history.Unknown, r.Kind != history.Get
	case "NOTAPPLIED":
		if _, fenced := lanes.FenceOf(string(text)); fenced && r.acknowledged {
			return history.Expired, true
		}
		return history.NotApplied, r.ID != 0
	case "IDEXPIRED":
		return history.Expired, r.ID != 0
	case "EXECABORT":
		return history.Refused, r.preamble() > 0
	}
	if r.spelling != nil && r.spelling.undone(string(text)) {
		return history.NotApplied, true
	}
	return history.Refused, r.ID != 0 && mayBeAhead && bytes.HasPrefix(text, []byte("ERR the operation id is dated "))
}

func (r *request) parseResult(reply resp.Value) (answer history.Answer, ok bool) {
	fields, size := reply.Elems, 2
	if r.Kind == history.Add || r.Kind == history.Acquire {
		size = 3
	}
	if reply.Kind != resp.Array || len(fields) != size {
		return answer, false
	}
	if r.Kind != history.Get {
		if fields[0].Kind != resp.Integer || fields[0].Int>>1 != 0 {
			return answer, false
		}
		answer.Applied, fields = fields[0].Int == 1, fields[1:]
	}
	answer.Version, ok = uint64(fields[0].Int), true
	if len(fields) == 2 {
		answer.Seen, ok = r.parseValue(fields[1], answer.Version == 0)
	}
	return answer, ok && fields[0].Kind == resp.Integer
}

func (r *request) parseValue(v resp.Value, absent bool) (int64, bool) {
	switch {
	case v.Kind == resp.Integer:
		return v.Int, r.Kind == history.Add
	case v.Kind == resp.Null || absent:
		return 0, v.Kind == resp.Null && absent
	case r.large:
		return recognise(v.Bytes)
	}
	return resp.ParseInt(v.Bytes)
}
