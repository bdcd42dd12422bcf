package transport

import "testing"

func sealedStream() []byte {
	var b buffer
	for channel, frame := range []string{"credit=100", "", "next"} {
		b.appendFrame(channel, []byte(frame), true)
	}
	return b.bytes
}

func TestNoFrameWithAFlippedBitIsPassedOn(t *testing.T) {
	for bit := range 8 * len(sealedStream()) {
		l := &link{transport: &Transport{}, peerSeals: true}
		stream := sealedStream()
		stream[bit/8] ^= 1 << (bit % 8)
		l.Received(append(stream, make([]byte, 100)...))
		if size, _, err := l.wholeFrames(); err == nil {
			t.Errorf("with bit %d flipped, %d bytes passed", bit, size)
		}
	}
}

func TestALinkIsSealedFromTheEndOfAnUpgrade(t *testing.T) {
	a, b := newPair(t, nil)
	cluster := a.config.Directory.(*directory)
	cluster.behind.Store(2)
	connect(t, a, b)
	for sent, want := range []uint64{headerSize + 1, sealSize + 2*(headerSize+1)} {
		a.Send(2, []byte("x"))
		until(t, func() bool { return len(b.received) > sent }, a, b)
		if got := b.Stats().ReceivedBytes; got != want || b.downs > 0 {
			t.Errorf("%d bytes have come, not %d, and %d links have ended", got, want, b.downs)
		}
		cluster.behind.Store(0)
	}
}
