//go:build !linux

package node

func growInHugePages() {}

func worthTrimming() bool { return true }

func releaseReadyPages() {}
