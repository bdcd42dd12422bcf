package regridredis

import (
	"iter"
	"strings"
)

// Unreadable is the payload of a message which says that its key's state is not known: no node
// has served it for the ReadTimeout, or its subscription was refused. It follows the error,
// which go-redis's Channel drops. Once the key is served again, its state comes.
// For a prefix, one such message has the pattern as its channel.
const Unreadable = "?"

// channel is a key, with the prefix of the commands that subscribe to it.
type channel struct{ family, key string }

type message struct {
	channel
	version, push string
}

func parseMessage(push string) (m message, ok bool) {
	if !strings.HasPrefix(push, ">3\r\n$7\r\nmessage\r\n") && !strings.HasPrefix(push, ">3\r\n$8\r\nsmessage\r\n") {
		return m, false
	}
	words := wordsOf(push)
	m = message{channel{strings.TrimSuffix(words[0], "message"), words[1]}, "0", push}
	if stamp, _, present := strings.Cut(words[2], " "); present {
		m.version = stamp
	}
	return m, true
}

func parseConfirmation(push string) (c channel, ok bool) {
	if !strings.HasPrefix(push, ">3\r\n$9\r\nsubscribe\r\n") && !strings.HasPrefix(push, ">3\r\n$10\r\nssubscribe\r\n") {
		return c, false
	}
	words := wordsOf(push[:strings.LastIndexByte(push, ':')])
	return channel{strings.TrimSuffix(words[0], "subscribe"), words[1]}, true
}

func unreadable(c channel) message {
	if c.family == "p" {
		return message{c, Unreadable, patternPush(c.key, c.key, Unreadable)}
	}
	return message{c, Unreadable, ">3\r\n" + bulk(c.family+"message") + bulk(c.key) + bulk(Unreadable)}
}

// news is the messages that a subscriber has yet to pass on. The zero value is ready.
type news struct {
	waiting map[channel]message // the newest
	told    map[channel]string  // the version that the caller has
}

func (n *news) add(m message) {
	if n.waiting == nil {
		n.waiting = map[channel]message{}
	}
	n.waiting[m.channel] = m
}

func (n *news) forget(c channel) { delete(n.told, c) }

// take leaves out what the caller has already, or has not subscribed to.
func (n *news) take(subscribed map[string]map[string]bool) iter.Seq[string] {
	waiting := n.waiting
	if n.waiting = nil; n.told == nil {
		n.told = map[channel]string{}
	}
	return func(yield func(string) bool) {
		for _, m := range waiting {
			if !subscribed[m.family][m.key] || n.told[m.channel] == m.version {
				continue
			}
			// These must not keep the message's value alive.
			n.told[channel{strings.Clone(m.family), strings.Clone(m.key)}] = strings.Clone(m.version)
			if !yield(m.push) {
				return
			}
		}
	}
}
