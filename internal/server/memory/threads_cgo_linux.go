//go:build cgo

package memory

// threadAddresses is what a thread reserves: the C library gives it a stack and a heap.
const threadAddresses = 72 << 20
