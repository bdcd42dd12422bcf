package client

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
)

// This file takes a channel's numbered messages from node after node, as clients/SPEC.md has it, and shares them out.

// messageCost is what each counts toward relay.MaxUnread beside its data.
const messageCost = 64

// stream is how far a client has heard a channel.
type stream struct {
	// heard is the number of its last message, and zero for a key. resumes says that the present node has yet to be told it.
	heard   uint64
	resumes bool
	// start and newest are what the node has said ahead of a confirmation, or zero.
	start, newest uint64
}

type message struct {
	sharded bool
	data    []byte
}

// mailbox has what one subscriber has yet to take.
type mailbox struct {
	// after is the number after which it gets messages, or zero.
	after    uint64
	messages fifo.Queue[message]
	unread   int
	// unplaced says that its reader may have had a confirmation, though no node had given it a start. lost says that it gets no more.
	unplaced, lost bool
	// probed is set for one that takes no messages, and only learns for that other the number of the newest.
	probed *interest
}

func (m *mailbox) listens() bool { return m.after != 0 }

func (in *interest) count(unread int) {
	in.unread += unread
	in.watcher.unread += unread
}

func (in *interest) takeMessage() message {
	next := in.messages.Pop()
	in.count(-messageCost - len(next.data))
	return next
}

func (in *interest) takeMessages() fifo.Queue[message] {
	all := in.messages
	in.messages = fifo.Queue[message]{}
	in.count(-in.unread)
	return all
}

func (in *interest) lose() {
	in.lost = true
	in.announce()
}

// interrupt follows the end of a connection.
func (ch *subject) interrupt() {
	ch.stream = stream{heard: ch.heard, resumes: ch.heard != 0}
	for in := range ch.interests {
		in.unplaced = in.unplaced || in.confirmed
	}
}

func (cs *subscriptions) appendResumption(b []byte, ch *subject) []byte {
	if !ch.resumes {
		return b
	}
	ch.resumes = false
	cs.unconfirmed.Push(question{"CLIENT", ch})
	return resp.AppendCommand(b, "CLIENT", "RESUME", "SUBSCRIBE", ch.key, strconv.FormatUint(ch.heard, 10))
}

// place follows a confirmation. If that is of a channel, new subscribers get their start, and the others learn of any gap.
func (cs *subscriptions) place(ch *subject) {
	if ch.start == 0 {
		return
	}
	cs.see(ch)
	for in := range ch.interests {
		switch {
		case in.listens() && ch.start != ch.heard, !in.listens() && in.unplaced:
			in.lose()
		case !in.listens() && in.needs <= ch.confirmed:
			in.after = ch.newest
			in.announce()
		}
	}
	ch.stream = stream{heard: ch.start}
}

// isNumbered tells a channel's payload from a key's state.
func isNumbered(payload []byte) bool {
	return bytes.IndexAny(payload[:min(len(payload), 1)], "=ps") == 0
}

// hear takes such a payload.
func (cs *subscriptions) hear(name, payload []byte) error {
	head, data, _ := bytes.Cut(payload[1:], []byte(" "))
	number, err := strconv.ParseUint(string(head), 10, 64)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	switch ch := cs.byKey[string(name)]; {
	case err != nil || ch == nil:
	case payload[0] == '=':
		ch.start = number
		ch.newest, err = strconv.ParseUint(string(data), 10, 64)
	case ch.heard == 0: // It is of a subscription that has been ended.
	case number != ch.heard+1:
		err = fmt.Errorf("message %d follows %d", number, ch.heard)
	default:
		ch.heard = number
		ch.shareOut(message{payload[0] == 's', bytes.Clone(data)})
	}
	return err
}

func (ch *subject) shareOut(m message) {
	for in := range ch.interests {
		switch cost := messageCost + len(m.data); {
		case in.probed != nil && ch.heard == in.after: // The flush is done, even if this message is not for its subscriber.
			in.announce()
		case !in.listens() || ch.heard <= in.after || in.lost || in.watcher.failure != nil || in.probed != nil:
		case in.watcher.unread+cost > relay.MaxUnread:
			in.lose()
		default:
			in.count(cost)
			in.messages.Push(m)
			in.announce()
		}
	}
}
