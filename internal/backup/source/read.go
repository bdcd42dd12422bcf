package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
)

const (
	// A pipeline reads about groupBytes, and all together bytesInFlight, or one key of any size.
	groupBytes, bytesInFlight = 1 << 20, 64 << 20
	// A member counts at least leastMemberBytes toward collection.MaxSize. In Redis it takes at most
	// twice its bytes, and mostMemberOverhead.
	leastMemberBytes, mostMemberOverhead = 8, 256
	fieldsPerCommand                     = 10_000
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
	// bytes is about its size.
	bytes int64
	// fields are a hash's.
	fields []any
}

// Read gives take the page's keys that still exist, a few at a time.
func (p Page) Read(ctx context.Context, take func([]Key) error) error {
	keys := make([]Key, len(p.Keys))
	for i, name := range p.Keys {
		if keys[i].Name = name; len(name) > op.MaxKey {
			keys[i].Unfit = fmt.Errorf("the key has %d bytes, over the limit of %d", len(name), op.MaxKey)
		}
	}
	if err := p.node.ask(ctx, keys, askType, askSize); err != nil {
		return err
	}
	for len(keys) > 0 {
		count, size := 0, int64(0)
		for ; count < len(keys) && size < groupBytes; count++ {
			size += keys[count].bytes
		}
		if err := p.readGroup(ctx, keys[:count], min(size, bytesInFlight), take); err != nil {
			return err
		}
		keys = keys[count:]
	}
	return nil
}

func (p Page) readGroup(ctx context.Context, keys []Key, size int64, take func([]Key) error) error {
	if err := p.room.Acquire(ctx, size); err != nil {
		return err
	}
	defer p.room.Release(size)
	defer clear(keys)
	if err := p.node.ask(ctx, keys, askState, askFieldExpiries); err != nil {
		return err
	}
	return take(slices.DeleteFunc(keys, func(k Key) bool { return k.gone }))
}

// A question queues commands about a key, and returns what takes their replies.
type question func(queue func(words ...any) *redis.Cmd, k *Key) (takeReplies func() error)

// ask makes one pipeline of each question, about the keys that are still fit to copy.
func (n *node) ask(ctx context.Context, keys []Key, questions ...question) error {
	for _, q := range questions {
		pipe, answers := n.Pipeline(), make([]func() error, len(keys))
		queue := func(words ...any) *redis.Cmd { return pipe.Do(ctx, words...) }
		for i := range keys {
			if k := &keys[i]; !k.gone && k.Unfit == nil {
				answers[i] = q(queue, k)
			}
		}
		_, err := pipe.Exec(ctx)
		if _, isReply := errors.AsType[redis.Error](err); err != nil && !isReply {
			return n.failed(err)
		}
		for i, takeReplies := range answers {
			if takeReplies == nil {
				continue
			}
			if err := takeReplies(); redis.HasErrorPrefix(err, "WRONGTYPE") {
				keys[i].Unfit = errReplaced
			} else if err != nil {
				return n.failed(fmt.Errorf("%.100q: %w", keys[i].Name, err))
			}
		}
	}
	return nil
}

func askType(queue func(...any) *redis.Cmd, k *Key) func() error {
	reply := queue("TYPE", k.Name)
	return func() error {
		name, err := reply.Text()
		if k.Type, k.gone = op.TypeNamed([]byte(name)), name == "none"; !k.Type.Valid() {
			k.Unfit = fmt.Errorf("regrid has no type %q", name)
		}
		return err
	}
}

// askSize keeps what is far too large from being read at all. A collection's memory is only an estimate, which not every user may ask for.
func askSize(queue func(...any) *redis.Cmd, k *Key) func() error {
	reply := queue(commands[k.Type].length, k.Name)
	memory := reply
	if k.Type != op.String {
		memory = queue("MEMORY", "USAGE", k.Name, "SAMPLES", 10_000)
	}
	return func() error {
		length, err := reply.Int64()
		switch size, _ := memory.Int64(); {
		case k.Type == op.String && length > op.MaxValue:
			k.Unfit = fmt.Errorf("the value has %d bytes, over the limit of %d", length, op.MaxValue)
		case length*leastMemberBytes > collection.MaxSize || size-length*mostMemberOverhead > 2*collection.MaxSize:
			k.Unfit = errTooLarge
		default:
			k.bytes = max(size, length)
		}
		return err
	}
}

// askState reads a key and its expiry in one transaction. That has no other key, which a cluster could refuse.
func askState(queue func(...any) *redis.Cmd, k *Key) func() error {
	read := commands[k.Type]
	steps := []*redis.Cmd{queue("MULTI"), queue("PTTL", k.Name), queue("TIME"), queue(append([]any{read.whole, k.Name}, read.options...)...)}
	whole := queue("EXEC")
	return func() error {
		for _, step := range steps {
			if step.Err() != nil {
				return step.Err()
			}
		}
		replies, err := whole.Slice()
		for _, reply := range replies {
			if refusal, ok := reply.(error); ok {
				err = refusal
			}
		}
		if err == nil && (len(replies) != 3 || !k.setExpiry(replies[0], replies[1]) || !k.gone && !k.setValue(replies[2])) {
			err = fmt.Errorf("unexpected reply %.100q", fmt.Sprint(replies))
		}
		return err
	}
}

// setExpiry takes the replies to PTTL and TIME, and reports whether they are such.
func (k *Key) setExpiry(ttl, time any) bool {
	const absent = -2
	left, ok := ttl.(int64)
	now, _ := time.([]any)
	if k.gone = left == absent; !ok || left < 0 || len(now) != 2 {
		return left < 0
	}
	seconds, err := strconv.ParseInt(fmt.Sprint(now[0]), 10, 64)
	micros, _ := strconv.ParseInt(fmt.Sprint(now[1]), 10, 64)
	k.Expires = max(seconds*1000+micros/1000+left, left) // The latest deadline can overflow.
	return err == nil
}

// setValue is as setExpiry, for the reply that has the whole value.
func (k *Key) setValue(reply any) (ok bool) {
	if k.Type == op.String {
		k.Value, ok = reply.(string)
		if len(k.Value) > op.MaxValue {
			k.Unfit = fmt.Errorf("the value has grown over the limit of %d bytes", op.MaxValue)
		}
		return ok
	}
	words, ok := reply.([]any)
	items := make([][]byte, len(words))
	for i, word := range words {
		text, isText := word.(string)
		if items[i], ok = []byte(text), ok && isText; k.Type == op.Hash && i%2 == 0 {
			k.fields = append(k.fields, word)
		}
	}
	dump, unfit := collection.DumpOf(k.Type, items)
	k.Value, k.Unfit = string(dump), unfit
	return ok
}

// askFieldExpiries keeps fields that would have vanished from staying for ever.
func askFieldExpiries(queue func(...any) *redis.Cmd, k *Key) func() error {
	var replies []*redis.Cmd
	for fields := range slices.Chunk(k.fields, fieldsPerCommand) {
		replies = append(replies, queue(append([]any{"HPTTL", k.Name, "FIELDS", len(fields)}, fields...)...))
	}
	return func() error {
		for _, reply := range replies {
			if left, err := reply.Int64Slice(); err != nil && !isUnknown(err) {
				return err
			} else if slices.ContainsFunc(left, func(ms int64) bool { return ms >= 0 }) {
				k.Unfit = errFieldsExpire
			}
		}
		return nil
	}
}
