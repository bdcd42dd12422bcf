// Package dense has a map for small integer keys, such as slots and peers' indexes.
package dense

const pageSize = 64

// Map holds its values in pages, so that finding one follows no pointer of its own. The
// zero value has the zero value for every key.
type Map[T any] struct {
	// first is the first page again, which has every peer of most nodes.
	first []T
	pages []*[pageSize]T
}

// At returns the key's value, which never moves.
func (m *Map[T]) At(key int) *T {
	if uint(key) < uint(len(m.first)) {
		return &m.first[key]
	}
	return m.open(key)
}

// Find is At for a caller that takes nil for the zero value. It makes no call for any key.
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

func (m *Map[T]) open(key int) *T {
	if value := m.Find(key); value != nil {
		return value
	}
	page := key / pageSize
	for page >= len(m.pages) {
		m.pages = append(m.pages, nil)
	}
	if m.pages[page] = new([pageSize]T); page == 0 {
		m.first = m.pages[0][:]
	}
	return &m.pages[page][key%pageSize]
}
