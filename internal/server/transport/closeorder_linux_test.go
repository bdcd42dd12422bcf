package transport

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func highSockets(t *testing.T) (count int) {
	var limit unix.Rlimit
	must(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	paths, err := filepath.Glob("/proc/self/fd/*")
	must(t, err)
	for _, path := range paths {
		fd, _ := strconv.Atoi(filepath.Base(path))
		target, _ := os.Readlink(path)
		if fd >= int(min(limit.Cur, highestDescriptor))-favouredLinks && strings.HasPrefix(target, "socket:") {
			count++
		}
	}
	return count
}

func TestLinksHoldHighDescriptorsUntilClosed(t *testing.T) {
	a, b := newPair(t, nil)
	connect(t, a, b)
	if n := highSockets(t); n != 2 {
		t.Errorf("the two ends have %d high descriptors", n)
	}
	a.Close()
	until(t, func() bool { return b.downs == 1 }, b)
	if n := highSockets(t); n != 0 {
		t.Errorf("%d are left open", n)
	}
}
