//go:build !linux

package node

func growInHugePages() {}
