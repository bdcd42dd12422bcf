package sim

import (
	"errors"
	"slices"
	"time"
)

// A key may be refused as overdue only if its age is in question, and that takes a member which is away, or was within the key's term.

const (
	// slowFrame is the delay from which a frame's sender counts as away.
	slowFrame = 100 * time.Millisecond
	// afterAbsence is the longest term, and a second in which to learn of a member's return.
	afterAbsence = longestTerm + time.Second
)

var errOverdueBesideAll = errors.New("a key is refused as overdue, though no member has been away")

// noteAbsence says that some node is out of touch until then.
func (w *world) noteAbsence(until time.Duration) { w.absentUntil = max(w.absentUntil, until) }

// anyAbsence reports whether some node has been out of touch since a request was sent, or shortly before.
func (w *world) anyAbsence(sent time.Duration) bool {
	since := sent - afterAbsence
	away := func(m *machine) bool {
		return m.process == nil || m.process.paused || m.process.resumed > max(since, 0)
	}
	return w.absentUntil > since || len(w.net.cuts) > 0 || w.profile.scenes > 0 || slices.ContainsFunc(w.machines, away) // Scenes freeze clocks.
}
