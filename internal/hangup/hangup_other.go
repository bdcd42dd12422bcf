//go:build !linux

package hangup

func isSeen(uintptr) bool { return false }
