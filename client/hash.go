package client

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/regrid/regrid/internal/resp"
)

// Hash is a register of fields with values. Each of its calls is atomic, and a write takes effect at most once.
type Hash struct{ collection }

// Field is one of a Hash.
type Field struct{ Name, Value string }

// Hash returns the hash at key. With WithID, make it anew for each write.
func (c *Client) Hash(key string, options ...Option) Hash { return Hash{collection{c, key, options}} }

// Get reads a field.
func (h Hash) Get(ctx context.Context, field string) (value string, found bool, _ error) {
	return optional(ctx, h.client, h.read("HGET").word(field), decodeString)
}

// All reads all fields at one moment.
func (h Hash) All(ctx context.Context) (map[string]string, error) {
	fields, err := do(ctx, h.client, h.read("HGETALL"), decodeFields)
	all := make(map[string]string, len(fields))
	for _, f := range fields {
		all[f.Name] = f.Value
	}
	return all, err
}

// Scan yields each field that is there throughout, at least once, reading a page at a time.
func (h Hash) Scan(ctx context.Context) iter.Seq2[Field, error] {
	return scan(ctx, h.collection, "HSCAN", decodeFields)
}

// Len returns the number of fields.
func (h Hash) Len(ctx context.Context) (int, error) {
	return do(ctx, h.client, h.read("HLEN"), decodeInt)
}

// Set gives one or more fields their values, and returns how many of them are new.
func (h Hash) Set(ctx context.Context, values map[string]string) (added int, _ error) {
	call := h.write("HSET")
	for _, field := range slices.Sorted(maps.Keys(values)) { // A repeat under one id must be the same command.
		call.word(field).word(values[field])
	}
	return do(ctx, h.client, call, decodeInt)
}

// SetIfAbsent gives a field a value unless it has one, and reports whether it did.
func (h Hash) SetIfAbsent(ctx context.Context, field, value string) (bool, error) {
	return do(ctx, h.client, h.write("HSETNX").word(field).word(value), decodeBool)
}

// Add adds to a field that holds a decimal number, or is absent and counts as 0.
func (h Hash) Add(ctx context.Context, field string, delta int64) (sum int64, _ error) {
	return do(ctx, h.client, h.write("HINCRBY").word(field).number(delta), decodeInt64)
}

// Remove removes one or more fields, and returns how many were there.
func (h Hash) Remove(ctx context.Context, fields ...string) (int, error) {
	return do(ctx, h.client, h.write("HDEL").all(fields), decodeInt)
}

func decodeFields(v resp.Value) ([]Field, bool) {
	return decodeGroups(v, 2, func(pair []resp.Value) (Field, bool) {
		return Field{string(pair[0].Bytes), string(pair[1].Bytes)}, pair[1].Kind == resp.Bulk
	})
}
