package prefetch

import "unsafe"

// List gathers places in memory, to fetch them in one burst. A fetch that misses the TLB holds up the instructions
// behind it until its page is found, so the misses overlap only if little lies between the fetches. The zero value
// is empty, and belongs on the stack. A nil one fetches each place at once.
type List struct {
	count  uint
	places [64]place
}

// place keeps nothing alive: it does no harm to fetch what has been freed.
type place struct{ address, size uintptr }

// AddValue is Value by a list.
func AddValue[T any](l *List, p *T) { l.add(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// AddLine is Line by a list.
func AddLine[T any](l *List, p *T) { l.add(unsafe.Pointer(p), 1) }

// AddSlice is Slice by a list.
func AddSlice[T any](l *List, s []T) {
	l.add(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

func (l *List) add(p unsafe.Pointer, size uintptr) {
	if l == nil {
		lines(p, size)
		return
	}
	l.places[l.count] = place{uintptr(p), size}
	if l.count++; l.count == uint(len(l.places)) {
		l.Fetch()
	}
}

// Fetch fetches all that has been added, and empties the list.
func (l *List) Fetch() {
	if l.count > 0 {
		burst(l.places[:l.count])
		l.count = 0
	}
}
