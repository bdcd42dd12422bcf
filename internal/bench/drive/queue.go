//go:build linux

package drive

// queue is a first-in, first-out ring that grows. The zero value is empty.
type queue[T any] struct {
	items      []T
	head, size int
}

// at returns the i-th oldest item.
func (q *queue[T]) at(i int) *T { return &q.items[(q.head+i)&(len(q.items)-1)] }

func (q *queue[T]) push(item T) {
	if q.size == len(q.items) {
		grown := make([]T, max(2*q.size, 2))
		n := copy(grown, q.items[q.head:])
		copy(grown[n:], q.items[:q.head])
		q.items, q.head = grown, 0
	}
	*q.at(q.size) = item
	q.size++
}

func (q *queue[T]) pop() T {
	var zero T
	first := q.at(0)
	item := *first
	*first = zero
	q.head = (q.head + 1) & (len(q.items) - 1)
	q.size--
	return item
}
