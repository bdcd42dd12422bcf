package client

import (
	"context"
	"iter"
)

// MemberSet is a register of distinct members, which Redis calls a set. Each of its calls is atomic, and a write takes effect at most once.
type MemberSet struct{ collection }

// MemberSet returns the set at key. With WithID, make it anew for each write.
func (c *Client) MemberSet(key string, options ...Option) MemberSet {
	return MemberSet{collection{c, key, options}}
}

// Contains reports whether a member is there.
func (s MemberSet) Contains(ctx context.Context, member string) (bool, error) {
	return do(ctx, s.client, s.read("SISMEMBER").word(member), decodeBool)
}

// All reads all members at one moment.
func (s MemberSet) All(ctx context.Context) ([]string, error) {
	return do(ctx, s.client, s.read("SMEMBERS"), decodeStrings)
}

// Scan yields each member that is there throughout, at least once, reading a page at a time.
func (s MemberSet) Scan(ctx context.Context) iter.Seq2[string, error] {
	return scan(ctx, s.collection, "SSCAN", decodeStrings)
}

// Len returns the number of members.
func (s MemberSet) Len(ctx context.Context) (int, error) {
	return do(ctx, s.client, s.read("SCARD"), decodeInt)
}

// Add adds one or more members, and returns how many of them are new.
func (s MemberSet) Add(ctx context.Context, members ...string) (int, error) {
	return do(ctx, s.client, s.write("SADD").all(members), decodeInt)
}

// Remove removes one or more members, and returns how many were there.
func (s MemberSet) Remove(ctx context.Context, members ...string) (int, error) {
	return do(ctx, s.client, s.write("SREM").all(members), decodeInt)
}

// Pop removes and returns up to count members, drawn at random.
func (s MemberSet) Pop(ctx context.Context, count int) ([]string, error) {
	return do(ctx, s.client, s.write("SPOP").number(int64(count)), decodeStrings)
}

// MoveTo takes a member to the set at another key of the same slot, and reports whether it was there.
func (s MemberSet) MoveTo(ctx context.Context, key, member string) (bool, error) {
	return do(ctx, s.client, s.write("SMOVE").word(key).word(member), decodeBool)
}
