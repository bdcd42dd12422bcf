//go:build linux

package drive

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"time"
	"unsafe"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/prefetch"
)

// maxID holds a UUID, or a lane's name with its time.
const maxID = 40

// ids makes one client's operation ids. They never follow from the seed, or a repeated run
// would be taken for a retry of the first.
type ids struct {
	form, name string
	// The first lanes take turns, as that many separate clients would. The pool's
	// others cover bursts.
	pool    lanes.Pool
	regular fifo.Queue[lanes.Lane]
	turns   uint64
}

// wallZero is the Unix time at which Now was zero.
var wallZero = time.Duration(time.Now().UnixNano()) - Now()

func newIDs(form string, turns int) ids {
	g := ids{form: form, turns: uint64(turns), name: lanes.NewName()}
	for range turns {
		g.regular.Push(g.pool.Take(micros(Now())))
	}
	return g
}

// rename makes every lane a new one, as the Go client does whenever it may be a copy of itself.
func (g *ids) rename() { g.name = lanes.NewName() }

func (g *ids) prefetch() {
	prefetch.Line(unsafe.StringData(g.name))
	g.pool.Prefetch()
}

func micros(now time.Duration) int64 { return (wallZero + now).Microseconds() }

// next appends a new id. A lane that it returns is busy until it is freed.
func (g *ids) next(dst []byte, now time.Duration) ([]byte, lanes.Lane) {
	var l lanes.Lane
	switch {
	case g.form == IDsUUID:
		return appendUUID(dst, (wallZero + now).Milliseconds()), l
	case g.regular.Len() > 0:
		l = g.pool.Next(g.regular.Pop(), micros(now))
	default:
		l = g.pool.Take(micros(now))
	}
	dst = l.Append(dst, g.name)
	if g.form == IDsLane {
		dst = lanes.Lasting(dst)
	}
	return dst, l
}

// pass appends the id that follows one that a fence has refused.
func (g *ids) pass(dst []byte, l lanes.Lane, fence int64, now time.Duration) ([]byte, lanes.Lane) {
	l = g.pool.Pass(l, fence, micros(now))
	return l.Append(dst, g.name), l
}

// free takes back a lane whose operation has a result, or has only been refused. Any other is never used again.
func (g *ids) free(l lanes.Lane) {
	switch {
	case l.Number == 0:
	case l.Number <= g.turns:
		g.regular.Push(l)
	default:
		g.pool.Give(l)
	}
}

// appendUUID appends a UUIDv7.
func appendUUID(dst []byte, millis int64) []byte {
	const version, variant = 0x7000, 1 << 63
	var b [16]byte
	binary.BigEndian.PutUint64(b[:], uint64(millis)<<16|version|rand.Uint64()>>52)
	binary.BigEndian.PutUint64(b[8:], variant|rand.Uint64()>>2)
	dst = hex.AppendEncode(dst, b[:4])
	for i := 4; i < 10; i += 2 {
		dst = hex.AppendEncode(append(dst, '-'), b[i:i+2])
	}
	return hex.AppendEncode(append(dst, '-'), b[10:])
}
