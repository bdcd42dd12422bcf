package generation

import (
	"errors"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// head is the first bytes of a file.
type head struct {
	file   *os.File
	buffer [56]byte
}

func openHead(path string) (*head, error) {
	file, err := os.Open(path)
	return &head{file: file}, err
}

// read makes one call, where ReadAt would make a second to find the end of a short file.
func (h *head) read() ([]byte, error) {
	for {
		n, err := unix.Pread(int(h.file.Fd()), h.buffer[:], 0)
		if !errors.Is(err, unix.EINTR) {
			return h.buffer[:max(n, 0)], os.NewSyscallError("pread", err)
		}
	}
}

func openFile(path string) (reader, error) {
	file, err := openHead(path)
	return func() (uint64, error) {
		generation, err := file.read()
		return xxh3.Hash(generation), err
	}, err
}
