//go:build !linux

package local

import "syscall"

// childAttributes leaves a child in its parent's group, so that it ends with the terminal.
// Only Linux has Pdeathsig.
func childAttributes() *syscall.SysProcAttr { return nil }
