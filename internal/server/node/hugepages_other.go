//go:build !linux

package node

import "github.com/regrid/regrid/internal/server/seat"

func growInHugePages(*seat.Seat) {}

func worthTrimming() bool { return true }

func releaseReadyPages() {}
