package backup

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
)

// Scope is the keys that an import is confined to. The zero value has all.
type Scope struct {
	Prefix string
	// Slots stands for all if it is empty.
	Slots slotset.Set
}

func (s *Scope) has(key string) bool {
	return lines.Under([]byte(key), []byte(s.Prefix)) && (s.Slots.IsZero() || s.Slots.Has(keyslot.Of([]byte(key))))
}

// slots returns those that can have its keys.
func (s *Scope) slots() (slots []int) {
	for slot, end := keyslot.Under([]byte(s.Prefix)); slot < end; slot++ {
		if s.Slots.IsZero() || s.Slots.Has(uint16(slot)) {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (l *line) hasPrefix() bool { return l.Prefix != nil || l.PrefixBase64 != nil }

func (l *line) prefix() (string, error) {
	if !l.hasPrefix() {
		return "", nil
	}
	return either("prefix", l.Prefix, l.PrefixBase64, client.MaxKey)
}

// extremes has the least and the greatest of a file's other keys, and of its lines by their leases. A prefix that has those has all.
type extremes [2][]string

func (e *extremes) add(key string) {
	pair, order := &e[0], strings.Compare
	if _, isLine := lines.LeaseOf([]byte(key)); isLine {
		pair, order = &e[1], byLease
	}
	switch {
	case *pair == nil:
		*pair = []string{key, key}
	case order(key, (*pair)[0]) < 0:
		(*pair)[0] = key
	case order(key, (*pair)[1]) > 0:
		(*pair)[1] = key
	}
}

func byLease(a, b string) int {
	first, _ := lines.LeaseOf([]byte(a))
	second, _ := lines.LeaseOf([]byte(b))
	return bytes.Compare(first, second)
}

// checkPrefixes refuses a file with a key that its header's prefix would leave out in silence, and a narrower prefix that selects nothing.
func (c *checker) checkPrefixes() error {
	own := c.contents.Prefix
	for _, key := range slices.Concat(c.extremes[:]...) {
		if !lines.Under([]byte(key), []byte(own)) {
			return atLine(c.header, fmt.Errorf(`the key %.100q lacks the export's "prefix" %.100q; if keys were renamed, change that too`, key, own))
		}
	}
	if c.contents.Selected == 0 && !strings.HasPrefix(own, c.scope.Prefix) {
		return fmt.Errorf("--prefix %.100q selects none of the file's %d registers; it is plain text, and no pattern", c.scope.Prefix, c.contents.Registers)
	}
	return nil
}
