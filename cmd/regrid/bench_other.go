//go:build !linux

package main

import "errors"

type benchCmd struct{}

func (*benchCmd) Run() error { return errors.New("regrid bench needs Linux") }

type (
	benchWorkerCmd  = benchCmd
	benchWatcherCmd = benchCmd
)
