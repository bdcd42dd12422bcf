package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"strconv"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// use is what a register is for, which decides the commands that it gets.
type use uint8

const (
	counter use = iota
	setting
	document
	lease
	// rush is a counter that takes ids in floods, so that its receipts fill many
	// parts. It is only added to, which lets its history be checked with no search.
	rush
	roster
	tag
	shop
)

const (
	// A document has a field of fieldSize bytes for each byte of the number that
	// stands for it.
	fields    = 7
	fieldSize = 600
	// longestTerm is that of a lease or an expiry.
	longestTerm = time.Second
)

// key is one register, and everything that clients have seen of it.
type key struct {
	name string
	slot uint16
	use  use
	// The latest version, value and token that anyone saw are what clients
	// compare with and edit.
	version, token uint64
	value          int64
	history        []history.Op
	// piledUp are the answered reads that were set aside; see setReadsAside.
	piledUp []history.Op
	// limit bounds a counter, unless it is zero.
	limit int64
	// doubts counts the writes that may yet turn out to have run.
	inFlight, doubts int
	tagged           *tagged
	stocked          *stocked
}

func (k *key) note(record *history.Op) {
	k.history = append(k.history, *record)
	if record.Outcome != history.OK {
		return
	}
	k.version = record.Version
	switch {
	case record.Kind == history.Get:
		k.value = record.Seen
	case record.Kind == history.Set && record.Applied:
		k.value = record.Value
	case record.Kind == history.Acquire && record.Applied:
		k.token = record.Version
	}
}

func (w *world) newKey(name string) *key {
	const noToken = 1 << 40
	k := &key{
		name: name, slot: uint16(w.rng.IntN(w.profile.slots)), use: pick(w.rng, w.profile.uses...),
		token: noToken, limit: pick[int64](w.rng, 0, 0, 10),
	}
	switch k.use {
	case tag:
		k.tagged = w.newTag(k)
	case shop:
		k.stocked = w.newShop(k)
	}
	return k
}

// registers returns the names of those that the key stands for.
func (k *key) registers() (names []string) {
	switch k.use {
	case shop:
		return k.stocked.names[:]
	case tag:
		for _, m := range k.tagged.members {
			names = append(names, m.name)
		}
		return names
	}
	return []string{k.name}
}

// pickKey makes a few keys hot and leaves others nearly alone. A lost write
// shows best where no later one covers it.
func (w *world) pickKey() *key {
	return w.keys[w.rng.IntN(1+w.rng.IntN(1+w.rng.IntN(len(w.keys))))]
}

// draw makes up a command for the key.
func (k *key) draw(w *world, reads float64) history.Command {
	switch {
	case k.use == rush && !w.chance(reads/4):
		return k.drawWrite(w)
	case k.use == shop && k.doubts < maxDoubts && !w.chance(reads/2):
		return k.drawWrite(w)
	case k.use == rush || k.use == shop || k.doubts >= maxDoubts || w.chance(reads):
		return history.Command{Kind: history.Get}
	case k.use == tag:
		return k.tagged.draw(w, 0.25)
	case k.use != lease && w.chance(w.profile.deletes):
		return history.Command{Kind: history.Del, HasIf: w.chance(0.2), If: k.version}
	}
	return k.drawWrite(w)
}

func (k *key) drawWrite(w *world) history.Command {
	w.values++
	ttl := w.between(20*time.Millisecond, longestTerm).Truncate(time.Millisecond)
	switch k.use {
	case counter:
		return history.Command{Kind: history.Add, Value: pick[int64](w.rng, 1, 2, 3, -1), Limit: k.limit}
	case rush:
		return history.Command{Kind: history.Add, Value: 1}
	case setting:
		return history.Command{Kind: history.Set, Value: w.values, HasIf: w.chance(0.4), If: k.version, TTL: pick(w.rng, 0, 0, 0, ttl)}
	case tag:
		return k.tagged.draw(w, 0)
	case shop:
		return k.stocked.draw(w)
	case document, roster:
		return k.drawEdit(w)
	}
	return pick(w.rng,
		history.Command{Kind: history.Acquire, Value: w.values, TTL: ttl},
		history.Command{Kind: history.Acquire, Value: w.values, TTL: ttl},
		history.Command{Kind: history.Acquire, Value: w.values, TTL: ttl},
		history.Command{Kind: history.Renew, If: k.token, TTL: ttl},
		history.Command{Kind: history.Release, If: k.token})
}

