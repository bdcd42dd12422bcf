package backup

import (
	"fmt"
	"strings"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
)

// Scope is the keys that an import is confined to. The zero value has all.
type Scope struct {
	Prefix string
	// Slots stands for all if it is empty.
	Slots slotset.Set
}

func (s *Scope) has(key string) bool {
	return strings.HasPrefix(key, s.Prefix) && (s.Slots.IsZero() || s.Slots.Has(keyslot.Of([]byte(key))))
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

// checkPrefixes refuses a file with a key that its header's prefix would leave out in silence, and a narrower prefix that selects nothing.
func (c *checker) checkPrefixes() error {
	own := c.contents.Prefix
	for _, key := range []string{c.leastKey, c.greatestKey} {
		if c.contents.Registers > 0 && !strings.HasPrefix(key, own) {
			return atLine(c.header, fmt.Errorf(`the key %.100q lacks the export's "prefix" %.100q; if keys were renamed, change that too`, key, own))
		}
	}
	if c.contents.Selected == 0 && !strings.HasPrefix(own, c.scope.Prefix) {
		return fmt.Errorf("--prefix %.100q selects none of the file's %d registers; it is plain text, and no pattern", c.scope.Prefix, c.contents.Registers)
	}
	return nil
}
