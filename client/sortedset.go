package client

import (
	"context"
	"iter"
	"strconv"

	"github.com/regrid/regrid/internal/resp"
)

// SortedSet is a register of distinct members, in the order of their scores and then of their bytes. Each of
// its calls is atomic, and a write takes effect at most once. A range includes both of its ends, which may be infinite.
type SortedSet struct{ collection }

// Scored is a member of a SortedSet.
type Scored struct {
	Member string
	Score  float64
}

// SortedSet returns the sorted set at key. With WithID, make it anew for each write.
func (c *Client) SortedSet(key string, options ...Option) SortedSet {
	return SortedSet{collection{c, key, options}}
}

// Score reads a member's score.
func (s SortedSet) Score(ctx context.Context, member string) (score float64, found bool, _ error) {
	return optional(ctx, s.client, s.read("ZSCORE").word(member), decodeScore)
}

// Rank returns the number of members before one.
func (s SortedSet) Rank(ctx context.Context, member string) (rank int, found bool, _ error) {
	return optional(ctx, s.client, s.read("ZRANK").word(member), decodeInt)
}

// Len returns the number of members.
func (s SortedSet) Len(ctx context.Context) (int, error) {
	return do(ctx, s.client, s.read("ZCARD"), decodeInt)
}

// Count returns the number of members in a range of scores.
func (s SortedSet) Count(ctx context.Context, low, high float64) (int, error) {
	return do(ctx, s.client, s.read("ZCOUNT").score(low).score(high), decodeInt)
}

// Range reads a range of ranks. A negative one counts from the end, where -1 is the last.
func (s SortedSet) Range(ctx context.Context, first, last int) ([]Scored, error) {
	return do(ctx, s.client, s.read("ZRANGE").number(int64(first)).number(int64(last)).word("WITHSCORES"), decodeScored)
}

// RangeByScore reads the first members in a range of scores, up to limit. A negative limit is none.
func (s SortedSet) RangeByScore(ctx context.Context, low, high float64, limit int) ([]Scored, error) {
	call := s.read("ZRANGEBYSCORE").score(low).score(high).word("WITHSCORES")
	return do(ctx, s.client, call.word("LIMIT").number(0).number(int64(limit)), decodeScored)
}

// Scan yields each member that is there throughout, at least once and in no order, reading a page at a time.
func (s SortedSet) Scan(ctx context.Context) iter.Seq2[Scored, error] {
	return scan(ctx, s.collection, "ZSCAN", decodeScored)
}

// Add gives one or more members their scores, and returns how many of them are new.
func (s SortedSet) Add(ctx context.Context, members ...Scored) (int, error) {
	call := s.write("ZADD")
	for _, m := range members {
		call.score(m.Score).word(m.Member)
	}
	return do(ctx, s.client, call, decodeInt)
}

// AddToScore adds to a member's score. An absent one counts as 0.
func (s SortedSet) AddToScore(ctx context.Context, member string, delta float64) (sum float64, _ error) {
	return do(ctx, s.client, s.write("ZINCRBY").score(delta).word(member), decodeScore)
}

// Remove removes one or more members, and returns how many were there.
func (s SortedSet) Remove(ctx context.Context, members ...string) (int, error) {
	return do(ctx, s.client, s.write("ZREM").all(members), decodeInt)
}

// RemoveByScore removes the members in a range of scores, and returns their number.
func (s SortedSet) RemoveByScore(ctx context.Context, low, high float64) (int, error) {
	return do(ctx, s.client, s.write("ZREMRANGEBYSCORE").score(low).score(high), decodeInt)
}

// PopMin removes and returns up to count members, the lowest first.
func (s SortedSet) PopMin(ctx context.Context, count int) ([]Scored, error) {
	return do(ctx, s.client, s.write("ZPOPMIN").number(int64(count)), decodeScored)
}

// PopMax removes and returns up to count members, the highest first.
func (s SortedSet) PopMax(ctx context.Context, count int) ([]Scored, error) {
	return do(ctx, s.client, s.write("ZPOPMAX").number(int64(count)), decodeScored)
}

func (c *call) score(score float64) *call { return c.word(strconv.FormatFloat(score, 'g', -1, 64)) }

func decodeScored(v resp.Value) ([]Scored, bool) {
	return decodeGroups(v, 2, func(pair []resp.Value) (Scored, bool) {
		score, ok := decodeScore(pair[1])
		return Scored{string(pair[0].Bytes), score}, ok
	})
}
