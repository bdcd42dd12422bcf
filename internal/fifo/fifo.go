// Package fifo has a queue that allocates only to grow.
package fifo

// Queue is a first-in, first-out ring. Its user must bound its length. The zero
// value is empty, and it is not safe for concurrent use.
type Queue[T any] struct {
	ring       []T // its length is a power of two
	head, tail Place
}

// Place names an item for as long as it is in its queue.
type Place uint64

// Len returns the number of items.
func (q *Queue[T]) Len() int { return int(q.tail - q.head) }

// At returns the item at a place. The pointer lasts until the next Push.
func (q *Queue[T]) At(p Place) *T { return &q.ring[p&Place(len(q.ring)-1)] }

// Nth is At for the item that has n older ones.
func (q *Queue[T]) Nth(n int) *T { return q.At(q.head + Place(n)) }

// Push adds an item, and returns its place.
func (q *Queue[T]) Push(item T) Place {
	if q.Len() == len(q.ring) {
		q.grow()
	}
	*q.At(q.tail) = item
	q.tail++
	return q.tail - 1
}

func (q *Queue[T]) grow() {
	old := *q
	q.ring = make([]T, max(2, 2*len(old.ring)))
	for p := q.head; p < q.tail; p++ {
		*q.At(p) = *old.At(p)
	}
}

// Pop removes the oldest item, of which there must be one.
func (q *Queue[T]) Pop() T {
	q.head++
	return q.Take(q.head - 1)
}

// Take returns the item at a place, and leaves the zero value there.
func (q *Queue[T]) Take(p Place) (item T) {
	item, *q.At(p) = *q.At(p), item
	return item
}
