package transaction

import (
	"bytes"
	"cmp"
	"unsafe"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
)

// guard is what WATCH leaves for the next EXEC. Some clients never look at the
// reply to WATCH, so one that fails must fail the EXEC too.
type guard struct {
	keys []command.Guard
	// bytes is the memory that they take.
	bytes int
	// stamped counts those whose stamps have been read, and set says that all have.
	stamped int
	set     bool
}

var stampCommand = command.Lookup([]byte("reg.stamp"))

func parseStamp(keys [][]byte) (command.Parsed, error) {
	return stampCommand.Parse(append([][]byte{nil}, keys...), nil, nil)
}

// Unwatched returns the keys that a WATCH of these would add, or an error if all cannot be watched together.
// It returns none once a WATCH has failed, since the EXEC will fail anyway.
func (s *State) Unwatched(keys [][]byte) ([][]byte, error) {
	var all [][]byte
	failed := s.guard != nil && !s.guard.set
	if s.guard != nil && !failed {
		for _, earlier := range s.guard.keys {
			all = append(all, earlier.Key)
		}
	}
	watched := len(all)
	all = command.Distinct(append(all, keys...)) // A key's first WATCH decides.
	if _, err := parseStamp(all); err != nil || failed {
		return nil, err
	}
	return all[watched:], nil
}

// Watch adds keys that Unwatched has returned, and returns the read of their stamps. The guard has failed until TakeStamps gets those.
func (s *State) Watch(keys [][]byte) command.Parsed {
	g := cmp.Or(s.guard, &guard{set: true})
	assert(g.set, "one read of stamps is under way at a time")
	for _, key := range keys {
		g.keys = append(g.keys, command.Guard{Key: bytes.Clone(key)})
		g.bytes += len(key) + 2*int(unsafe.Sizeof(command.Guard{}))
	}
	g.set = false
	s.guard = g
	read, _ := parseStamp(keys) // Unwatched has parsed them, with the others.
	return read
}

// TakeStamps takes the reply to that read.
func (s *State) TakeStamps(stamps op.Reply) {
	if stamps.Kind == op.Int {
		stamps.Items = []op.Reply{stamps}
	}
	if g := s.guard; g != nil && g.stamped+len(stamps.Items) == len(g.keys) {
		for i, stamp := range stamps.Items {
			g.keys[g.stamped+i].Stamp = uint64(stamp.Int)
		}
		g.stamped, g.set = len(g.keys), true
	}
}

// RefuseWatch notes a WATCH that was refused, so that the next EXEC fails.
func (s *State) RefuseWatch() {
	s.guard = new(guard)
	s.Doom()
}

// Unwatch serves UNWATCH, which has no effect within a transaction.
func (s *State) Unwatch() {
	if !s.IsOpen() {
		s.guard = nil
	}
}

// Watches reports whether a WATCH has come, and its EXEC has not.
func (s *State) Watches() bool { return s.guard != nil }
