//go:build !linux

package dirsync

func writeInPlace(string) {}
