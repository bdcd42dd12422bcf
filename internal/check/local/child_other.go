//go:build !linux

package local

import "syscall"

// With no Pdeathsig, a child stays in its parent's group, and ends with the terminal.
func childAttributes() *syscall.SysProcAttr { return nil }
