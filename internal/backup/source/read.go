package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/gomodule/redigo/redis"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
)

const (
	// A pipeline reads about groupBytes, and all together bytesInFlight, or one key of any size.
	groupBytes, bytesInFlight = 1 << 20, 64 << 20
	// A member counts at least leastMemberBytes toward collection.MaxSize. In Redis it takes at most
	// twice its bytes, and mostMemberOverhead.
	leastMemberBytes, mostMemberOverhead = 8, 256
	// A reply takes at most mostFraming more for each member than Redis does, which may store numbers in binary.
	mostFraming      = 64
	fieldsPerCommand = 10_000
)

var (
	errTooLarge     = fmt.Errorf("the collection is over the limit of %d bytes", collection.MaxSize)
	errFieldsExpire = errors.New("some of the hash's fields have expiries of their own, and regrid has one for each key")
	errReplaced     = errors.New("it changed its type while it was read; copy again")
)

// commands has, for each type, the one that gives its length, and the one that reads it whole.
var commands = map[op.Type]struct {
	length, whole string
	options       []any
}{
	op.String:    {"STRLEN", "GET", nil},
	op.Hash:      {"HLEN", "HGETALL", nil},
	op.PlainSet:  {"SCARD", "SMEMBERS", nil},
	op.SortedSet: {"ZCARD", "ZRANGE", []any{0, -1, "WITHSCORES"}},
	op.List:      {"LLEN", "LRANGE", []any{0, -1}},
}

// Key is a key as it was at one moment.
type Key struct {
	Name string
	// Unfit, unless nil, says why a cluster cannot hold it.
	Unfit error
	Type  op.Type
	// Value is a collection's dump.
	Value string
	// Expires is in Unix milliseconds, or zero for never.
	Expires int64

	gone bool
	// bytes bounds its reply, unless it is a compressed list, or unmeasured.
	bytes      int64
	unmeasured bool
	// length is in a string's bytes, or a collection's members.
	length int64
	// fields are a hash's.
	fields []any
}

func (k *Key) wanted() bool { return !k.gone && k.Unfit == nil }

// Read gives take the page's keys that still exist, a few at a time.
func (p Page) Read(ctx context.Context, take func([]Key) error) error {
	keys := make([]Key, len(p.Keys))
	for i, name := range p.Keys {
		if keys[i].Name = name; len(name) > op.MaxKey {
			keys[i].Unfit = fmt.Errorf("the key has %d bytes, over the limit of %d", len(name), op.MaxKey)
		}
	}
	if err := p.node.ask(keys, itsType, itsLength, itsSize); err != nil {
		return err
	}
	for i := range keys {
		p.node.info.spare(&keys[i])
	}
	for len(keys) > 0 {
		count, size := 0, int64(0)
		for ; count < len(keys) && size < groupBytes; count++ {
			size += keys[count].bytes
		}
		if err := p.readGroup(ctx, keys[:count], min(size, p.of.mostInFlight), take); err != nil {
			return err
		}
		keys = keys[count:]
	}
	return nil
}

func (p Page) readGroup(ctx context.Context, keys []Key, size int64, take func([]Key) error) error {
	if err := p.of.room.Acquire(ctx, size); err != nil {
		return err
	}
	defer p.of.room.Release(size)
	defer clear(keys)
	if err := p.node.ask(keys, itsState, itsFieldExpiries); err != nil {
		return err
	}
	return take(slices.DeleteFunc(keys, func(k Key) bool { return k.gone }))
}

// A question sends some commands about a key, and then takes their replies. Those may be errors.
type question struct {
	send func(k *Key, send func(name string, args ...any))
	take func(k *Key, replies []any) error
}

var (
	itsType          = question{(*Key).askType, (*Key).takeType}
	itsLength        = question{(*Key).askLength, (*Key).takeLength}
	itsSize          = question{(*Key).askSize, (*Key).takeSize}
	itsState         = question{(*Key).askState, (*Key).takeState}
	itsFieldExpiries = question{(*Key).askFieldExpiries, (*Key).takeFieldExpiries}
)

// ask makes one pipeline of each question, about the keys that are still fit to copy.
func (n *node) ask(keys []Key, questions ...question) error {
	conn := n.pool.Get()
	defer conn.Close()
	for _, q := range questions {
		sent, i := make([]int, len(keys)), 0
		send := func(name string, args ...any) {
			sent[i]++
			_ = conn.Send(name, args...) // A connection keeps its error.
		}
		for i = range keys {
			if keys[i].wanted() {
				q.send(&keys[i], send)
			}
		}
		all, err := conn.Do("")
		if err != nil {
			return n.failed(err)
		}
		replies, _ := all.([]any)
		for i, count := range sent {
			if count == 0 {
				continue
			}
			if err := q.take(&keys[i], replies[:count]); err != nil && strings.HasPrefix(err.Error(), "WRONGTYPE") {
				keys[i].Unfit = errReplaced
			} else if err != nil {
				return n.failed(fmt.Errorf("%.100q: %w", keys[i].Name, err))
			}
			replies = replies[count:]
		}
	}
	return n.checkSame(conn)
}

