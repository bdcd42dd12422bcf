package engine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/wire"
)

// A frame is a prefix and any number of messages, each after its length; with none
// it is a heartbeat. The prefix is a tag made of both ends' runs, a frame number,
// flags and stamps.
const framePrefix = 8 + 4 + 1 + stamps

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
		n.countStranger(p)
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
		n.readStamps(frame[13:], &p.delay)
		n.hear(p, peerFlags(frame[12]))
	}
	return n.dispatch(envelope{from: p, late: late}, frame[framePrefix:])
}

func frameTag(from, to *peer) uint64 { return from.run*3 + to.run }

// collectFrames puts one frame in the Ready for each link that has mail, and
// returns how soon any that it has kept back is due.
func (n *Node) collectFrames() (due time.Duration) {
	flags := n.ownFlags()
	for _, p := range n.mailed { // Their relays join the list.
		if p.linked && p.via != nil {
			n.sendThroughTunnel(p, n.closeFrame(p, flags))
		}
	}
	due = never
	n.mailed = slices.DeleteFunc(n.mailed, func(p *peer) bool {
		if p != n.self && p.direct() {
			if wait := n.admitFrame(p); wait > 0 {
				n.stats.Paced++
				due = min(due, wait)
				return false
			}
			n.ready.Frames = append(n.ready.Frames, Frame{p.id, n.closeFrame(p, flags)})
		}
		p.mailed = false
		return true
	})
	return due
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
	if n.unheard(p) {
		flags |= flagUnheard
	}
	frame[12] = byte(flags)
	n.putStamps(frame[13:], &p.delay)
	return frame
}

// emptyFrame reuses a frame's memory without writing to it.
func emptyFrame(frame []byte) []byte {
	if frame = trimmed(frame); frame == nil {
		return make([]byte, framePrefix)
	}
	return frame[:framePrefix]
}
