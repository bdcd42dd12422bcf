package turns

// generation is half of the most entries that a recent holds.
const generation = 8192

// recent is a map that forgets what has not been put for long. The zero value is empty.
type recent[V any] struct{ newer, older map[uint64]V }

func (r *recent[V]) get(key uint64) (v V, ok bool) {
	if v, ok = r.newer[key]; !ok {
		v, ok = r.older[key]
	}
	return v, ok
}

func (r *recent[V]) put(key uint64, v V) {
	if delete(r.older, key); len(r.newer) == generation {
		r.newer, r.older = nil, r.newer
	}
	if r.newer == nil {
		r.newer = map[uint64]V{}
	}
	r.newer[key] = v
}

func (r *recent[V]) forget(key uint64) {
	delete(r.newer, key)
	delete(r.older, key)
}

func (r *recent[V]) len() int { return len(r.newer) + len(r.older) }
