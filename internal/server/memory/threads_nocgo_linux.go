//go:build !cgo

package memory

// threadAddresses is nothing, since Go takes a thread's stack from its heap.
const threadAddresses = 0
