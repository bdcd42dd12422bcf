//go:build !linux

package memory

// Joiner does nothing, since only Linux lets a process ask for its pages to be joined.
type Joiner struct{}

// Join returns at once.
func (*Joiner) Join(func(work func()) bool) {}
