package link

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

// A frame is a prefix and any number of messages, each after its length; with none it is
// a heartbeat. The prefix is a tag made of both ends' runs, a frame number, flags,
// timestamps and the wall clock.
const (
	atNumber     = 8
	atFlags      = atNumber + 4
	atTimestamps = atFlags + 2
	atWall       = atTimestamps + timestampBytes
	// FramePrefix is the size of a heartbeat.
	FramePrefix = atWall + wallBytes
)

// Frame is a batch of messages for one peer.
type Frame struct {
	To   quorum.NodeID
	Data []byte
}

// Inbound is the messages of a frame that has arrived.
type Inbound struct {
	From     *quorum.Peer
	Messages []byte
	// Late marks a frame that was repeated or overtaken.
	Late bool
	// Delay bounds how much longer than usual it took on its way here.
	Delay time.Duration
}

// framing is one link's numbering and its next frame.
type framing struct {
	out            []byte
	mailed         bool
	sent, received uint32
	// hadPostscript is the number of the last that this link has carried.
	hadPostscript uint64
	// former has the last frame numbers of the peer's other runs.
	former []formerRun
}

type formerRun struct {
	run      uint64
	received uint32
}

// switchRun takes up the count of another run's frames. A run can come back, while
// a copy of a node lives beside it, and its repeated frames must still be known.
func (f *framing) switchRun(from, to uint64) {
	const remembered = 8
	leaving := formerRun{from, f.received}
	f.received = 0
	if i := slices.IndexFunc(f.former, func(r formerRun) bool { return r.run == to }); i >= 0 {
		f.received = f.former[i].received
		f.former = slices.Delete(f.former, i, i+1)
	}
	f.former = append(f.former[max(len(f.former)+1-remembered, 0):], leaving)
}

type outbox struct {
	// mailed are the links that are due a frame.
	mailed []*link
	// message is scratch space, and spare the buffer of the last messages to self.
	message, spare []byte
	postscript     postscript
}

// Send queues a message for the peer's next frame. Without a link it is lost.
func (s *Set) Send(to *quorum.Peer, slot uint16, epoch uint32, body msg.Body) {
	s.send(s.of(to), s.encode(slot, epoch, body))
}

// SendEncoded is Send for a message that is encoded already.
func (s *Set) SendEncoded(to *quorum.Peer, message []byte) { s.send(s.of(to), message) }

// encode returns a message that lasts until the next.
func (s *Set) encode(slot uint16, epoch uint32, body msg.Body) []byte {
	s.message = msg.Append(trimmed(s.message), slot, epoch, body)
	return s.message
}

func (s *Set) send(to *link, message []byte) {
	if to.up {
		to.out = wire.AppendBytes(to.out, message)
		s.touch(to)
	}
}

func (s *Set) touch(l *link) {
	if !l.mailed {
		l.mailed, s.mailed = true, append(s.mailed, l)
	}
}

// TakeOwn returns the messages that the node has sent to itself. They last until the next call.
func (s *Set) TakeOwn() Inbound {
	messages := s.self.out
	s.self.out, s.spare = trimmed(s.spare), messages
	return Inbound{From: s.self.Peer, Messages: messages}
}

// Receive opens a frame from a direct link. One that counts for nothing has no messages.
func (s *Set) Receive(from quorum.NodeID, frame []byte) (Inbound, error) {
	l := s.directLink(from)
	if l == nil {
		return Inbound{}, nil
	}
	if !l.neighbour {
		s.countStranger(l)
	}
	return s.openFrame(l, frame)
}

func (s *Set) openFrame(l *link, frame []byte) (Inbound, error) {
	if len(frame) < FramePrefix {
		return Inbound{}, fmt.Errorf("frame of %d bytes: %w", len(frame), wire.ErrMalformed)
	}
	// What another run of either process said or was told counts for nothing.
	if binary.LittleEndian.Uint64(frame) != frameTag(l, s.self) {
		return Inbound{}, nil
	}
	number := binary.LittleEndian.Uint32(frame[atNumber:])
	in := Inbound{From: l.Peer, Messages: frame[FramePrefix:], Late: l.received != 0 && int32(number-l.received) <= 0}
	if !in.Late {
		l.received = number
		if trip := l.delay.read(frame[atTimestamps:], s.clock, s.limits.Delay); trip > 0 {
			in.Delay = l.delay.lateness
			s.readWall(l, frame[atWall:], trip)
		}
		s.hear(l, flags(binary.LittleEndian.Uint16(frame[atFlags:])))
	}
	return in, nil
}

func frameTag(from, to *link) uint64 { return from.run*3 + to.run }

// Flush puts one frame in the output for each link that has mail, and returns how
// soon any that it has kept back is due. A frame lasts until more is sent to its peer.
func (s *Set) Flush() (due time.Duration) {
	for _, nested := range [...]bool{true, false} {
		for _, l := range s.mailed { // Their relays join the list.
			if l.via != nil && l.tunnel.nested == nested {
				s.sendThroughTunnel(l, s.closeFrame(l))
			}
		}
	}
	due = timing.Never
	s.mailed = slices.DeleteFunc(s.mailed, func(l *link) bool {
		if l != s.self && l.direct() {
			if wait := s.admitFrame(l); wait > 0 {
				s.Stats.Paced++
				due = min(due, wait)
				return false
			}
			s.Output.Frames = append(s.Output.Frames, Frame{l.ID, s.closeFrame(l)})
		}
		l.mailed = false
		return true
	})
	return due
}

func (s *Set) closeFrame(l *link) []byte {
	frame := l.out
	l.sent++
	if len(frame) > FramePrefix && l.neighbour {
		s.noteMessages(l)
	}
	frame = s.appendPostscript(l, frame)
	l.sentAt, l.out = s.clock.Awake, emptyFrame(frame)
	binary.LittleEndian.PutUint64(frame, frameTag(s.self, l))
	binary.LittleEndian.PutUint32(frame[atNumber:], l.sent)
	binary.LittleEndian.PutUint16(frame[atFlags:], uint16(s.flagsFor(l)))
	l.delay.write(frame[atTimestamps:], s.clock)
	binary.LittleEndian.PutUint64(frame[atWall:], uint64(s.clock.OwnWall))
	return frame
}

// emptyFrame reuses a frame's memory without writing to it.
func emptyFrame(frame []byte) []byte {
	frame = trimmed(frame)
	if frame == nil {
		return make([]byte, FramePrefix)
	}
	return frame[:FramePrefix]
}

// largestFrame is the size from which a frame takes no more large requests, and its memory is not kept.
const largestFrame = 4 << 20

func trimmed(buffer []byte) []byte {
	if cap(buffer) > largestFrame {
		return nil
	}
	return buffer[:0]
}
