//go:build !cgo

package memory

// threadAddresses is nothing, since Go takes a thread's stack from its heap.
const threadAddresses = 0

// SpareAddresses has nothing to do here.
func SpareAddresses() error { return nil }
