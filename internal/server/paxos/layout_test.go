package paxos

import (
	"testing"
	"unsafe"
)

func TestSlotsBeginAtCacheLines(t *testing.T) {
	if unsafe.Sizeof(uintptr(0)) < 8 {
		t.Skip("the layout is made for 64 bits")
	}
	n := NewNode(nil, nil, Limits{}, nil)
	for id := range uint16(8) {
		s := n.open(id)
		for _, field := range []unsafe.Pointer{unsafe.Pointer(s), unsafe.Pointer(&s.progress), unsafe.Pointer(&s.hard), unsafe.Pointer(&s.roles)} {
			if uintptr(field)%64 != 0 {
				t.Fatalf("a slot of %d bytes at %p has a hot field at %p", unsafe.Sizeof(*s), s, field)
			}
		}
	}
}
