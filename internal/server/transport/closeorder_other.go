//go:build !linux

package transport

func linkDescriptors() int { return 0 }
