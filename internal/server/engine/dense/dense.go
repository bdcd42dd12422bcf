// Package dense has a map for small integer keys, such as slots and peers' indexes.
package dense

const pageSize = 64

// Map holds its values in pages, so that finding one follows no pointer of its own. The
// zero value has the zero value for every key.
type Map[T any] struct{ pages []*[pageSize]T }

// At returns the key's value, which never moves.
func (m *Map[T]) At(key int) *T {
	if page := key / pageSize; page < len(m.pages) && m.pages[page] != nil {
		return &m.pages[page][key%pageSize]
	}
	return m.add(key)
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
	return &m.pages[page][key%pageSize]
}
