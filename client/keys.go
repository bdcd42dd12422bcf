package client

import (
	"context"
	"maps"
	"slices"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

// GetMany reads the values of the keys, with nil for each that is absent or holds a collection. If they
// share a slot, as those with one hash tag do, it reads them at one moment. Otherwise it reads each by itself.
func (c *Client) GetMany(ctx context.Context, keys ...string) ([][]byte, error) {
	return do(ctx, c, onKeys(plain, "MGET", keys), func(v resp.Value) ([][]byte, bool) {
		values, ok := decodeGroups(v, 1, func(one []resp.Value) ([]byte, bool) { return decodeData(one[0]) })
		return values, ok && len(values) == len(keys)
	})
}

// SetMany replaces the values of keys that share a slot, atomically, and clears their expiries.
// It takes WithID. The id belongs to the key that sorts first.
func (c *Client) SetMany(ctx context.Context, values map[string][]byte, options ...Option) error {
	_, err := do(ctx, c, withValues("MSET", values).withIDOnly(options), decodeAny)
	return err
}

// SetManyIfAbsent is SetMany, but sets none and reports false if any of the keys exists.
func (c *Client) SetManyIfAbsent(ctx context.Context, values map[string][]byte, options ...Option) (bool, error) {
	return do(ctx, c, withValues("MSETNX", values).withIDOnly(options), decodeBool)
}

// DeleteMany removes the keys, and returns how many there were. It takes WithID. If they share a slot, it is
// atomic. Otherwise it deletes each by itself, and after ErrUnknown the id can be resolved for each.
func (c *Client) DeleteMany(ctx context.Context, keys []string, options ...Option) (int, error) {
	call := onKeys(once, "DEL", keys)
	call.keywise = slices.ContainsFunc(keys, call.liesElsewhere)
	return do(ctx, c, call.withIDOnly(options), decodeInt)
}

// Rename moves a value or a collection, with its expiry, to another key of its slot, and replaces what that held.
// An absent key is an error. It takes WithID.
func (c *Client) Rename(ctx context.Context, from, to string, options ...Option) error {
	_, err := do(ctx, c, command(once, "RENAME", from).word(to).withIDOnly(options), decodeAny)
	return err
}

// Copy is Rename, but keeps the first key, and reports false if that is absent.
func (c *Client) Copy(ctx context.Context, from, to string, options ...Option) (bool, error) {
	call := onKeys(once, "COPY", []string{from, to}).word("REPLACE")
	call.written = 1
	return do(ctx, c, call.withIDOnly(options), decodeBool)
}

// onKeys starts a command all of whose arguments are keys.
func onKeys(f form, name string, keys []string) *call { return forKeys(f, keys).word(name).all(keys) }

// forKeys starts a call that belongs to the first of its keys.
func forKeys(f form, keys []string) *call {
	if len(keys) == 0 {
		call := newCall(f, "")
		call.keyless = true
		return call
	}
	call := newCall(f, keys[0])
	call.others = append(call.others, keys[1:]...)
	return call
}

func withValues(name string, values map[string][]byte) *call {
	keys := slices.Sorted(maps.Keys(values))
	call := forKeys(once, keys).word(name)
	for _, key := range keys {
		call.word(key).data(values[key])
	}
	return call
}

func (c *call) liesElsewhere(word string) bool {
	return len(word) > MaxKey || keyslot.Of([]byte(word)) != c.slot
}
