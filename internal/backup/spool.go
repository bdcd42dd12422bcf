package backup

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

// spooledBytes is how much of one slot waits in memory.
const spooledBytes = 1 << 20

// spool holds lines until they are known to belong in the file. What does not fit goes to a temporary file without a name.
type spool struct {
	file   *os.File
	latest bytes.Buffer
}

func (s *spool) Write(text []byte) (n int, err error) {
	if s.latest.Len()+len(text) <= spooledBytes {
		return s.latest.Write(text)
	}
	if s.file == nil {
		s.file, err = unnamedFile()
	}
	if err == nil {
		_, err = s.latest.WriteTo(s.file)
	}
	if err == nil {
		n, err = s.file.Write(text)
	}
	if err != nil {
		return 0, fmt.Errorf("a large slot needs room in TMPDIR: %w", err)
	}
	return n, nil
}

// unnamedFile makes one in TMPDIR, which goes when it is closed.
func unnamedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "regrid-backup-")
	if err == nil {
		err = os.Remove(file.Name())
	}
	return file, err
}

func (s *spool) WriteTo(w io.Writer) (int64, error) {
	if s.file == nil {
		return s.latest.WriteTo(w)
	}
	return io.Copy(w, io.MultiReader(io.NewSectionReader(s.file, 0, 1<<62), &s.latest))
}

func (s *spool) close() { _ = s.file.Close() } // It may be nil, and nothing in it is wanted.
