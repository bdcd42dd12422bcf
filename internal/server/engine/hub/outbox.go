package hub

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/scratch"
	"github.com/regrid/regrid/internal/wire"
)

// This file gathers a step's mail, without the hub's lock. It is lost unless the link that the shard
// knew when it wrote a message is still there at the step's end.

type outbox struct {
	// due are the peers with messages, and perhaps some whose link has ended since.
	due []*quorum.Peer
	// own are the messages to the shard itself, and spare is the buffer of the last.
	own, spare []byte
	ownList    [][]byte
	// vouching are the messages that await the disk, with their bytes in vouched.
	vouching []vouching
	vouched  []byte
	message  []byte
}

type vouching struct {
	to     *quorum.Peer
	serial uint64
	size   int
}

// Generation returns a number that changes whenever the peer's link ends.
func (p *Port) Generation(peer *quorum.Peer) uint32 { return p.of(peer).generation }

// Send queues a message for the peer's next frame. Without a link it is lost.
func (p *Port) Send(to *quorum.Peer, slot uint16, epoch uint32, body msg.Body) {
	p.message = msg.Append(p.message, slot, epoch, body)
	p.SendEncoded(to, p.message)
	p.message = scratch.Return(p.message)
}

// SendEncoded is Send for a message that is encoded already.
func (p *Port) SendEncoded(to *quorum.Peer, message []byte) {
	switch e := p.of(to); {
	case to == p.self:
		p.own = wire.AppendBytes(p.own, message)
	case e.serial != 0:
		if len(e.out) == 0 {
			e.out, p.due = frame.Empty(e.out), append(p.due, to)
		}
		e.out = wire.AppendBytes(pool.Move(e.out, binary.MaxVarintLen32+len(message)), message)
	}
}

// SendAfterSync sends a message once all of the shard's records so far are durable, unless its link has ended by then.
func (p *Port) SendAfterSync(to *quorum.Peer, message []byte) {
	if serial := p.of(to).serial; serial != 0 || to == p.self {
		p.vouching, p.vouched = append(p.vouching, vouching{to, serial, len(message)}), append(p.vouched, message...)
	}
}

// TakeOwn returns the messages that the shard has sent to itself. They last until the next call.
func (p *Port) TakeOwn() (messages [][]byte) {
	clear(p.ownList)
	p.ownList = p.ownList[:0]
	for r := wire.NewReader(p.own); r.Len() > 0; {
		p.ownList = append(p.ownList, r.Bytes())
	}
	p.own, p.spare = scratch.Reuse(p.spare), p.own
	return p.ownList
}

// post is for End.
func (p *Port) post(needed uint64) {
	for _, to := range p.due {
		e := p.of(to)
		if far := p.far(to); len(e.out) > 0 && p.hub.of(far).serial == e.serial {
			e.out = p.hub.links.Outbox.SendAll(far, p.divide(far, e))
		}
		e.out = scratch.Return(e.out)
	}
	data := p.vouched
	for _, v := range p.vouching {
		to := address{serial: v.serial}
		if v.to != p.self {
			to.peer = p.far(v.to)
		}
		p.hub.hold(to, data[:v.size], needed)
		data = data[v.size:]
	}
	p.due, p.vouching, p.vouched = p.due[:0], p.vouching[:0], scratch.Reuse(p.vouched)
}
