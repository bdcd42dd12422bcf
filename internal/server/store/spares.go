package store

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Each run needs two new, empty files: its pulse and its proof. A full XFS makes none, but it renames one.
// So a directory keeps some spares, which have never had another name.
const (
	spareDir = ".spare"
	// spares is enough for 16 starts before there is room again.
	spares = 32
)

func spareName(i int) string { return fmt.Sprint(spareDir, "/", i) }

// stockSpares makes those that are missing, as far as there is room.
func stockSpares(dir *os.File) {
	_ = unix.Mkdirat(int(dir.Fd()), spareDir, 0o700) // Mostly it is there.
	for i := range spares {
		if file, err := openIn(dir, spareName(i), os.O_CREATE); err == nil {
			_ = file.Close()
		}
	}
}

// makeEmpty makes a file, unless it exists.
func makeEmpty(dir *os.File, name string) error {
	file, err := openIn(dir, name, os.O_CREATE)
	if err == nil {
		return file.Close()
	}
	for i := 0; i < spares && errors.Is(err, unix.ENOSPC); i++ {
		if unix.Renameat(int(dir.Fd()), spareName(i), int(dir.Fd()), name) == nil {
			return nil
		}
	}
	return err
}
