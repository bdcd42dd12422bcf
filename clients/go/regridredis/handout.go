package regridredis

import (
	"slices"
	"strings"
	"time"
)

const (
	// channelPatience is for how long go-redis's Channel waits by default for room, before it drops a message.
	channelPatience = time.Minute
	// A wait that ends over channelSlack later had a longer timeout, or the process was paused.
	channelSlack = time.Second
)

// handout is the one reply that a subscriber is being given. If Channel asks for the next only after
// channelPatience, it may have dropped a key's last state. So it gets that again, unless a newer one comes first.
// Repeats take turns with news, since with a longer timeout nothing was dropped.
type handout struct {
	reply    string
	isRepeat bool
	given    int
	givenAt  time.Time
	// doubted has at most one message for each topic, and grows by at most one a minute.
	doubted []doubtedMessage
}

// topic is a subscription and, for a pattern, one of its keys.
type topic struct {
	channel
	member string
}

type doubtedMessage struct {
	topic
	reply string
	// waits says that the subscription's last message is Unreadable, which a repeat would seem to take back.
	waits bool
}

func warns(reply string) bool {
	words := wordsOf(reply)
	return words[len(words)-1] == Unreadable
}

func topicOf(reply string) (_ topic, isMessage bool) {
	_, rest, _ := strings.Cut(reply, "\r\n")
	for _, family := range families {
		if strings.Contains(">*", reply[:1]) && strings.HasPrefix(rest, bulk(family+"message")) {
			words := wordsOf(reply)
			return topic{channel{family, words[1]}, words[len(words)-2]}, true
		}
	}
	return topic{}, false
}

func (h *handout) start(reply string) {
	h.reply, h.isRepeat = reply, false
	if len(h.doubted) == 0 {
		return
	}
	newer, _ := topicOf(reply)
	h.doubted = slices.DeleteFunc(h.doubted, func(m doubtedMessage) bool { return m.topic == newer })
	for i, m := range h.doubted {
		if m.channel == newer.channel {
			h.doubted[i].waits = warns(reply)
		}
	}
}

// startRepeat reports whether one has its turn.
func (h *handout) startRepeat(subscribed map[string]map[string]bool) bool {
	h.doubted = slices.DeleteFunc(h.doubted, func(m doubtedMessage) bool { return !subscribed[m.family][m.key] })
	next := slices.IndexFunc(h.doubted, func(m doubtedMessage) bool { return !m.waits })
	if h.isRepeat = !h.isRepeat && next >= 0; h.isRepeat {
		h.reply = h.doubted[next].reply
		h.doubted = slices.Delete(h.doubted, next, next+1)
	}
	return h.isRepeat
}

func (h *handout) remains() bool {
	if h.reply != "" && h.given == len(h.reply) {
		last, waited := h.reply, time.Since(h.givenAt)
		h.reply, h.given = "", 0
		if waited >= channelPatience && (!h.isRepeat || waited < channelPatience+channelSlack) && withinChannel() {
			h.doubt(last)
		}
	}
	return h.reply != ""
}

// doubt repeats an Unreadable at once. It is about all that came before it, so nothing may pass it.
func (h *handout) doubt(reply string) {
	switch t, isMessage := topicOf(reply); {
	case !isMessage:
	case warns(reply):
		h.reply, h.isRepeat = reply, true
	default:
		h.doubted = append(h.doubted, doubtedMessage{topic: t, reply: reply})
	}
}

func (h *handout) read(p []byte) int {
	n := copy(p, h.reply[h.given:])
	h.given, h.givenAt = h.given+n, time.Now()
	return n
}
