//go:build !linux

package transport

func (s *socket) closeFirstOnKill() (release func()) { return func() {} }
