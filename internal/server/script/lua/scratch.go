package lua

import "unsafe"

// scratch is memory for a run's first tables and strings. Nothing outlasts a run, so the
// next one uses it again, and a short script allocates next to nothing.
type scratch struct {
	tables room[Table]
	values room[Value]
	nodes  room[node]
	bytes  room[byte]
}

// room hands out zeroed slices of one array. Outside a run it has none left.
type room[T any] struct{ all, left []T }

func (r *room[T]) renew(size int) {
	if r.all == nil {
		r.all = make([]T, size)
	}
	r.left = r.all
}

func (r *room[T]) take(n int) []T {
	if n > len(r.left) {
		return make([]T, n)
	}
	taken := r.left[:n:n]
	r.left = r.left[n:]
	clear(taken)
	return taken
}

func (s *scratch) renew() {
	s.tables.renew(8)
	s.values.renew(32)
	s.nodes.renew(16)
	s.bytes.renew(1024)
}

func (s *scratch) close() {
	s.tables.left, s.values.left, s.nodes.left, s.bytes.left = nil, nil, nil, nil
}

// Copy returns a string with these bytes, which lasts until the next run.
func (t *Thread) Copy(text []byte) Value {
	own := t.scratch.bytes.take(len(text))
	copy(own, text)
	return String(unsafe.String(unsafe.SliceData(own), len(own)))
}
