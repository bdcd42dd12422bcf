package frame

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/scratch"
	"github.com/regrid/regrid/internal/wire"
)

// Outbox has the next frame for each peer, and the numbers of those that have been sent and
// received. It does not know whether a link is direct, or when a frame should leave.
type Outbox struct {
	self  *quorum.Peer
	run   uint64
	links dense.Map[link]
	// due are the peers that are owed a frame.
	due []*quorum.Peer

	// postscript is the message of SetPostscript, and postscripts counts how many there have been.
	postscript  []byte
	postscripts uint64

	// lent are the frames packed since LetGo that are too large to keep.
	lent [][]byte
	// message is scratch space.
	message []byte
}

type link struct {
	up, due bool
	// out is the next frame, with room for its prefix, and packed is the last.
	out, packed []byte
	// run is the peer's, and sent and received are the numbers of the last frames.
	run            uint64
	sent, received uint32
	// former has the last frame numbers of the peer's other runs.
	former []formerRun
	// hadPostscript is the number of the last postscript that this link has carried.
	hadPostscript uint64
}

type formerRun struct {
	run      uint64
	received uint32
}

// NewOutbox returns an outbox with no links. Run is new at every start of the process.
func NewOutbox(self *quorum.Peer, run uint64) *Outbox { return &Outbox{self: self, run: run} }

func (o *Outbox) of(p *quorum.Peer) *link { return o.links.At(p.Index) }

// Self returns this node's own entry.
func (o *Outbox) Self() *quorum.Peer { return o.self }

// Run returns this node's run.
func (o *Outbox) Run() uint64 { return o.run }

// Linked reports whether there is a link to the peer.
func (o *Outbox) Linked(p *quorum.Peer) bool { return o.of(p).up }

// RunOf returns the run of a peer to which its latest link goes.
func (o *Outbox) RunOf(p *quorum.Peer) uint64 { return o.of(p).run }

// Open begins a link to one run of a peer, which is owed a first frame.
func (o *Outbox) Open(p *quorum.Peer, run uint64) {
	l := o.of(p)
	if l.run != run {
		l.switchRun(run)
	}
	l.up, l.out, l.hadPostscript = true, Empty(nil), 0
	o.Touch(p)
}

// switchRun takes up the count of another run's frames. A run can come back, while
// a copy of a node lives beside it, and its repeated frames must still be known.
func (l *link) switchRun(to uint64) {
	const remembered = 8
	leaving := formerRun{l.run, l.received}
	l.run, l.received = to, 0
	if i := slices.IndexFunc(l.former, func(r formerRun) bool { return r.run == to }); i >= 0 {
		l.received = l.former[i].received
		l.former = slices.Delete(l.former, i, i+1)
	}
	l.former = append(l.former[max(len(l.former)+1-remembered, 0):], leaving)
}

// Close ends a link. The messages that have not left are lost.
func (o *Outbox) Close(p *quorum.Peer) {
	l := o.of(p)
	l.up, l.out, l.packed = false, nil, nil
}

// Send queues a message for the peer's next frame. Without a link it is lost.
func (o *Outbox) Send(to *quorum.Peer, slot uint16, epoch uint32, body msg.Body) {
	o.message = msg.Append(o.message, slot, epoch, body)
	o.SendEncoded(to, o.message)
	o.message = scratch.Reuse(o.message)
}

// SendEncoded is Send for a message that is encoded already.
func (o *Outbox) SendEncoded(to *quorum.Peer, message []byte) {
	if l := o.of(to); l.up {
		l.out = wire.AppendBytes(l.out, message)
		if !l.due {
			o.Touch(to)
		}
	}
}

// SendAll queues the messages that follow an Empty frame, on a link that is up. It may keep that buffer, and
// returns one for the caller to use in its place.
func (o *Outbox) SendAll(to *quorum.Peer, frame []byte) (spare []byte) {
	l := o.of(to)
	o.Touch(to)
	if len(l.out) > PrefixSize || !scratch.Keeps(cap(frame)) && scratch.Keeps(len(frame)) {
		l.out = append(pool.Move(l.out, len(frame)), frame[PrefixSize:]...)
		return frame
	}
	spare, l.out = l.out, frame
	return spare
}

