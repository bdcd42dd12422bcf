package transport

import (
	"testing"

	"github.com/regrid/regrid/internal/server/scratch"
)

func sealedStream() []byte {
	var b scratch.Buffer
	for _, frame := range []string{"credit=100", "", "next"} {
		appendFrame(&b, []byte(frame))
	}
	return b.Bytes
}

func TestNoFrameWithAFlippedBitIsPassedOn(t *testing.T) {
	for bit := range 8 * len(sealedStream()) {
		l := &link{transport: &Transport{}}
		stream := sealedStream()
		stream[bit/8] ^= 1 << (bit % 8)
		l.Received(append(stream, make([]byte, 100)...))
		if size, err := l.wholeFrames(); err == nil {
			t.Errorf("with bit %d flipped, %d bytes passed", bit, size)
		}
	}
}

func TestALinkOutlastsTheEndOfAnUpgrade(t *testing.T) {
	a, b := newPair(t, nil)
	cluster := a.config.Directory.(*directory)
	cluster.behind.Store(1)
	connect(t, a, b)
	for sent := range 2 {
		a.Send(2, []byte("x"))
		until(t, func() bool { return len(b.received) > sent }, a, b)
		cluster.behind.Store(0)
	}
	if b.downs > 0 {
		t.Errorf("%d links have ended", b.downs)
	}
}
