//go:build linux

package drive

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/regrid/regrid/internal/fifo"
)

// maxID holds a UUID, or a lane's name with its time.
const maxID = 40

// lane is one caller's series of writes.
type lane struct {
	number int
	last   int64
}

// ids makes operation ids. They never follow from the seed, or a repeated run
// would be taken for a retry of the first.
type ids struct {
	uuid bool
	name string
	// wall is the Unix time at which Now was zero.
	wall time.Duration
	// The regular lanes take turns, as that many separate clients would. Spare
	// ones cover bursts, and the last freed is the next used so that few are.
	regular    fifo.Queue[*lane]
	spare      []*lane
	lanes, all int
}

func newIDs(uuid bool, lanes int) *ids {
	g := &ids{uuid: uuid, lanes: lanes, name: strconv.FormatUint(rand.Uint64()>>28, 36) + "-"}
	g.wall = time.Duration(time.Now().UnixNano()) - Now()
	for g.all < lanes {
		g.regular.Push(g.newLane())
	}
	return g
}

func (g *ids) newLane() *lane {
	g.all++
	return &lane{number: g.all}
}

// next appends a new id. A lane that it returns is busy until it is freed.
func (g *ids) next(dst []byte, now time.Duration) ([]byte, *lane) {
	if g.uuid {
		return appendUUID(dst, (g.wall + now).Milliseconds()), nil
	}
	l := g.take()
	l.last = max(l.last+1, (g.wall + now).Microseconds())
	dst = strconv.AppendInt(append(dst, g.name...), int64(l.number), 36)
	return strconv.AppendInt(append(dst, ':'), l.last, 10), l
}

func (g *ids) take() *lane {
	if g.regular.Len() > 0 {
		return g.regular.Pop()
	}
	if last := len(g.spare) - 1; last >= 0 {
		l := g.spare[last]
		g.spare = g.spare[:last]
		return l
	}
	return g.newLane()
}

// free takes back a lane whose operation has a result. Any other is never used again.
func (g *ids) free(l *lane) {
	if l.number <= g.lanes {
		g.regular.Push(l)
	} else {
		g.spare = append(g.spare, l)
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
