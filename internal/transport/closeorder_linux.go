package transport

import "golang.org/x/sys/unix"

const (
	// highestDescriptor bounds the kernel's table of descriptors, at 8 bytes each.
	highestDescriptor = 1 << 17
	// favouredLinks get a high descriptor. Any more do without.
	favouredLinks = 64
)

// closeFirstOnKill has the socket closed ahead of the clients' if the process is
// killed, until release is called. Linux closes a dead process's files from the
// highest descriptor down, and links are opened early: behind 8,000 clients, the
// peers would hear of the death 130 ms late.
func (s *socket) closeFirstOnKill() (release func()) {
	// After any failure high is -1, and closing that does nothing.
	high := -1
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		_ = s.raw.Control(func(fd uintptr) {
			high, _ = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, highestDescriptor))-favouredLinks)
		})
	}
	return func() { _ = unix.Close(high) }
}
