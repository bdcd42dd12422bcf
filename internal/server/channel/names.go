// Package channel carries what PUBLISH sends to those who subscribe. See journal/channels.md.
//
// A channel is a register that numbers its messages, and keeps the last few seconds of them. It exists only while some node
// listens to it, so a message that nobody could hear is not stored. A reader knows the number of its last message, and from that
// alone whether it has missed any: the numbers of a channel that is made anew start above all earlier ones.
//
// The package has no clocks, locks or sockets, so the simulator runs it too.
package channel

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// The limits of Prefixes.
const (
	MaxPrefixes    = 64
	MaxPrefixBytes = 256
)

// ErrNotConfigured refuses a message to any other name.
var ErrNotConfigured = errors.New(`ERR this name is a key, and no channel: "regrid configure --channels PREFIX" makes the names under PREFIX channels`)

// Prefixes says which names are channels.
type Prefixes []string

// Cover reports whether a name is that of a channel.
func (all Prefixes) Cover(name []byte) bool {
	return slices.ContainsFunc(all, func(p string) bool { return len(name) >= len(p) && string(name[:len(p)]) == p })
}

// Validate refuses a list that the cluster map cannot hold.
func (all Prefixes) Validate() error {
	if len(all) > MaxPrefixes {
		return fmt.Errorf("channels may have at most %d prefixes", MaxPrefixes)
	}
	for _, p := range all {
		if p == "" || len(p) > MaxPrefixBytes || !utf8.ValidString(p) {
			return fmt.Errorf("a prefix of channels is 1 to %d bytes of UTF-8, which %.40q is not", MaxPrefixBytes, p)
		}
	}
	return nil
}

// Change is what an operator asks for. To repeat it changes nothing.
type Change struct {
	Add    Prefixes `json:"add,omitempty"`
	Remove Prefixes `json:"remove,omitempty"`
}

// After returns a new list, in order.
func (all Prefixes) After(c Change) (next Prefixes) {
	for _, p := range slices.Concat(all, c.Add) {
		if !slices.Contains(c.Remove, p) {
			next = append(next, p)
		}
	}
	slices.Sort(next)
	return slices.Compact(next)
}
