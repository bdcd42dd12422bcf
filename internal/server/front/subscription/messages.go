package subscription

import (
	"strconv"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/feed"
)

const (
	// writesInTurn bounds the writes of messages to one connection before others have their turn.
	writesInTurn = 4
	// messageBytes is about what a message takes besides its names and value.
	messageBytes = 48
)

// AppendMessages adds the news to out, which it sends whenever that fills a write, and returns the unsent rest.
// It stops when the socket is full: what changes until there is room again is sent as one state for each key.
// Every confirmation must have been sent. A verdict that is not zero closes the connection.
func (s *Set) AppendMessages(out []byte) ([]byte, Verdict) {
	for writes := 0; !s.conn.Full(); {
		if writes == writesInTurn {
			s.visitAgain()
			break
		}
		w := s.inbox.Next()
		if w == nil {
			break
		}
		switch c, state := w.Context.(*topic), w.State(); {
		case c.ended:
		case !c.confirmed: // It may have come since Continue looked, and have woken no one.
			s.assert(s.Waits(), "only a command that waits has unconfirmed channels")
			s.visitAgain()
		case w.Failure() != nil && c.isReadFirst():
			return out, Verdict{Error: c.failureText(), Close: true}
		case c.isChannel:
			out = s.appendPublished(out, c)
		case c.family == Pattern:
			out = s.appendPatternMessages(out, c)
		case w.Failure() != nil || c.isAhead(state) || s.conn.IsChannel(c.key): // It was a key when it was confirmed.
			return out, Verdict{Close: true}
		case c.isNews(state):
			out = s.appendMessage(out, c, c.key, state)
		}
		if len(out) >= s.config.WriteSize {
			s.conn.Send(out, false)
			out = out[:0]
			writes++
		}
	}
	return out, Verdict{}
}

// isAhead reports whether the client was sent a state that a recovery has lost. Its numbers may not fall, so it must subscribe again.
func (c *topic) isAhead(state *feed.State) bool {
	return c.told && state.Stamp < c.sentStamp && (state.Present || c.sentPresent)
}

func (c *topic) isNews(state *feed.State) bool {
	return !c.told || state.Stamp > c.sentStamp && (state.Present || c.sentPresent)
}

// appendPatternMessages stops after a socket's write of them or when that is full, and then gives the other channels a turn.
func (s *Set) appendPatternMessages(out []byte, c *topic) []byte {
	s.assert(c.watcher.Ready(), "a confirmed prefix has been read, or has failed")
	for size := 0; size < s.config.WriteSize && !s.conn.Full(); {
		e, ok := c.watcher.Next()
		if !ok {
			if c.watcher.Failure() == nil {
				return out
			}
			break
		}
		out = s.appendMessage(out, c, e.Key, &e.State)
		size += len(c.key) + len(e.Key) + len(e.Value) + messageBytes
	}
	s.inbox.PutBack(&c.watcher)
	return out
}

// appendMessage appends the stamp, and then a space and the value if there is one.
func (s *Set) appendMessage(out []byte, c *topic, key string, state *feed.State) []byte {
	c.told, c.sentStamp, c.sentPresent = true, state.Stamp, state.Present
	var room [24]byte
	head := strconv.AppendUint(room[:0], state.Stamp, 10)
	if state.Present {
		head = append(head, ' ')
	}
	return s.appendPush(out, c, key, head, state.Value)
}

// appendPush appends a message whose payload is the head and then the value.
// It sends a large value from where it is, so that slow readers share it.
func (s *Set) appendPush(out []byte, c *topic, key string, head, value []byte) []byte {
	s.conn.CountMessage()
	if c.family == Pattern {
		out = resp.AppendBulk(resp.AppendBulk(resp.AppendPush(out, 4, s.conn.RESP3()), "pmessage"), c.key)
	} else {
		out = resp.AppendBulk(resp.AppendPush(out, 3, s.conn.RESP3()), string(c.family)+"message")
	}
	out = resp.AppendBulk(out, key)
	out = append(resp.AppendBulkHeader(out, len(head)+len(value)), head...)
	if len(value) >= s.config.LargeValue {
		s.conn.Send(out, false)
		s.conn.Send(value, true)
		return append(out[:0], "\r\n"...)
	}
	return append(append(out, value...), "\r\n"...)
}

func (c *topic) failureText() string {
	f := c.watcher.Failure()
	switch reply, _, _ := op.NextToken(f.Reply); {
	case reply.Kind == op.Error:
		return string(reply.Text)
	case c.isChannel:
		return "CLUSTERDOWN the owner of a channel is out of reach or overloaded; regrid status tells why"
	case f.Status == engine.Overloaded:
		return "TRYAGAIN an owner of keys with this prefix is overloaded, or tracks as many prefixes as it can"
	}
	return "CLUSTERDOWN some slot that can have keys with this prefix cannot be read; regrid status tells why"
}
