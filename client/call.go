package client

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

// The cluster's limits on a register.
const (
	MaxKey   = 1 << 10
	MaxValue = 1 << 20
)

// keptBuffer is the largest buffer that is kept for reuse.
const keptBuffer = 128 << 10

// form is the way in which a call's command is sent.
type form uint8

const (
	plain   form = iota // as it is
	once                // under ONCE and the id
	resolve             // not at all: REG.RESOLVE asks what became of the id
)

// news is what a connection tells a caller about an attempt.
type news uint8

const (
	ended   news = iota // it has its reply or its failure
	overdue             // it goes on, but its node is silent
)

// call is one operation, through all its attempts. Calls are pooled, so that an
// operation allocates only the value that it returns.
type call struct {
	key string
	// others are its further keys. They give it its place in a batch.
	others []string
	extent extent
	// written is the index, among key and others, of the first that it may change, or -1.
	written int
	// spelling has the words of a command that the caller has spelled out.
	spelling []string
	// guards are a transaction's keys and their stamps, in turn.
	guards []string
	slot   uint16
	form   form
	id     []byte
	// givenID is set if the id is the caller's, and so may have been sent before.
	givenID bool
	// unfitting is set if it was given an option that it does not take, and keyless if it was given no key.
	unfitting, keyless bool
	// keywise is set for a write that may run for some of its keys and not for others. No one register speaks for it.
	keywise bool
	// script is set if the command runs one.
	script bool
	// source is that of an Eval, and roams says that it keeps its place in its batch; see roaming.go.
	source string
	roams  bool
	body   []byte // the command's words, encoded
	words  int
	// preamble has a transaction's MULTI and steps, which are so many commands that each get a reply.
	preamble []byte
	queued   int
	// prelude has so many commands that go before each attempt, and whose replies are dropped.
	prelude  []byte
	preludes int
	// chain follows the id of an attempt that must not run unless another call has.
	chain string
	// hold is for how long a working node may keep the reply back.
	hold time.Duration
	// verbatim is set if a reply that is no error is wanted in encoded. Of reply, only the Kind is then set.
	verbatim bool
	// allowance, if set, is the bytes that such replies may still take between them. One that finds none is dropped.
	allowance *atomic.Int64
	// mayHedge is set if the caller wants to hear that an attempt is overdue.
	mayHedge bool
	// toOwner is set if the attempt goes straight to the slot's owner.
	toOwner bool
	// deadline, if set, counts from the client's birth. After it the attempt is not sent, nor awaited at a silent node.
	deadline time.Duration
	// waited is how much of RetryFor had gone on finding keys when its operation began.
	waited time.Duration
	// silences counts the earlier attempts that were withdrawn from silent nodes.
	silences int
	// alarm, if set, is signalled too when the attempt is overdue.
	alarm chan struct{}
	// ctx, if set, lets the connection take over the watching of it.
	ctx context.Context

	// From submit until done says that it has ended, the rest belongs to the connection.
	done    chan news  // with room for one of each
	overdue bool       // the caller has been told so
	place   fifo.Place // in the connection's queue of unsent or sent calls
	watched bool       // the connection ends this attempt if ctx does
	sent    bool       // the node may have received this attempt
	pending bool       // it is in one of those queues
	failure error      // why this attempt has no reply
	// refusedStep is the first error among the replies to the preamble.
	refusedStep []byte
	reply       resp.Value
	ordinary    bool // that is an error which Valkey would give too, as the node has said
	encoded     []byte
	elems       [3]resp.Value // room for the usual reply's elements
}

var calls = sync.Pool{New: func() any { return &call{done: make(chan news, 2)} }}

// newCall starts a command that concerns key, with no words yet.
func newCall(f form, key string) *call {
	c := calls.Get().(*call)
	if c.form, c.key = f, key; f == plain {
		c.written = -1
	}
	c.body = append(c.body, key...) // borrowed, to hash the key without allocating
	c.slot = keyslot.Of(c.body)
	c.body = c.body[:0]
	return c
}

// command starts a command whose first argument is the key.
func command(f form, name, key string) *call { return newCall(f, key).word(name).word(key) }

// clone returns a call that sends the same bytes.
func (c *call) clone() *call {
	twin := calls.Get().(*call)
	twin.key, twin.slot, twin.form, twin.words, twin.mayHedge = c.key, c.slot, c.form, c.words, c.mayHedge
	twin.deadline, twin.silences = c.deadline, c.silences
	twin.id, twin.body = append(twin.id, c.id...), append(twin.body, c.body...)
	twin.preamble, twin.queued = append(twin.preamble, c.preamble...), c.queued
	twin.prelude, twin.preludes, twin.verbatim = c.prelude, c.preludes, c.verbatim
	return twin
}

