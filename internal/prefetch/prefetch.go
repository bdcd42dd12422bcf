// Package prefetch asks the processor to bring memory into its cache, without waiting
// for it. Go has no exported way to do so. A plain load is no substitute: nothing
// after it can finish until it has.
package prefetch

import "unsafe"

// Value fetches all of *p, which may be nil.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Line fetches the cache line in which *p starts. P may be nil.
func Line[T any](p *T) { lines(unsafe.Pointer(p), 1) }

// Slice fetches all of s.
func Slice[T any](s []T) {
	lines(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}
