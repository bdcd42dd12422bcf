//go:build cgo

package memory

import (
	"os"
	"syscall"
)

// threadAddresses is what a thread reserves: the C library gives it a stack.
const threadAddresses = 8 << 20

// SpareAddresses starts the program anew with a single C heap, if its address space is limited. The C library
// would reserve 64 MiB for each thread, and so use up a limit of some gigabytes. Call it first of all.
func SpareAddresses() error {
	const heaps = "MALLOC_ARENA_MAX"
	if _, set := os.LookupEnv(heaps); set || freeAddressSpace() == 0 {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, append(os.Environ(), heaps+"=1"))
}