func (c *call) free() {
	if cap(c.body)+cap(c.preamble)+cap(c.encoded) <= keptBuffer {
		*c = call{done: c.done, id: c.id[:0], body: c.body[:0], preamble: c.preamble[:0], encoded: c.encoded[:0]}
		calls.Put(c)
	}
}

func (c *call) word(s string) *call {
	c.body, c.words = resp.AppendBulk(c.body, s), c.words+1
	return c
}

func (c *call) data(b []byte) *call {
	c.body, c.words = resp.AppendBulk(c.body, b), c.words+1
	return c
}

func (c *call) number(n int64) *call {
	c.body, c.words = resp.AppendBulkInt(c.body, n), c.words+1
	return c
}

func (c *call) all(words []string) *call {
	for _, word := range words {
		c.word(word)
	}
	return c
}

// check refuses a command that is beyond the cluster's limits, before it is sent.
func (c *call) check() error {
	switch {
	case c.unfitting:
		return fmt.Errorf("%w: an option that this call does not take", ErrInvalid)
	case c.keyless:
		return fmt.Errorf("%w: no key", ErrInvalid)
	case c.queued > 0 && c.form == once && c.extent == unknownKeys:
		return fmt.Errorf("%w: a transaction starts with a command that the nodes do not describe", ErrInvalid)
	case c.queued > 1+MaxSteps || len(c.preamble) > resp.MaxCommand:
		return fmt.Errorf("%w: a transaction of %d calls and %d bytes is too large", ErrInvalid, c.queued-1, len(c.preamble))
	case c.givenID && len(c.id) == 0:
		return fmt.Errorf("%w: an empty operation id", ErrInvalid)
	case c.words > resp.MaxArgs || len("*16400\r\n")+len(c.body) > resp.MaxCommand:
		return fmt.Errorf("%w: a command of %d words and %d bytes is too large", ErrInvalid, c.words, len(c.body))
	}
	return checkKey(c.key)
}

func checkKey(key string) error {
	if len(key) > MaxKey {
		return fmt.Errorf("%w: a key of %d bytes is over the limit of %d", ErrInvalid, len(key), MaxKey)
	}
	return nil
}

// appendTo appends the bytes of an attempt.
func (c *call) appendTo(dst []byte) []byte {
	switch c.form {
	case once:
		dst = resp.AppendBulk(resp.AppendArray(dst, c.words+2), "ONCE")
		dst = append(append(resp.AppendBulkHeader(dst, len(c.id)+len(c.chain)), c.id...), c.chain...)
		return append(append(dst, "\r\n"...), c.body...)
	case resolve:
		return resp.AppendCommand(dst, "REG.RESOLVE", c.key, string(c.id))
	default:
		return append(resp.AppendArray(dst, c.words), c.body...)
	}
}

// receive ends an attempt with a copy of a reply in the connection's buffer.
func (c *call) receive(v resp.Value, encoded []byte) {
	if c.allowance != nil && len(encoded) > smallReply && c.allowance.Add(-int64(len(encoded))) < 0 {
		c.finish(errPutOff)
		return
	}
	c.keep(v, encoded)
	c.finish(nil)
}

func (c *call) keep(v resp.Value, encoded []byte) {
	if c.refusedStep != nil && v.Kind == resp.Error {
		v.Bytes = c.refusedStep
	}
	if c.ordinary = false; v.Kind == resp.Error {
		v.Bytes, c.ordinary = resp.CutOrdinary(v.Bytes)
	}
	switch {
	case c.verbatim && v.Kind != resp.Error:
		c.reply, c.encoded = resp.Value{Kind: v.Kind}, append(c.encoded[:0], encoded...)
	case len(v.Elems) > len(c.elems):
		c.reply = v.Clone()
	default:
		c.reply = resp.Value{Kind: v.Kind, Int: v.Int, Bytes: bytes.Clone(v.Bytes), Elems: c.elems[:len(v.Elems)]}
		for i, elem := range v.Elems {
			c.elems[i] = elem.Clone()
		}
	}
}

// refusal returns an error reply with its code as the first word.
func (c *call) refusal() ServerError { return ServerError(resp.Unmask(c.reply.Bytes)) }

func (c *call) isLate(now time.Duration) bool { return c.deadline != 0 && now > c.deadline }

// finish ends an attempt. It accepts nil, which a withdrawn call leaves in its queue.
func (c *call) finish(failure error) {
	if c != nil {
		c.failure, c.pending = failure, false
		c.done <- ended
	}
}
