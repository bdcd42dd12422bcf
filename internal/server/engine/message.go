package engine

import (
	"encoding/binary"
	"fmt"

	"github.com/regrid/regrid/internal/wire"
)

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
	msgDiffers // which of the sweep's ranges differ, the ballot through which nothing was missed
	msgOffer   // the owner's seq, whether its listing is complete, the listing
	msgWant    // end of the listing, wants
	msgRepair  // change, the IDs of parts that are left to compare

	msgProbe    // nothing
	msgVerdict  // standing
	msgPrepare  // the epoch whose owner has resigned or 0, whether it is a salvage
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

	msgCutOff // nothing; it answers msgWho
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
	case msgCutOff:
		n.onCutOff(e)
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
