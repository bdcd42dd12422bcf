package transport

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/scratch"
)

// FuzzFraming checks that the frames delivered are together the start of the stream,
// and that memory follows bytes received, not bytes claimed.
func FuzzFraming(f *testing.F) {
	f.Add(slices.Concat(spell(0, []byte("hi")), spell(3, nil), spell(0, []byte("the first part"))[:20]), true)
	f.Add([]byte("\x00\x00\x00\x09no seal!!"), false)
	f.Add(binary.BigEndian.AppendUint32([]byte("\xff\xff\xff\xffseal"), MaxFrame), false)
	f.Add(spell(channels, nil), false)
	f.Add(sealedStream(), true)
	f.Fuzz(func(t *testing.T, stream []byte, trickle bool) {
		l, size := &link{transport: &Transport{}}, max(len(stream), 1)
		if trickle {
			size = 1
		}
		var rebuilt []byte
		rebuild := func(f framed) error {
			rebuilt = append(rebuilt, spell(f.channel, f.frame())...)
			return nil
		}
		for piece := range slices.Chunk(stream, size) {
			l.Received(piece)
			if room := cap(l.input.Bytes); room > scratch.Least+2*len(stream) {
				t.Fatalf("a buffer of %d bytes for a stream of %d", room, len(stream))
			}
			whole, err := l.wholeFrames()
			_, _ = cutFrames(l.input.Cut(whole).Bytes, rebuild)
			if err != nil {
				break
			}
		}
		rest, isStart := bytes.CutPrefix(stream, rebuilt)
		if !isStart || startsWithSealedFrame(rest) {
			t.Fatalf("read %x from %x", rebuilt, stream)
		}
	})
}

// spell shares no code with the transport.
func spell(channel int, frame []byte) []byte {
	plain := append(binary.BigEndian.AppendUint32(nil, uint32(channel<<29|len(frame))), frame...)
	front := binary.BigEndian.AppendUint32(nil, 7<<29|uint32(len(frame)))
	return append(binary.BigEndian.AppendUint32(front, crc32.Checksum(plain, crc32.MakeTable(crc32.Castagnoli))), plain...)
}

func startsWithSealedFrame(data []byte) bool {
	if len(data) < sealSize || !startsWithFrame(data[sealSize:]) {
		return false
	}
	header := binary.BigEndian.Uint32(data[sealSize:])
	return bytes.HasPrefix(data, spell(int(header>>lengthBits), data[sealSize+headerSize:][:header&MaxFrame]))
}

func startsWithFrame(data []byte) bool {
	if len(data) < headerSize {
		return false
	}
	header := binary.BigEndian.Uint32(data)
	return header>>lengthBits < channels && int(header&MaxFrame) <= len(data)-headerSize
}

// FuzzHandshake checks that only a valid hello gets a link, whatever follows it.
func FuzzHandshake(f *testing.F) {
	valid := hello{version: release.Current, cluster: 7, id: 1, to: 2, incarnation: 1, run: 1}
	f.Add(append(valid.append(preamble(purposeLink)), "\x00\x00\x00\x02hi\xff\xff\xff\xff"...))
	f.Add(hello{version: release.Current + 1}.append(preamble(purposeLink)))
	f.Add(preamble(purposeControl))
	f.Add([]byte("*1\r\n$4\r\nPING\r\n"))
	e := newEnd(f, Config{ID: 2, Directory: &directory{cluster: 7}})
	e.control.Close()
	f.Fuzz(func(t *testing.T, opening []byte) {
		e.t, e.downs, e.received = t, 0, nil
		conn, err := net.Dial("tcp", e.addr())
		must(t, err)
		defer conn.Close()
		_ = conn.(*net.TCPConn).SetLinger(0) // or a long run uses up the ports
		_, _ = conn.Write(opening)           // the other end may hang up at any point
		_ = conn.(*net.TCPConn).CloseWrite()
		hungUp := make(chan struct{}, 1)
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			hungUp <- struct{}{}
		}()
		until(t, func() bool { return len(hungUp) > 0 && e.Stats().Links == 0 }, e)
		e.Take()
		e.Deliver(e)

		rest, isLink := bytes.CutPrefix(opening, preamble(purposeLink))
		h, err := readHello(bytes.NewReader(rest))
		want := isLink && err == nil && h.version == release.Current && h.cluster == 7 &&
			h.to == 2 && h.id != 0 && h.id != 2 && h.incarnation != 0 && h.run != 0
		if linked := e.downs == 1; linked != want {
			t.Fatalf("linked: %v, want %v", linked, want)
		}
	})
}
