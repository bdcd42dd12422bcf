package work

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strconv"

	"github.com/regrid/regrid/internal/resp"
)

const (
	stampSize = 8
	// noiseSpan is the number of different bodies.
	noiseSpan = 1 << 20
)

// blob is a value that is overwritten: a random stamp, which names the write,
// and a body that any reader can work out and compare.
type blob struct {
	sizes Sizes
	// steady keeps the body the same, so that a write changes only the stamp.
	steady bool
	// patch sends only the stamp.
	patch bool
}

var (
	errCorrupt = errors.New("the value is not one that was written")
	errPhantom = errors.New("the version is newer than every write")
)

func (k blob) begin(s *Source, op *Op, c *cell) {
	op.value = s.newStamp()
	switch op.purpose {
	case toPreload:
		op.verb = reset
	case toWrite:
		c.issued++
		op.verb = set
		if k.patch && c.version > 0 {
			op.verb = patch
		}
	default:
	}
}

func (k blob) check(s *Source, op *Op, c *cell, a answer) (bool, error) {
	switch {
	case op.verb == reset:
		return false, s.preloaded(c, a)
	case op.verb == get && a.version == 0:
		op.value = 0
	case op.verb == get:
		op.value = stampOf(a.bytes)
		if len(a.bytes) < stampSize || !bytes.Equal(a.bytes[stampSize:], s.body(op)) {
			return false, errCorrupt
		}
		if c.issued == c.acked && a.version > c.written && !s.plan.Shared {
			return false, errPhantom
		}
	case !a.applied:
		return false, errRefused
	default:
		c.acked++
		c.written = max(c.written, a.version)
	}
	c.version = max(c.version, a.version)
	return false, s.place(op, a, op.value)
}

// makeNoise returns the bytes that bodies are cut from, alike on every machine.
func makeNoise(size int) []byte {
	noise := make([]byte, noiseSpan+size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // It never fails.
	return noise
}

func (s *Source) body(op *Op) []byte {
	k := op.kind.(blob)
	from := uint64(op.value)
	if k.steady {
		from = uint64(op.register)
	}
	return s.noise[mix(from)%noiseSpan:][:k.sizes.of(^uint64(op.register))-stampSize]
}

func (s *Source) appendBlob(dst []byte, op *Op) []byte {
	dst = strconv.AppendInt(append(dst, '$'), int64(stampSize+len(s.body(op))), 10)
	return append(s.appendValue(append(dst, "\r\n"...), op), "\r\n"...)
}

func (s *Source) appendValue(dst []byte, op *Op) []byte {
	return append(binary.LittleEndian.AppendUint64(dst, uint64(op.value)), s.body(op)...)
}

// newStamp returns eight random letters as one number.
func (s *Source) newStamp() int64 {
	const bytewise = 0x0101010101010101
	return int64(s.rng.Uint64()&(0x0f*bytewise) + 'a'*bytewise)
}

func appendStamp(dst []byte, stamp int64) []byte {
	var b [stampSize]byte
	binary.LittleEndian.PutUint64(b[:], uint64(stamp))
	return resp.AppendBulk(dst, b[:])
}

func stampText(stamp int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(stamp)) }

// stampOf returns the stamp at the start of b, or 0, which is no stamp.
func stampOf(b []byte) int64 {
	if len(b) < stampSize {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(b))
}
