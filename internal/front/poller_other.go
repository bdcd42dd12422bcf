//go:build !linux

package front

func newPlatformPoller(l *loop) (poller, error) { return newGoroutinePoller(l) }
