package hangup

import (
	"errors"

	"golang.org/x/sys/unix"
)

func isSeen(fd uintptr) bool {
	for {
		events := [1]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		if n, err := unix.Poll(events[:], 0); !errors.Is(err, unix.EINTR) {
			return n > 0
		}
	}
}