// drawEdit changes one field, by a patch or by sending the whole value, or
// rewrites them all.
func (k *key) drawEdit(w *world) history.Command {
	mask := int64(0xff) << (8 * w.rng.IntN(fields))
	fresh := w.rng.Int64N(1 << (8 * fields))
	return pick(w.rng,
		history.Command{Kind: history.Patch, Mask: mask, Value: fresh & mask},
		history.Command{Kind: history.Set, Value: k.value&^mask | fresh&mask},
		history.Command{Kind: history.Set, Value: k.value&^mask | fresh&mask, HasIf: true, If: k.version},
		history.Command{Kind: history.Set, Value: fresh})
}

// encode returns the bytes that a number stands for. Every byte of a document
// depends on its place, and a field of zero is what a patch pads with.
func (k *key) encode(value int64) []byte {
	if k.use == roster {
		return k.encodeRoster(value)
	}
	if k.use != document {
		return strconv.AppendInt(nil, value, 10)
	}
	text := make([]byte, fields*fieldSize)
	for i := range text {
		text[i] = byte(value>>(i/fieldSize*8)) * byte(i%fieldSize*2+1)
	}
	return text
}

func (k *key) decode(text []byte) (int64, error) {
	if k.use == roster {
		return k.decodeRoster(text)
	}
	if k.use != document {
		return strconv.ParseInt(string(text), 10, 64)
	}
	var value int64
	for i := 0; i < len(text); i += fieldSize {
		value |= int64(text[i]) << (i / fieldSize * 8)
	}
	if len(text)%fieldSize != 0 || !bytes.HasPrefix(k.encode(value), text) {
		return 0, fmt.Errorf("a document of %d bytes is garbled", len(text))
	}
	return value, nil
}

func (o *operation) request(w *world, resolve bool) engine.Request {
	name, encoded := o.encode()
	r := engine.Request{Slot: o.key.slot, Key: append([]byte{engine.UserSpace}, name...), Kind: engine.WriteOnce, Op: encoded}
	switch {
	case resolve:
		r.Op = (&op.Op{Code: op.Resolve, ID: o.id}).Append(nil)
	case o.Kind == history.Get && o.key.use < roster && w.stormy && w.chance(0.05):
		r.Op = (&op.Op{Code: op.Wait, Version: o.key.version}).Append(nil)
		r.Kind, r.Hold = engine.Watch, w.between(time.Millisecond, engine.MaxHold)
		if r.Hold%2 == 1 { // These stand.
			r.Hold += engine.MaxHold
		}
	case o.Kind == history.Get:
		r.Kind = engine.Read
	case o.number == 0:
		r.Kind = engine.Write
	}
	return r
}

func (o *operation) encode() (firstKey, encoded []byte) {
	if s := o.key.stocked; s != nil {
		return s.encode(s.Operation(o.Command), o.id)
	}
	return []byte(o.firstKey().name), new(o.op()).Append(nil)
}

func (o *operation) op() op.Op {
	if o.key.use == tag {
		return o.key.tagged.op(o)
	}
	encoded := op.Op{ID: o.id, Millis: o.TTL.Milliseconds()}
	if o.HasIf {
		encoded.If, encoded.Version = op.IfVersion, o.If
	}
	switch o.Kind {
	case history.Get:
		encoded.Code, encoded.Shape = op.Get, op.Versioned
		if o.key.use == roster {
			encoded.Shape = op.Dump
		}
	case history.Set:
		encoded.Code, encoded.Value, encoded.Expiry = op.Set, o.key.encode(o.Value), op.NoExpiry
		if o.key.use == roster {
			encoded.Code, encoded.Type = op.Restore, o.key.rosterType()
		}
		if o.TTL > 0 {
			encoded.Expiry = op.ExpireIn
		}
	case history.Add:
		encoded.Code, encoded.Shape, encoded.Number = op.Add, op.VerdictNumber, o.Value
		if o.Limit > 0 {
			encoded.Flags, encoded.Max = op.HasMin|op.HasMax, o.Limit
		}
	case history.Patch:
		if o.key.use == roster {
			return o.rosterPatch()
		}
		offset := bits.TrailingZeros64(uint64(o.Mask)) / 8 * fieldSize
		encoded.Code, encoded.Number, encoded.Value = op.Patch, int64(offset), o.key.encode(o.Value)[offset:][:fieldSize]
	case history.Del:
		encoded.Code = op.Delete
	case history.Acquire:
		encoded.Code, encoded.Shape, encoded.Value = op.Acquire, op.VerdictValue, o.key.encode(o.Value)
	case history.Renew:
		encoded.Code, encoded.Token = op.Renew, o.If
	case history.Release:
		encoded.Code, encoded.Token = op.Release, o.If
	}
	return encoded
}

