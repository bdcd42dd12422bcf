package client

import (
	"context"
	"iter"
	"slices"
	"strconv"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

// collection is what Hash, MemberSet, SortedSet and List share. Each is one register, and an empty one is absent.
type collection struct {
	client  *Client
	key     string
	options []Option
}

func (c collection) read(name string) *call  { return command(plain, name, c.key) }
func (c collection) write(name string) *call { return command(once, name, c.key).withIDOnly(c.options) }

// Expire makes the whole collection end after a time, and reports whether it exists. Writes keep the expiry.
func (c collection) Expire(ctx context.Context, ttl time.Duration) (bool, error) {
	return do(ctx, c.client, c.write("PEXPIRE").number(millis(ttl)), decodeBool)
}

// optional runs a call whose reply may be nil.
func optional[T any](ctx context.Context, c *Client, call *call, decode func(resp.Value) (T, bool)) (value T, found bool, err error) {
	value, err = do(ctx, c, call, func(v resp.Value) (absent T, _ bool) {
		if found = v.Kind != resp.Null; !found {
			return absent, true
		}
		return decode(v)
	})
	return value, found && err == nil, err
}

// scan yields the items of one page after another, and ends with the first error.
func scan[T any](ctx context.Context, c collection, name string, decode func(resp.Value) ([]T, bool)) iter.Seq2[T, error] {
	const pageSize = 1000
	return func(yield func(T, error) bool) {
		for cursor, more := "0", true; more; more = cursor != "0" {
			page, err := do(ctx, c.client, c.read(name).word(cursor).word("COUNT").number(pageSize), func(v resp.Value) ([]T, bool) {
				if !shaped(v, 2, 0) {
					return nil, false
				}
				cursor = string(v.Elems[0].Bytes)
				return decode(v.Elems[1])
			})
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range page {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}

func decodeInt64(v resp.Value) (int64, bool)   { return v.Int, v.Kind == resp.Integer }
func decodeInt(v resp.Value) (int, bool)       { return int(v.Int), v.Kind == resp.Integer }
func decodeBool(v resp.Value) (bool, bool)     { return v.Int != 0, v.Kind == resp.Integer }
func decodeString(v resp.Value) (string, bool) { return string(v.Bytes), v.Kind == resp.Bulk }

func decodeScore(v resp.Value) (float64, bool) {
	score, err := strconv.ParseFloat(string(v.Bytes), 64)
	return score, err == nil
}

func decodeStrings(v resp.Value) ([]string, bool) {
	return decodeGroups(v, 1, func(group []resp.Value) (string, bool) { return decodeString(group[0]) })
}

// decodeGroups makes an item of each so many elements of an array.
func decodeGroups[T any](v resp.Value, width int, decode func([]resp.Value) (T, bool)) ([]T, bool) {
	if v.Kind != resp.Array || len(v.Elems)%width != 0 {
		return nil, false
	}
	items := make([]T, 0, len(v.Elems)/width)
	for group := range slices.Chunk(v.Elems, width) {
		item, ok := decode(group)
		if !ok {
			return nil, false
		}
		items = append(items, item)
	}
	return items, true
}
