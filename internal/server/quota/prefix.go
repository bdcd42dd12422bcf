// Package quota counts what the keys with certain prefixes take of one node's memory, and says
// which of those prefixes are at their limits. It does no I/O. See journal/quotas.md.
package quota

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	// MaxPrefixes bounds a list, and with it the metrics and each node's report.
	MaxPrefixes    = 256
	maxPrefixBytes = 128
	// A limit below leastLimit is more likely a slip of the unit.
	leastLimit, largestLimit = 64 << 10, 1 << 40
)

// Prefix is the start of some keys.
type Prefix struct {
	Text string `json:"prefix"`
	// Limit is how many bytes they may take on each node. Zero is none.
	Limit int64 `json:"limitBytes,omitempty"`
}

// ReachedBy reports whether so many bytes leave no room to grow.
func (p Prefix) ReachedBy(bytes int64) bool { return p.Limit != 0 && bytes >= p.Limit }

// Validate refuses a list that Parse would not give.
func Validate(list []Prefix) error {
	for i, p := range list {
		if err := p.mayFollow(list[:i]); err != nil {
			return err
		}
	}
	return nil
}

func (p Prefix) mayFollow(earlier []Prefix) error {
	switch {
	case len(earlier) >= MaxPrefixes:
		return fmt.Errorf("there may be at most %d prefixes", MaxPrefixes)
	case p.Text == "" || len(p.Text) > maxPrefixBytes || !utf8.ValidString(p.Text):
		return fmt.Errorf("a prefix is 1 to %d bytes of UTF-8", maxPrefixBytes)
	case p.Limit != 0 && (p.Limit < leastLimit || p.Limit > largestLimit):
		return errLimit
	case slices.ContainsFunc(earlier, func(other Prefix) bool { return other.Text == p.Text }):
		return fmt.Errorf("the prefix %q is listed twice", p.Text)
	}
	return nil
}

var errLimit = errors.New(`a limit is from 64KiB to 1TiB, or "none"`)

// Promised adds up the limits, but for those within another.
func Promised(list []Prefix) (bytes int64) {
	for _, p := range list {
		if !slices.ContainsFunc(list, func(outer Prefix) bool {
			return outer != p && outer.Limit != 0 && strings.HasPrefix(p.Text, outer.Text)
		}) {
			bytes += p.Limit
		}
	}
	return bytes
}
