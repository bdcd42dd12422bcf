//go:build !linux

package memory

func freeAddressSpace() uint64 { return 0 }
