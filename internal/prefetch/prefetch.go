// Package prefetch asks the processor to bring memory into its cache, without waiting
// for it. Go has no exported way to do so. A plain load is no substitute: nothing
// after it can finish until it has.
package prefetch

import "unsafe"

// Value fetches all of *p, which may be nil.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// ToWrite is Value for memory that is about to be changed. It takes the lines from another
// core's cache in one exchange, where reading them and then writing takes two.
func ToWrite[T any](p *T) { linesToWrite(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// LineToWrite is ToWrite for the cache line in which *p starts.
func LineToWrite[T any](p *T) { linesToWrite(unsafe.Pointer(p), 1) }

// Line fetches the cache line in which *p starts. P may be nil.
func Line[T any](p *T) { lines(unsafe.Pointer(p), 1) }

// Slice fetches all of s.
func Slice[T any](s []T) {
	lines(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}
