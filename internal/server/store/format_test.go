package store

import (
	"errors"
	"testing"

	"github.com/regrid/regrid/internal/server/release"
)

func TestANewerFormatIsRefusedAndIsNotDamage(t *testing.T) {
	b := make([]byte, labelSize)
	(&label{version: uint32(release.Current), extentSize: DefaultExtentSize}).encode(b)
	le.PutUint32(b[8:], uint32(release.Current)+1)
	if _, err := decodeLabel(b); !errors.Is(err, ErrDamaged) {
		t.Errorf("a changed version under the old checksum: %v", err)
	}
	seal(b, 0)
	if _, err := decodeLabel(b); !errors.Is(err, ErrFormat) || errors.Is(err, ErrDamaged) {
		t.Errorf("a newer version: %v", err)
	}
}

// FuzzFragments gets past the checksums, which random edits never do.
func FuzzFragments(f *testing.F) {
	sound := make([]byte, headerSize)
	(&header{number: 1, keepFrom: 1, priorKeepFrom: 1, total: 9, size: 9}).encode(sound, &label{}, 0)
	f.Add(sound[16:])
	f.Fuzz(func(t *testing.T, fields []byte) {
		var s Store
		data := make([]byte, 2*BlockSize)
		copy(data[16:], fields)
		seal(data[:headerSize], extentOffset)
		sc := scanned{buffer: data, bodies: make([]byte, len(data))}
		s.findFragments(&sc)
		for _, found := range sc.fragments {
			if found.intact && (found.end > len(data) || uint64(len(found.body)) > found.total) {
				t.Fatalf("accepted %+v", found.header)
			}
		}
	})
}
