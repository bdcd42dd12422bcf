//go:build linux

package drive

import (
	"iter"
	"time"
)

// wheel holds things until their times, to the next tick. Under overload they are hundreds
// of thousands, and a heap of them took most of a worker's time.
type wheel[T any] struct {
	// ticks go round in more than the longest pause or timer.
	ticks [2048][]T
	// next is the number of the first tick that has not come.
	next int64
	// last has the things of the one before, and left those of them that have yet to be listed.
	last, left []T
}

func (w *wheel[T]) at(number int64) *[]T { return &w.ticks[number%int64(len(w.ticks))] }

// add takes a time on a clock that began with the wheel. One that is beyond a whole turn comes early.
func (w *wheel[T]) add(at time.Duration, item T) {
	list := w.at(min(max(int64((at+tick-1)/tick), w.next), w.next+int64(len(w.ticks))-2))
	*list = append(*list, item)
}

// due removes and lists the things whose times have come, up to lookAhead at a time. The caller may add others meanwhile, and may leave some for later.
func (w *wheel[T]) due(now time.Duration) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for {
			if batch := w.left[:min(len(w.left), lookAhead)]; len(batch) > 0 {
				if w.left = w.left[len(batch):]; !yield(batch) {
					return
				}
			} else if list := w.at(w.next); w.next <= int64(now/tick) {
				w.next++
				w.last, *list = *list, w.last[:0]
				w.left = w.last
			} else {
				return
			}
		}
	}
}
