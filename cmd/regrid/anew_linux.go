package main

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/memory"
)

// firstCPUs are those that the process was given.
var firstCPUs unix.CPUSet

// Only an init is sure to run on the first thread. A process that starts anew from another loses the signal for its parent's death.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "serve" {
		return
	}
	// A node is right without any of these.
	_ = unix.SchedGetaffinity(0, &firstCPUs)
	if poll.Slacken() {
		_ = startAnew()
	}
	if memory.SpareAddresses() == nil { // which must precede more threads. Run reports its error.
		poll.Sharpen()
	}
	_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // It would go by "exe".
}

// startAnew replaces the process, so that a node outlasts a live migration without anything to restart it.
// The binary's path may by now be gone, or lead to another release.
func startAnew() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.SchedSetaffinity(0, &firstCPUs) // A worker may have left this thread on one.
	return os.NewSyscallError("exec", syscall.Exec("/proc/self/exe", os.Args, os.Environ()))
}
