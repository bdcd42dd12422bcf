package transport

import "golang.org/x/sys/unix"

const (
	// highestDescriptor bounds the kernel's table of descriptors, at 8 bytes each.
	highestDescriptor = 1 << 17
	// favouredLinks get a high descriptor. Any more do without.
	favouredLinks = 64
)

// linkDescriptors returns the lowest descriptor for links. It is high, so that links are closed
// ahead of the clients' if the process is killed. Linux closes a dead process's files from the
// highest descriptor down, and links are opened early: behind 8,000 clients, the peers would
// hear of the death 130 ms late.
func linkDescriptors() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return max(int(min(limit.Cur, highestDescriptor))-favouredLinks, 0)
}
