package paxos

import (
	"encoding/binary"
	"fmt"

	"github.com/regrid/regrid/internal/wire"
)

// A frame is a prefix and any number of messages, each after its length; with none
// it is a heartbeat. The prefix is a tag made of both ends' runs, a frame number and flags.
const framePrefix = 8 + 4 + 1

// kind is a message's first byte. The slot and an epoch follow, then the fields
// named here.
type kind byte

const (
	msgAccept    kind = iota // previous seq, change
	msgAccepted              // seq through which all is durable (0: there is a gap), grant
	msgConfirm               // round
	msgConfirmed             // round, grant
	msgForward               // see forwarded
	msgReply                 // ticket, outcome, reply
	msgReject                // promise, floor's epoch, whether a rival is heard

	msgSweep   // seq, digest, grant, incarnation, ranges
	msgDiffers // indexes of the sweep's ranges that differ
	msgOffer   // the owner's seq and listing
	msgWant    // end of the listing, wants
	msgRepair  // change, the IDs of parts that are left to compare

	msgProbe    // nothing
	msgVerdict  // standing
	msgPrepare  // the epoch whose owner has resigned, or 0
	msgPromise  // standing
	msgSurvey   // ranges
	msgSurveyed // indexes of the ranges that differ
	msgList     // span
	msgListing  // listing
	msgFetch    // want
	msgFetched  // as msgRepair

	msgOwns   // the node that serves under this epoch
	msgWho    // nothing
	msgResign // successor, or 0
	msgDrop   // seq, header

	msgWarning // try, session, key, operation

	msgRelay   // the node to pass it to, packet
	msgRelayed // the node that it is from, packet
)

// envelope is what every message starts with, and whom it came from.
type envelope struct {
	from  *peer
	slot  uint16
	epoch uint32
	// late marks a frame that was repeated or overtaken.
	late bool
}

// begin starts a message in the node's scratch space.
func (n *Node) begin(k kind, slot uint16, epoch uint32) []byte {
	return binary.AppendUvarint(append(trimmed(n.message), byte(k), byte(slot), byte(slot>>8)), uint64(epoch))
}

// send queues a message for the next frame. Without a link it is lost.
func (n *Node) send(to *peer, message []byte) {
	n.message = message
	if to.linked {
		to.out = wire.AppendBytes(to.out, message)
		n.touch(to)
	}
}

// Receive handles a frame from a peer, and keeps no reference to it. After an
// error the caller should close the link.
func (n *Node) Receive(from NodeID, frame []byte) error {
	p := n.peers[from]
	if p == nil || p == n.self || !p.direct() {
		return nil
	}
	if !p.neighbour {
		n.countStranger()
	}
	err := n.receiveFrame(p, frame)
	n.openPackets()
	return err
}

func (n *Node) receiveFrame(p *peer, frame []byte) error {
	if len(frame) < framePrefix {
		return fmt.Errorf("frame of %d bytes: %w", len(frame), wire.ErrMalformed)
	}
	// What another run of either process said or was told counts for nothing.
	if binary.LittleEndian.Uint64(frame) != frameTag(p, n.self) {
		return nil
	}
	number := binary.LittleEndian.Uint32(frame[8:])
	late := p.received != 0 && int32(number-p.received) <= 0
	if !late {
		p.received = number
		n.hear(p, peerFlags(frame[12]))
	}
	return n.dispatch(envelope{from: p, late: late}, frame[framePrefix:])
}

func frameTag(from, to *peer) uint64 { return from.run*3 + to.run }

// receiveOwn handles the messages that the node has sent to itself, and reports
// whether the batch has work left.
func (n *Node) receiveOwn() bool {
	messages := n.self.out
	n.self.out = n.self.spare[:0]
	if err := n.dispatch(envelope{from: n.self}, messages); err != nil {
		panic(fmt.Sprintf("paxos: own message: %v", err))
	}
	n.self.spare = trimmed(messages)
	return len(messages) > 0 || len(n.router.stirred) > 0 || len(n.proposer.touched) > 0 || len(n.watches.woken) > 0
}

