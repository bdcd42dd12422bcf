package subscription

import (
	"fmt"
	"strconv"
)

// This file encodes the messages of channels.
//
// regrid's own clients go on through another node when theirs fails, so they ask for numbers. Each of their confirmations comes behind
// the payload "=START NEWEST". After it come all messages after START, as "pNUMBER DATA" from PUBLISH and "sNUMBER DATA" from SPUBLISH.

// Resumptions has the numbers at which such a client wants its next subscriptions to start. A nil one has none.
type Resumptions struct {
	numbers map[resumed]uint64
	bytes   int
}

type resumed struct {
	family Family
	name   string
}

// Add returns an error reply if there are too many.
func (r *Resumptions) Add(f Family, name string, number uint64) (refusal string) {
	if r.numbers == nil {
		r.numbers = map[resumed]uint64{}
	}
	if _, known := r.numbers[resumed{f, name}]; !known {
		if len(r.numbers) == maxCount {
			return errTooMany
		}
		r.bytes += BytesEach + len(name)
	}
	r.numbers[resumed{f, name}] = number
	return ""
}

// Bytes returns about how much memory they take.
func (r *Resumptions) Bytes() int {
	if r == nil {
		return 0
	}
	return r.bytes
}

func (r *Resumptions) of(c *topic) uint64 {
	if r == nil {
		return 0
	}
	return r.numbers[resumed{c.family, c.key}]
}

func (r *Resumptions) forget(c *topic) {
	if r.of(c) != 0 {
		delete(r.numbers, resumed{c.family, c.key})
		r.bytes -= BytesEach + len(c.key)
	}
}

// appendStart is for a topic that is about to be confirmed.
func (s *Set) appendStart(out []byte, c *topic) []byte {
	listener, numbers := c.watcher.Listener(), s.conn.Resumptions()
	if numbers.forget(c); numbers == nil || listener == nil {
		return out
	}
	return s.appendPush(out, c, c.key, fmt.Appendf(nil, "=%d %d", listener.Taken(), listener.Newest), nil)
}

// appendPublished stops after a socket's write of them or when that is full, and then gives the other topics a turn.
func (s *Set) appendPublished(out []byte, c *topic) []byte {
	listener, numbered := c.watcher.Listener(), s.conn.Resumptions() != nil
	for size := 0; size < s.config.WriteSize && !s.conn.Full(); {
		m, ok := listener.Next()
		if !ok && c.watcher.Failure() == nil {
			return out
		} else if !ok {
			break
		}
		switch {
		case numbered:
			var room [24]byte
			head := append(room[:0], 'p')
			if m.Sharded {
				head[0] = 's'
			}
			out = s.appendPush(out, c, c.key, append(strconv.AppendUint(head, m.Number, 10), ' '), m.Data)
		case m.Sharded == (c.family == Sharded):
			out = s.appendPush(out, c, c.key, nil, m.Data)
		}
		size += len(c.key) + len(m.Data) + messageBytes
	}
	s.inbox.PutBack(&c.watcher)
	return out
}
