package regridredis

import (
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
)

const (
	// channelPatience is for how long go-redis's Channel waits by default for room, before it drops a message.
	channelPatience = time.Minute
	// A wait that ends over channelSlack later had a longer timeout, or the process was paused.
	channelSlack = time.Second
)

// handout remembers the last reply that a subscriber was given. One that asks for the next only after
// channelPatience may be a Channel that has dropped a key's last state. So it gets that again, unless a newer one comes first.
// News goes first for up to as long again, since any other reader has dropped nothing. The zero value is ready.
type handout struct {
	last     string
	givenAt  time.Time
	isRepeat bool
	// doubted has at most one message for each key of each topic, and grows by at most one a minute.
	doubted []message
}

type message struct {
	topic      relay.Topic
	key, reply string
	// warns is set if it is Unreadable. waits says that its topic's last message is, which a repeat would seem to take back.
	warns, waits bool
	doubtedAt    time.Time
}

func parseMessage(reply string) (_ message, isMessage bool) {
	value, _, _ := new(resp.Decoder).Decode([]byte(reply)) // the session has made it
	words := value.Elems
	if len(words) < 3 {
		return message{}, false
	}
	family, isMessage := strings.CutSuffix(string(words[0].Bytes), "message")
	return message{
		topic: relay.Topic{Family: family, Name: string(words[1].Bytes)}, key: string(words[len(words)-2].Bytes),
		reply: reply, warns: string(words[len(words)-1].Bytes) == Unreadable,
	}, isMessage
}

// gave notes that the subscriber has read a whole reply.
func (h *handout) gave(reply string, now time.Time) {
	if h.last, h.givenAt = reply, now; h.isRepeat || len(h.doubted) == 0 {
		return
	}
	newer, _ := parseMessage(reply)
	h.doubted = slices.DeleteFunc(h.doubted, func(m message) bool { return m.topic == newer.topic && m.key == newer.key })
	for i, m := range h.doubted {
		if m.topic == newer.topic {
			h.doubted[i].waits = newer.warns
		}
	}
}

// next is for a subscriber that asks for more. It returns a message whose turn it is to be repeated, or "".
func (h *handout) next(now time.Time, subscribed func(relay.Topic) bool, hasNews func() bool) string {
	last, waited := h.last, now.Sub(h.givenAt)
	if h.last = ""; waited >= channelPatience && (!h.isRepeat || waited < channelPatience+channelSlack) {
		switch m, isMessage := parseMessage(last); {
		case !isMessage:
		case m.warns: // It is about all that came before it, so nothing may pass it.
			h.isRepeat = true
			return last
		default:
			m.doubtedAt = now
			h.doubted = append(h.doubted, m)
		}
	}
	h.doubted = slices.DeleteFunc(h.doubted, func(m message) bool { return !subscribed(m.topic) })
	next := slices.IndexFunc(h.doubted, func(m message) bool { return !m.waits })
	hasItsTurn := next >= 0 && !h.isRepeat && now.Sub(h.doubted[next].doubtedAt) > channelPatience
	if h.isRepeat = hasItsTurn || next >= 0 && !hasNews(); !h.isRepeat {
		return ""
	}
	repeat := h.doubted[next].reply
	h.doubted = slices.Delete(h.doubted, next, next+1)
	return repeat
}
