package load

import (
	"slices"
	"time"
)

// lateStep is the precision of late commands' times. It bounds what is kept of them.
const lateStep = 50 * time.Millisecond

type stretch struct{ from, to time.Duration }

// lateness is when commands were late, and when the machine could not be to blame. Tally.mu guards it.
type lateness struct {
	late      map[stretch]int64
	unstarved []stretch
}

func (t *Tally) noteLate(from, to time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.late[stretch{from.Truncate(lateStep), to.Truncate(lateStep) + lateStep}]++
}

// NoteUnstarved says that neither the load nor a node was short of CPU between two times. They must not go back.
func (t *Tally) NoteUnstarved(from, to time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if last := len(t.unstarved) - 1; last >= 0 && t.unstarved[last].to == from {
		t.unstarved[last].to = to
	} else {
		t.unstarved = append(t.unstarved, stretch{from, to})
	}
}

// LateUnstarved counts the late commands whose whole wait lay within such times.
func (t *Tally) LateUnstarved() (count int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for wait, commands := range t.late {
		if slices.ContainsFunc(t.unstarved, func(s stretch) bool { return s.from <= wait.from && wait.to <= s.to }) {
			count += commands
		}
	}
	return count
}
