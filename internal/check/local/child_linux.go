package local

import "syscall"

// childAttributes puts a child in a process group of its own, so that it hears of Ctrl-C only
// from its parent.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
