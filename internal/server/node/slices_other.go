//go:build !linux

package node

func shortenTimeSlices() {}
