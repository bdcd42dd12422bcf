//go:build !linux

package main

import (
	"os"
	"syscall"
)

// startAnew replaces the process.
func startAnew() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return os.NewSyscallError("exec", syscall.Exec(program, os.Args, os.Environ()))
}
