package link

import (
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/wire"
)

// postscript is a message for all neighbours that is not worth a frame of its own.
type postscript struct {
	message []byte
	// number counts the messages that there have been.
	number uint64
}

// SetPostscript has a message added to each neighbour's next frame, and to the first of each
// later link. It replaces the last one, whether that has left or not.
func (s *Set) SetPostscript(body msg.Body) {
	p := &s.postscript
	p.message, p.number = wire.AppendBytes(p.message[:0], s.encode(0, 0, body)), p.number+1
}

func (s *Set) appendPostscript(l *link, frame []byte) []byte {
	if !l.neighbour || l.hadPostscript == s.postscript.number {
		return frame
	}
	l.hadPostscript = s.postscript.number
	return append(frame, s.postscript.message...)
}
