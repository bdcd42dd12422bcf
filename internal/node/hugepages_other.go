//go:build !linux

package node

func useHugePages(uintptr) {}
func growInHugePages()     {}
