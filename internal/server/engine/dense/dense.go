// Package dense has a map for small integer keys, such as slots and peers' indexes.
package dense

const pageSize = 64

// Map holds its values in pages, so that finding one follows no pointer of its own. The
// zero value has the zero value for every key.
type Map[T any] struct{ pages []*[pageSize]T }

// At returns the key's value, which never moves.
func (m *Map[T]) At(key int) *T {
	if value := m.Find(key); value != nil {
		return value
	}
	return m.add(key)
}

// Find is At for a caller that takes nil for the zero value. It is inlined, where a call of At takes twenty instructions.
func (m *Map[T]) Find(key int) *T {
	if page := uint(key) / pageSize; page < uint(len(m.pages)) && m.pages[page] != nil {
		return &m.pages[page][uint(key)%pageSize]
	}
	return nil
}

// Values yields the value of every key that has been used, and perhaps some zero values.
func (m *Map[T]) Values(yield func(*T) bool) {
	for _, page := range m.pages {
		for i := 0; page != nil && i < pageSize; i++ {
			if !yield(&page[i]) {
				return
			}
		}
	}
}

func (m *Map[T]) add(key int) *T {
	page := key / pageSize
	for page >= len(m.pages) {
		m.pages = append(m.pages, nil)
	}
	m.pages[page] = new([pageSize]T)
	touch(m.pages[page][:])
	return &m.pages[page][key%pageSize]
}

// touch writes to fresh memory before anything reads it. Linux answers a first read with its shared page of zeros,
// and must then interrupt all of the process's CPUs to replace that. A failover makes many pages, when it has least time.
//
//go:noinline
func touch[T any](values []T) { clear(values) }