// message is one whose envelope has been read.
type message struct {
	kind  kind
	slot  uint16
	epoch uint32
	body  wire.Reader
}

func readMessage(frame *wire.Reader) message {
	body := wire.NewReader(frame.Bytes())
	m := message{kind(body.Byte()), uint16(body.Byte()) | uint16(body.Byte())<<8, body.Uint32(), wire.Reader{}}
	if m.body = body; body.Err() != nil || m.slot >= Slots {
		frame.Fail()
	}
	return m
}

func (n *Node) dispatch(e envelope, messages []byte) error {
	for frame := wire.NewReader(messages); frame.Len() > 0; {
		group := n.group[:0]
		for frame.Len() > 0 && len(group) < groupSize {
			group = append(group, readMessage(&frame))
			n.expectMessage(&group[len(group)-1])
		}
		if n.warm(); frame.Err() != nil {
			return frame.Err()
		}
		for i := range group {
			m := &group[i]
			e.slot, e.epoch = m.slot, m.epoch
			if n.handle(m.kind, e, &m.body); m.body.Err() != nil {
				return fmt.Errorf("message of kind %d for slot %d: %w", m.kind, m.slot, m.body.Err())
			}
		}
		clear(group)
	}
	return nil
}

// handle passes a message to its handler, which reads all of it and acts only
// if it was well formed.
func (n *Node) handle(k kind, e envelope, r *wire.Reader) {
	switch k {
	case msgAccept:
		n.onAccept(e, r)
	case msgAccepted:
		n.onAccepted(e, r)
	case msgConfirm:
		n.onConfirm(e, r)
	case msgConfirmed:
		n.onConfirmed(e, r)
	case msgForward:
		n.onForward(e, r)
	case msgWarning:
		n.onWarning(e, r)
	case msgReply:
		n.onReply(e, r)
	case msgReject:
		n.onReject(e, r)
	case msgSweep:
		n.onSweep(e, r)
	case msgDiffers:
		n.onDiffers(e, r)
	case msgOffer:
		n.onOffer(e, r)
	case msgWant:
		n.onWant(e, r)
	case msgRepair:
		n.onRepair(e, r)
	case msgOwns:
		n.onOwns(e, r)
	case msgWho:
		n.onWho(e)
	case msgResign:
		n.onResign(e, r)
	case msgDrop:
		n.onDrop(e, r)
	case msgRelay:
		n.onRelay(e, r)
	case msgRelayed:
		n.onRelayed(e, r)
	default:
		n.handleTakeover(k, e, r)
	}
}

func (n *Node) handleTakeover(k kind, e envelope, r *wire.Reader) {
	switch k {
	case msgProbe:
		n.onProbe(e)
	case msgVerdict:
		n.onStanding(e, probing, r)
	case msgPrepare:
		n.onPrepare(e, r)
	case msgPromise:
		n.onStanding(e, preparing, r)
	case msgSurvey:
		n.onSurvey(e, r)
	case msgSurveyed:
		n.onSurveyed(e, r)
	case msgList:
		n.onList(e, r)
	case msgListing:
		n.onListing(e, r)
	case msgFetch:
		n.onFetch(e, r)
	case msgFetched:
		n.onFetched(e, r)
	default:
		r.Fail()
	}
}

// closeFrame returns p's mail as a frame, which lasts until more is sent to p.
func (n *Node) closeFrame(p *peer, flags peerFlags) []byte {
	frame := p.out
	p.sent++
	p.sentAt, p.out = n.awake, emptyFrame(frame)
	binary.LittleEndian.PutUint64(frame, frameTag(n.self, p))
	binary.LittleEndian.PutUint32(frame[8:], p.sent)
	if n.listensTo(p) {
		flags |= flagListening
	}
	frame[12] = byte(flags)
	return frame
}

// emptyFrame reuses a frame's memory without writing to it.
func emptyFrame(frame []byte) []byte {
	if frame = trimmed(frame); frame == nil {
		return make([]byte, framePrefix)
	}
	return frame[:framePrefix]
}
