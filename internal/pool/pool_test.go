package pool

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func empty(t *testing.T, limit int64) {
	Trim()
	Trim()
	SetLimit(limit)
	if Idle() != 0 {
		t.Fatalf("%d bytes have outlasted two trims", Idle())
	}
}

func TestBuffersKeepTheirBytesAndThePoolItsLimit(t *testing.T) {
	const limit = 1 << 20
	empty(t, limit)
	Spoil()
	random := rand.New(rand.NewPCG(1, 2))
	var buffers [8][]byte
	for range 2000 {
		i, more := random.IntN(len(buffers)), random.IntN(1<<random.IntN(19))
		b := append(Move(buffers[i], more), bytes.Repeat([]byte{byte(i + 1)}, more)...)
		if bytes.Count(b, []byte{byte(i + 1)}) != len(b) || Idle() > limit {
			t.Fatalf("a buffer has another's bytes, or the pool holds too many: %d", Idle())
		}
		if buffers[i] = b; random.IntN(4) == 0 {
			Give(b)
			buffers[i] = nil
		}
	}
}

func TestABufferInUseOutlastsTrims(t *testing.T) {
	empty(t, 4<<20)
	first := Grow(nil, 1<<20+100)[:1]
	if cap(first) > 1<<20+1<<16 {
		t.Errorf("a value of 1 MiB takes %d bytes", cap(first))
	}
	for b, trims := first, 0; trims < 3; trims++ {
		Give(b)
		Trim()
		if b = Grow(nil, 1<<20)[:1]; &b[0] != &first[0] {
			t.Fatalf("after %d trims there is a new one", trims+1)
		}
	}
}