func (k *Key) askType(send func(string, ...any)) { send("TYPE", k.Name) }

func (k *Key) takeType(replies []any) error {
	name, err := redis.Bytes(replies[0], nil)
	if k.Type, k.gone = op.TypeNamed(name), string(name) == "none"; !k.Type.Valid() {
		k.Unfit = fmt.Errorf("regrid has no type %q", name)
	}
	return err
}

// askLength and askSize keep what is far too large from being read at all.
func (k *Key) askLength(send func(string, ...any)) { send(commands[k.Type].length, k.Name) }

func (k *Key) takeLength(replies []any) (err error) {
	switch k.length, err = redis.Int64(replies[0], nil); {
	case k.Type == op.String && k.length > op.MaxValue:
		k.Unfit = errLongValue(k.length)
	case k.Type == op.String:
		k.bytes = k.length
	case k.length*leastMemberBytes > collection.MaxSize:
		k.Unfit = errTooLarge
	}
	return err
}

// askSize has every member measured, since a sample is not drawn at random.
func (k *Key) askSize(send func(string, ...any)) {
	if k.Type != op.String {
		send("MEMORY", "USAGE", k.Name, "SAMPLES", 0)
	}
}

func (k *Key) takeSize(replies []any) error {
	size, measured := replies[0].(int64) // Not every user may ask for the memory.
	if size-k.length*mostMemberOverhead > 2*collection.MaxSize {
		k.Unfit = errTooLarge
	} else {
		k.bytes, k.unmeasured = size+k.length*mostFraming, !measured
	}
	k.gone = replies[0] == nil
	return nil
}

func errLongValue(length int64) error {
	return fmt.Errorf("the value has %d bytes, over the limit of %d", length, op.MaxValue)
}

// askState reads a key and its expiry in one transaction. That has no other key, which a cluster could refuse.
func (k *Key) askState(send func(string, ...any)) {
	send("MULTI")
	send("PTTL", k.Name)
	send("TIME")
	send(commands[k.Type].whole, append([]any{k.Name}, commands[k.Type].options...)...)
	send("EXEC")
}

func (k *Key) takeState(replies []any) error {
	results, _ := replies[len(replies)-1].([]any)
	for _, reply := range slices.Concat(replies, results) {
		if refusal, ok := reply.(error); ok && strings.HasPrefix(refusal.Error(), "OOM") {
			return fmt.Errorf("raise the source's maxmemory, since beyond that it refuses even a transaction that only reads: %w", refusal)
		} else if ok {
			return refusal
		}
	}
	if len(results) != 3 {
		return fmt.Errorf("unexpected reply %.100q", fmt.Sprint(replies))
	}
	const absent = -2
	left, err := redis.Int64(results[0], nil)
	now, err := unixMillis(results[1], err)
	if k.gone = left == absent; k.gone || err != nil {
		return err
	} else if left >= 0 {
		k.Expires = max(now+left, left) // The latest deadline can overflow.
	}
	return k.takeValue(results[2])
}

func (k *Key) takeValue(reply any) (err error) {
	if k.Type == op.String {
		if k.Value, err = redis.String(reply, nil); len(k.Value) > op.MaxValue {
			k.Unfit = errLongValue(int64(len(k.Value)))
		}
		return err
	}
	items, err := redis.ByteSlices(reply, nil)
	k.gone = len(items) == 0 // Valkey keeps a hash for a while after its last field has expired.
	for i := 0; i < len(items) && k.Type == op.Hash; i += 2 {
		k.fields = append(k.fields, items[i])
	}
	dump, unfit := collection.DumpOf(k.Type, items)
	k.Value, k.Unfit = string(dump), unfit
	return err
}

// askFieldExpiries keeps fields that would have vanished from staying for ever.
func (k *Key) askFieldExpiries(send func(string, ...any)) {
	for fields := range slices.Chunk(k.fields, fieldsPerCommand) {
		send("HPTTL", append([]any{k.Name, "FIELDS", len(fields)}, fields...)...)
	}
	if k.Type == op.Hash {
		send("EXISTS", k.Name)
	}
}

func (k *Key) takeFieldExpiries(replies []any) error {
	const permanent = -1 // A field that has expired since it was read gives -2.
	last := len(replies) - 1
	exists, err := redis.Bool(replies[last], nil)
	if k.gone = !exists; k.gone {
		return err
	}
	for _, reply := range replies[:last] {
		if left, err := redis.Int64s(reply, nil); err != nil && !isUnknown(err) {
			return err
		} else if slices.ContainsFunc(left, func(ms int64) bool { return ms != permanent }) {
			k.Unfit = errFieldsExpire
		}
	}
	return nil
}
