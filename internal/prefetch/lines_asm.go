//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches each 64-byte line that overlaps the size bytes at p. It never faults.
//
//go:noescape
func lines(p unsafe.Pointer, size uintptr)

// burst does that for each of one or more places, and asks for all their first lines before any others.
//
//go:noescape
func burst(places []place)