var faultOutcomes = map[error]history.Outcome{
	op.NotApplied:   history.NotApplied,
	op.IDExpired:    history.Expired,
	op.LaneMovedOn:  history.Expired,
	op.IDAhead:      history.Refused,
	op.ReceiptsFull: history.Refused,
	op.MemoryFull:   history.Refused,
	op.ChainBroken:  history.Refused,
	op.DiskFull:     history.Refused,
	op.PrefixFull:   history.Refused,
}

// answer reads a finished request. sentSettled says that the outcome was known before it was sent.
func (o *operation) answer(w *world, r *engine.Request, sent time.Duration, sentSettled bool) (history.Answer, error) {
	switch r.Status {
	case engine.Unavailable, engine.Overloaded:
		return history.Answer{Outcome: history.Refused}, nil
	case engine.Unknown:
		return history.Answer{Outcome: history.Unknown}, nil
	}
	if _, fenced := op.Fenced(r.Reply); fenced {
		if o.acknowledged() && !sentSettled {
			// This very attempt may have run, if its node sent it to the owner twice.
			return history.Answer{Outcome: history.Unknown}, nil
		}
		if o.acknowledged() {
			return history.Answer{Outcome: history.Expired}, nil // It says nothing of an id that was acknowledged.
		}
		return history.Answer{Outcome: history.NotApplied}, nil
	}
	reply, err := op.ParseReply(r.Reply)
	if err != nil {
		return history.Answer{}, err
	}
	if outcome, ok := faultOutcomes[reply.Err()]; ok {
		return history.Answer{Outcome: outcome}, o.judgeRefusal(w, reply.Err(), sent)
	}
	if (o.key.use == setting || o.key.use >= tag) && isOverdue(reply) {
		if !w.anyAbsence(sent) {
			return history.Answer{}, errOverdueBesideAll
		}
		return history.Answer{Outcome: history.Refused}, nil
	}
	if errors.Is(reply.Err(), op.Damaged) {
		return history.Answer{}, fmt.Errorf("%w: %w", ErrUnsafe, op.Damaged)
	} else if o.key.use == tag {
		return o.key.tagged.answer(o, reply)
	} else if s := o.key.stocked; s != nil && s.closed.forbids(o) {
		return history.Answer{}, fmt.Errorf("%w: an id runs that an import has closed", ErrUnsafe)
	} else if s != nil {
		s.Operation(o.Command).Full = o.Kind != history.Get && w.fullSince(o.key, o.made)
		return s.answer(o.Command, reply), nil
	}
	return o.read(reply)
}

// read takes the result of a command on one key.
func (o *operation) read(reply op.Reply) (history.Answer, error) {
	if o.key.use == roster {
		reply = o.fromRoster(reply)
	}
	if len(reply.Items) < 2 {
		return history.Answer{}, errors.Join(errors.New("unexpected reply"), reply.Err())
	}
	return o.result(reply.Items)
}

func isOverdue(reply op.Reply) bool {
	return reply.Kind == op.Error && bytes.HasPrefix(reply.Text, []byte("TRYAGAIN the key has expired by the time of day"))
}

func (o *operation) result(items []op.Reply) (answer history.Answer, err error) {
	if o.Kind != history.Get {
		answer.Applied, items = items[0].Int == 1, items[1:]
	}
	answer.Version = uint64(items[0].Int)
	if len(items) > 1 {
		answer.Seen = items[1].Int
		if items[1].Kind == op.Bulk {
			answer.Seen, err = o.key.decode(items[1].Text)
		}
	}
	return answer, err
}
