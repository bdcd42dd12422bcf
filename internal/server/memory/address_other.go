//go:build !linux

package memory

func freeAddressSpace() uint64 { return 0 }

// SpareAddresses has nothing to do here.
func SpareAddresses() error { return nil }
