//go:build !linux

package main

import "errors"

type chaosCmd struct{}

func (*chaosCmd) Run() error { return errors.New("regrid chaos needs Linux") }
