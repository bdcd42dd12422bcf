package node

import "testing"

func TestMappedAround(t *testing.T) {
	maps := []byte(`1000-2000 rw-p 00000000 fe:00 12 /usr/local/bin/regrid
3000-4000 ---p 00000000 00:00 0
4000-6000 rw-p 00000000 00:00 0
6000-7000 rw-p 00000000 00:00 0 [anon: Go: heap]
7000-8000 ---p 00000000 00:00 0
8000-9000 rw-p 00000000 00:00 0
`)
	for addr, want := range map[uintptr][2]uintptr{0x4000: {0x4000, 0x7000}, 0x6fff: {0x4000, 0x7000}, 0x7000: {}, 0x9000: {}} {
		if start, end := mappedAround(maps, addr); [2]uintptr{start, end} != want {
			t.Errorf("%x: got %x-%x, want %x", addr, start, end, want)
		}
	}
}
