package hub

import (
	"fmt"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

// This file sorts the messages of a frame by shard. It reads little more than their envelopes, and copies none.

// sorter is the frame that is being sorted.
type sorter struct {
	channel *channel
	in      frame.Inbound
	hold    Hold
	// reached are the shards that know the frame's sender by the link on which it came.
	reached Mask
	// counts has each shard's messages since the last batch ended. Some are those with any, and asked
	// those with an accept or a confirm.
	counts      [MostShards]int
	some, asked Mask
	// reader is for takeIn, whose own would escape to the heap.
	reader wire.Reader
}

// Receive handles a frame from a peer. Hold may be nil, if its memory is never used again. After an
// error the caller should close the link.
func (h *Hub) Receive(channel int, from quorum.NodeID, data []byte, hold Hold) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if channel == noticeChannel {
		return h.onNotice(from, data)
	}
	if channel >= len(h.all) {
		return nil // The peer has yet to hear that the upgrade is finished.
	}
	c := h.all[channel]
	in, err := c.Receive(from, data)
	if err == nil {
		in.Late = in.Late || channel > 0 && h.hasFolded[from]
		err = h.sort(c, in, hold)
	}
	for {
		tunnelled, found := c.OpenPacket()
		if !found {
			break
		}
		if h.sort(c, tunnelled, hold) != nil {
			c.Paths.CloseTunnel(tunnelled.From)
		}
	}
	h.passNews(c, 0)
	h.wake(h.listening)
	return err
}

func (h *Hub) sort(c *channel, in frame.Inbound, hold Hold) error {
	h.passNews(c, 0)
	if len(in.Messages) == 0 {
		return nil
	}
	s := &h.sorter
	s.channel, s.in, s.hold, s.reached = c, in, hold, h.reached(c, in.From)
	err := h.sortAll()
	s.in, s.hold, s.reader = frame.Inbound{}, nil, wire.Reader{}
	return err
}

func (h *Hub) sortAll() (err error) {
	for r := wire.NewReader(h.sorter.in.Messages); r.Len() > 0 && err == nil; {
		err = h.sortOne(r.Bytes())
	}
	h.queueSorted(nil)
	return err
}

func (h *Hub) sortOne(message []byte) error {
	s := &h.sorter
	kind, shard := h.cfg.Layout.address(message)
	if shard < 0 {
		return h.takeIn(message)
	}
	if s.reached.Has(shard) {
		q := &h.ports[shard].shared.queue
		q.messages = append(q.messages, message)
		s.counts[shard]++
		s.some |= 1 << shard
		if kind.Stored() || kind == msg.KindWithheld || kind == msg.KindConfirm {
			s.asked |= 1 << shard
		}
	}
	return nil
}

// address returns a message's kind, and the shard that it is for. That is negative if it is for the
// hub, or too short to tell. The shard checks the rest.
func (l Layout) address(message []byte) (kind msg.Kind, shard int) {
	kind, slot, ok := msg.Peek(message)
	switch {
	case !ok || kind == msg.KindEndBatch || kind == msg.KindPoll || kind == msg.KindNote || kind == msg.KindRelay || kind == msg.KindRelayed,
		kind == msg.KindBurst || kind == msg.KindBurstSeen || kind == msg.KindPiece:
		return kind, -1
	case kind == msg.KindBatchStored || kind == msg.KindBatchConfirmed || kind == msg.KindPolled || kind == msg.KindReply:
		return kind, l.ofSeries(msg.PeekNumber(message))
	}
	return kind, l.Of(slot)
}

// takeIn handles a message that is for no shard.
func (h *Hub) takeIn(message []byte) error {
	s := &h.sorter
	s.reader = wire.NewReader(message)
	e := msg.ReadEnvelope(&s.reader)
	body, err := h.decoder.Body(e.Kind, &s.reader)
	if err != nil {
		return fmt.Errorf("message of kind %d: %w", e.Kind, err)
	}
	if end, ok := body.(*msg.EndBatch); ok {
		h.queueSorted(h.openBatch(s.channel, s.in.From, end, s.asked))
		return nil
	}
	if poll, ok := body.(*msg.Poll); ok {
		h.answerPoll(s.channel, s.in.From, poll)
		return nil
	}
	if s.channel.shards == 0 { // Nothing is sent on it.
		return nil
	}
	switch body := body.(type) {
	case *msg.Note:
		h.onNote(s.channel, s.in.From, body)
	case *msg.Relay:
		s.channel.Paths.OnRelay(s.in.From, body)
	case *msg.Relayed:
		s.channel.Paths.OnRelayed(s.in.From, body)
	default:
		return h.onLane(e.Slot, body)
	}
	return nil
}

// queueSorted gives each shard an input for the messages that it has been dealt.
func (h *Hub) queueSorted(b *batch) {
	s := &h.sorter
	for shard := range s.some.Each {
		in := Input{Inbound: s.in, Count: s.counts[shard], from: s.in.From.ID, arrivedAt: h.clock.Now, hold: s.hold}
		if s.asked.Has(shard) {
			in.batch = b
		}
		if s.hold != nil {
			s.hold.Keep()
		}
		h.ports[shard].push(&in)
		s.counts[shard] = 0
	}
	s.some, s.asked = 0, 0
}
