package poll

import (
	"math/bits"

	"github.com/regrid/regrid/internal/fifo"
)

// groups bounds those that take turns. The first has the sockets that have joined none, such as those of datagrams.
const groups = 64

// line is one queue of sockets. Their groups take turns at it, so a few sockets never wait behind another group's thousands.
type line struct {
	length int
	// waiting has a bit for each group that has sockets here, and last is the group that has had the last turn.
	waiting uint64
	last    int
	ofGroup [groups]fifo.Queue[*Socket]
}

func (l *line) Len() int { return l.length }

func (l *line) push(s *Socket, group int) {
	l.ofGroup[group].Push(s)
	l.length++
	l.waiting |= 1 << group
}

func (l *line) pop(group int) *Socket {
	if l.length--; l.ofGroup[group].Len() == 1 {
		l.waiting &^= 1 << group
	}
	return l.ofGroup[group].Pop()
}

// take fills as much of hand as the next group can. The line must not be empty.
func (l *line) take(hand []*Socket) []*Socket {
	next := l.last + 1
	l.last = (next + bits.TrailingZeros64(bits.RotateLeft64(l.waiting, -next))) % groups
	hand = hand[:min(len(hand), l.ofGroup[l.last].Len())]
	for i := range hand {
		hand[i] = l.pop(l.last)
	}
	return hand
}
