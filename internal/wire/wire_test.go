package wire

import (
	"bytes"
	"encoding/binary"
	"testing"
)

// FuzzReader compares each way to read a number with the standard library.
func FuzzReader(f *testing.F) {
	for shift := range 65 {
		for _, v := range []uint64{1 << shift, 1<<shift - 1, 0x5a3c96e1d2b4870f >> shift} {
			encoded := binary.AppendUvarint(nil, v)
			f.Add(encoded)
			f.Add(encoded[:len(encoded)-1])
			f.Add(append(encoded, bytes.Repeat([]byte{0xff}, 200)...))
		}
	}
	f.Add(bytes.Repeat([]byte{0xff}, 11))
	f.Fuzz(func(t *testing.T, data []byte) {
		want, size := binary.Uvarint(data)
		check := func(name string, ok bool, taken int, read func(*Reader) bool) {
			r := NewReader(data)
			same := read(&r)
			switch {
			case ok != (r.Err() == nil):
				t.Errorf("%s of %x gives the error %v", name, data, r.Err())
			case ok && (!same || !bytes.Equal(r.Rest(), data[taken:])):
				t.Errorf("%s of %x is wrong, and leaves %x", name, data, r.Rest())
			case !ok && (r.Len() != 0 || len(r.Rest()) != 0 || r.Byte() != 0 || r.Uvarint() != 0 || r.Take(0) != nil || r.Err() == nil):
				t.Errorf("after a failed %s of %x, the reader goes on", name, data)
			}
		}
		check("Uvarint", size > 0, size, func(r *Reader) bool { return r.Uvarint() == want })
		check("Below", size > 0 && want < 64, size, func(r *Reader) bool { return r.Below(64) == want })
		check("Uint32", size > 0 && want < 1<<32, size, func(r *Reader) bool { return uint64(r.Uint32()) == want })
		fits := size > 0 && want <= uint64(len(data)-size)
		check("Bytes", fits, size+int(want), func(r *Reader) bool {
			got := r.Bytes()
			return fits && bytes.Equal(got, data[size:][:want]) && cap(got) == len(got)
		})
	})
}