// SetPostscript is for a message to all neighbours that is not worth a frame of its own. It
// joins their next frames, and the first of each later link. It replaces the last one, whether
// that has left or not.
func (o *Outbox) SetPostscript(body msg.Body) {
	o.postscript = wire.AppendBytes(o.postscript[:0], msg.Append(nil, 0, 0, body))
	o.postscripts++
}

// Touch has a frame sent to the peer, even if there is no message for it.
func (o *Outbox) Touch(p *quorum.Peer) {
	if l := o.of(p); !l.due {
		l.due, o.due = true, append(o.due, p)
	}
}

// Size returns that of the peer's next frame so far.
func (o *Outbox) Size(p *quorum.Peer) int { return len(o.of(p).out) }

// Due returns the peers that are owed a frame. They stay so until Drain.
func (o *Outbox) Due() []*quorum.Peer { return o.due }

// Drain calls done for each peer that is owed a frame. Those for which it is false stay owed one.
func (o *Outbox) Drain(done func(*quorum.Peer) bool) {
	o.due = slices.DeleteFunc(o.due, func(p *quorum.Peer) bool {
		l := o.of(p)
		l.due = !done(p)
		return !l.due
	})
}

// Pack returns the peer's next frame, which lasts until the one after it is packed, or LetGo.
func (o *Outbox) Pack(p *quorum.Peer, prefix Prefix, neighbour bool) []byte {
	l := o.of(p)
	frame := l.out
	if neighbour && l.hadPostscript != o.postscripts {
		frame, l.hadPostscript = append(frame, o.postscript...), o.postscripts
	}
	l.out, l.packed = Empty(l.packed), scratch.Reuse(frame)
	if l.packed == nil {
		o.lent = append(o.lent, frame)
	}
	return o.PackOwn(p, prefix, frame)
}

// LetGo ends the life of the frames that have been packed.
func (o *Outbox) LetGo() {
	for _, frame := range o.lent {
		pool.Give(frame)
	}
	o.lent = nil
}

// PackOwn makes the peer's next frame of the caller's messages, which follow room for the prefix.
func (o *Outbox) PackOwn(p *quorum.Peer, prefix Prefix, frame []byte) []byte {
	l := o.of(p)
	l.sent++
	binary.LittleEndian.PutUint64(frame, tag(o.run, l.run))
	binary.LittleEndian.PutUint32(frame[atNumber:], l.sent)
	prefix.put(frame)
	return frame
}

// Unpack opens a frame. What another run of either process said, or was told, counts for
// nothing: for such a frame it returns the zero Inbound.
func (o *Outbox) Unpack(from *quorum.Peer, frame []byte) (Inbound, Prefix, error) {
	if len(frame) < PrefixSize {
		return Inbound{}, Prefix{}, fmt.Errorf("frame of %d bytes: %w", len(frame), wire.ErrMalformed)
	}
	l := o.of(from)
	if binary.LittleEndian.Uint64(frame) != tag(l.run, o.run) {
		return Inbound{}, Prefix{}, nil
	}
	number := binary.LittleEndian.Uint32(frame[atNumber:])
	late := l.received != 0 && int32(number-l.received) <= 0
	if !late {
		l.received = number
	}
	return Inbound{From: from, Messages: frame[PrefixSize:], Late: late}, readPrefix(frame), nil
}

func tag(senderRun, receiverRun uint64) uint64 { return senderRun*3 + receiverRun }

// Empty returns a frame without messages, in the memory of another. It does not write to that.
func Empty(frame []byte) []byte {
	frame = scratch.Reuse(frame)
	if cap(frame) < PrefixSize {
		return make([]byte, PrefixSize)
	}
	return frame[:PrefixSize]
}
