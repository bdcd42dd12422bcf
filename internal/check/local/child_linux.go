package local

import "syscall"

// In a group of its own, a child hears of Ctrl-C only from its parent.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
