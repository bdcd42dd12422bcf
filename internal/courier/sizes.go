package courier

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/regrid/regrid/internal/datagram"
)

// No reply is longer than its request, so a client must guess how long each will be. A wrong guess costs a round trip.

// Shape stands for the calls whose replies are likely to be as long as each other's.
type Shape struct{ command, key uint32 }

var seed = maphash.MakeSeed()

// ShapeOf takes a command's name, in any spelling that its user keeps to, and its first key.
func ShapeOf(name []byte, key string) Shape {
	command := uint32(maphash.Bytes(seed, name))
	return Shape{command, command ^ uint32(maphash.String(seed, key))}
}

const (
	// Sizes are rounded up to sizeStep, which leaves room for a value to grow a little.
	sizeStep = 64
	// tooLong and unfit stand for the sizes of a reply that no datagram holds, and of a command that none carries.
	tooLong, unfit = datagram.MaxSize + 1, datagram.MaxSize + 2
	// A command is padded for its longest reply of late, less fadeStep for each that has come since.
	fadeStep = 4
	// A reply that is too long adds one to its command's score, and any other takes one away.
	// From longScore, calls on keys that are not known go by TCP.
	longScore, mostScore = 4, 8
)

// sizes remembers the sizes of requests that replies have needed. It is safe for concurrent use, since a lost update does no harm.
type sizes struct {
	// byKey has the high half of a Shape's key above a size. A newer entry pushes an older one out.
	byKey     [1024]atomic.Uint32
	byCommand [64]struct{ size, score atomic.Int32 }
}

const sizeMask = 1<<16 - 1

func (s *sizes) entry(shape Shape) *atomic.Uint32 { return &s.byKey[shape.key%uint32(len(s.byKey))] }

// known returns zero for a key that it does not know.
func (s *sizes) known(shape Shape) int {
	if entry := s.entry(shape).Load(); entry&^sizeMask == shape.key&^sizeMask {
		return int(entry & sizeMask)
	}
	return 0
}

func (s *sizes) expected(shape Shape) int {
	command := &s.byCommand[shape.command%uint32(len(s.byCommand))]
	known := s.known(shape)
	if known == 0 && command.score.Load() >= longScore {
		return tooLong
	}
	return max(known, int(command.size.Load()), datagram.UsualSize)
}

// Learn takes the length of the reply to a call for which Exchange has said ErrNeedsTCP.
func (c *Courier) Learn(shape Shape, length int) {
	c.sizes.learnSize(shape, length+datagram.ReplyOverhead)
}

// learn takes what the replies to a call have shown.
func (s *sizes) learn(call *Call) {
	if call.unfit {
		s.entry(call.Shape).Store(call.Shape.key&^sizeMask | unfit)
	} else if call.needs > 0 {
		s.learnSize(call.Shape, call.needs)
	}
}

func (s *sizes) learnSize(shape Shape, needs int) {
	size := tooLong
	if needs <= datagram.MaxSize {
		size = min(max((needs+sizeStep-1)/sizeStep*sizeStep, datagram.UsualSize), datagram.MaxSize)
	}
	known := s.known(shape)
	if known == unfit {
		return
	}
	command := &s.byCommand[shape.command%uint32(len(s.byCommand))]
	// Small replies take an entry only where the command's are mostly too long, and so leave the others' alone.
	if known != size && (known != 0 || size > datagram.UsualSize || command.score.Load() >= longScore) {
		s.entry(shape).Store(shape.key&^sizeMask | uint32(size))
	}
	if size == tooLong {
		if known != tooLong { // One large key says nothing of the others, however often it is read.
			change(&command.score, min(command.score.Load()+1, mostScore))
		}
		return
	}
	change(&command.score, max(command.score.Load()-1, 0))
	change(&command.size, max(command.size.Load()-fadeStep, int32(size)))
}

// change spares the usual call a write that all cores would see.
func change(v *atomic.Int32, to int32) {
	if v.Load() != to {
		v.Store(to)
	}
}
