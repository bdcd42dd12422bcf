package client

// queue holds calls in order. A call can be withdrawn in constant time, which
// leaves nil in its place. The zero value is empty.
type queue struct {
	ring       []*call // its length is a power of two
	head, tail uint64  // the places in use; they only rise
}

func (q *queue) empty() bool { return q.head == q.tail }

func (q *queue) at(place uint64) **call { return &q.ring[place&uint64(len(q.ring)-1)] }

// push returns the call's place.
func (q *queue) push(c *call) uint64 {
	if q.tail-q.head == uint64(len(q.ring)) {
		q.grow()
	}
	*q.at(q.tail) = c
	q.tail++
	return q.tail - 1
}

func (q *queue) grow() {
	old := *q
	q.ring = make([]*call, max(4, 2*len(old.ring)))
	for place := q.head; place < q.tail; place++ {
		*q.at(place) = *old.at(place)
	}
}

// pop needs a queue that is not empty.
func (q *queue) pop() *call {
	c := q.withdraw(q.head)
	q.head++
	return c
}

// withdraw returns nil for a place that was withdrawn already.
func (q *queue) withdraw(place uint64) *call {
	c := *q.at(place)
	*q.at(place) = nil
	return c
}
